//! Where the store's credentials come from, and what happens when that fails.

use std::fs;
use std::time::{Duration, SystemTime};

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::json;
use tidewell_local::Node;
use tokio::process::Command;
use tokio::sync::watch;

use super::rig::{Role, answering, mock, server};
use crate::shell::Site;

const IDENTITY: &str = "made-up-identity-token";

#[derive(Clone, Copy)]
enum Service {
    Issues { is_right: bool },
    Fails,
    Hangs,
}

impl Service {
    /// Its keys are due for renewal as soon as they are issued.
    async fn answer(self) -> Response {
        match self {
            Service::Issues { is_right } => {
                let expiry = SystemTime::now() + Duration::from_secs(290);
                let keys = json!({
                    "AccessKeyId": "role",
                    "SecretAccessKey": if is_right { "tidewell-emulator" } else { "withdrawn" },
                    "Token": "made-up-session-token",
                    "Expiration": humantime::format_rfc3339_seconds(expiry).to_string(),
                });
                Json(keys).into_response()
            }
            Service::Fails => (StatusCode::SERVICE_UNAVAILABLE, "restarting").into_response(),
            Service::Hangs => std::future::pending().await,
        }
    }
}

/// Its metadata service is the emulator.
fn server_without_keys(site: &Site) -> Command {
    let mut command = server(&site.cluster);
    command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
    command
}

fn start_with_role(site: &Site, service_url: &str) -> Role {
    start_with_identity(site, service_url, IDENTITY)
}

fn start_with_identity(site: &Site, service_url: &str, token: &str) -> Role {
    let identity = site.dir.path().join("identity");
    fs::write(&identity, token).unwrap();
    let mut command = server_without_keys(site);
    command.env("AWS_CONTAINER_CREDENTIALS_FULL_URI", service_url);
    Role::start(command.env("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", identity))
}

#[tokio::test]
async fn valid_credentials_are_used_while_their_service_is_down_and_renewed_afterwards() {
    let site = Site::new(0).await;
    let (service, state) = watch::channel(Service::Issues { is_right: true });
    let (asked, mut requests) = watch::channel(());
    let url = mock(move |_| {
        let state = *state.borrow();
        asked.send_replace(());
        state.answer()
    });
    let server = start_with_role(&site, &url.await);
    server.logs("registered").await;
    site.shell.text("tenant create shop").await;
    let write_and_read_cold = async |text: &str| {
        site.shell.text(&format!("append shop --page 1 --patch {text}")).await;
        site.shell.text("tenant evict shop").await;
        assert!(site.shell.text("get shop 1").await.contains(text));
    };

    service.send_replace(Service::Fails);
    server.logs("status 503 restarting").await;
    write_and_read_cold("failing").await;

    // The store's refusal shows that new keys are taken up.
    service.send_replace(Service::Issues { is_right: false });
    server.logs("the credential service answers again").await;
    tokio::join!(write_and_read_cold("renewed"), async {
        server.logs("SignatureDoesNotMatch").await;
        service.send_replace(Service::Issues { is_right: true });
    });

    service.send_replace(Service::Hangs);
    requests.mark_unchanged();
    requests.changed().await.unwrap();
    write_and_read_cold("hanging").await;
    assert!(!server.log().contains("made-up"));
}

#[tokio::test]
async fn a_credential_service_that_refuses_ends_the_start_with_its_reason_and_no_secret() {
    let site = Site::new(0).await;
    for status in [400, 403, 404] {
        let url = answering(status, format!("no role is bound to {IDENTITY}")).await;
        let words = ["the credential service", "no role is bound to [secret]"];
        assert!(!start_with_role(&site, &url).exits_saying(&words).await.contains(IDENTITY));
    }
}

#[tokio::test]
async fn a_variable_that_would_be_ignored_is_refused() {
    let site = Site::new(0).await;
    let file = site.dir.path().join("file");
    fs::write(&file, "not a certificate").unwrap();
    let file = file.to_str().unwrap();
    let emulator = site.cluster.url_of(Node::Emulator);
    for (name, value, words) in [
        ("AWS_PROFILE", "production", "reads no AWS profiles"),
        ("AWS_SHARED_CREDENTIALS_FILE", file, "reads no AWS profiles"),
        ("AWS_CA_BUNDLE", file, "no PEM certificates"),
        ("AWS_CA_BUNDLE", &format!("{file}-absent"), "cannot read its file"),
        ("AWS_ROLE_ARN", "role", "needs AWS_WEB_IDENTITY_TOKEN_FILE"),
        ("AWS_WEB_IDENTITY_TOKEN_FILE", file, "needs AWS_ROLE_ARN"),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &emulator, "AUTHORIZATION_TOKEN_FILE"),
    ] {
        Role::start(server_without_keys(&site).env(name, value)).exits_saying(&[name, words]).await;
    }
    // Here the keys, the endpoint and the region are all given.
    Role::start(server(&site.cluster).env("AWS_PROFILE", "production")).logs("registered").await;
}

#[tokio::test]
async fn a_newline_in_a_pods_token_ends_the_start_and_is_named() {
    let site = Site::new(0).await;
    let url = mock(|_| Service::Issues { is_right: true }.answer()).await;
    for token in ["pod\n", "pod\r\n"] {
        let words = ["AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "newline"];
        start_with_identity(&site, &url, token).exits_saying(&words).await;
    }
}
