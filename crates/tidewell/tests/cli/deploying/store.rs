//! A store that refuses is reported with its reason, at the start if it refuses by then.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tempfile::TempDir;
use tidewell_auth::Keyring;
use tidewell_auth::serving::{AccessConfig, ServerKeys};
use tidewell_emulator::{Control, Faults};
use tidewell_local::Node;
use tokio::net::TcpStream;

use super::rig::{Role, answering, s3_error, server, store_with_policy};
use crate::shell::{Shell, Site, eventually};

const TOKEN: &str = "made-up/session+token=0123456789";

#[tokio::test]
async fn a_final_refusal_ends_the_start_with_the_stores_reason_and_no_secret() {
    let Site { cluster, .. } = &Site::new(0).await;
    let quoted = format!("<Token-0>{TOKEN}</Token-0>");
    for (status, body, words) in [
        (403, s3_error("InvalidAccessKeyId", ""), "InvalidAccessKeyId (403): its own words"),
        (400, s3_error("ExpiredToken", &quoted), "ExpiredToken (400): its own words"),
        (400, s3_error("KMS.DisabledException", ""), "KMS.DisabledException"),
        (400, s3_error("AuthorizationHeaderMalformed", "<Region>eu-1</Region>"), "Region: eu-1"),
        (301, s3_error("PermanentRedirect", "<Endpoint>there</Endpoint>"), "Endpoint: there"),
        (403, format!("the gateway\nrejects {TOKEN}"), "the gateway rejects [secret]"),
    ] {
        let url = answering(status, body).await;
        let variables =
            [("AWS_ENDPOINT_URL", &*url), ("AWS_SESSION_TOKEN", TOKEN), ("RUST_LOG", "debug")];
        let log = Role::start(server(cluster).envs(variables)).exits_saying(&[words]).await;
        assert!(!log.contains("made-up"), "{log}");
    }
}

#[tokio::test]
async fn a_server_does_not_start_without_a_permission_that_it_would_need_later() {
    let Site { cluster, .. } = &Site::new(0).await;
    for (method, part, words) in [
        ("GET", "uploads", "s3:ListBucketMultipartUploads"),
        ("DELETE", "uploadId", "s3:AbortMultipartUpload"),
        ("POST", "?delete", "s3:DeleteObject"),
        ("HEAD", "", "HEAD requests"),
        ("GET", "delimiter", "listings with a delimiter"),
        ("GET", "start-after", "listings with start-after"),
        ("POST", "<Key>objects/", "s3:DeleteObject under objects/"),
        ("PUT", "/revoked/", "s3:PutObject under revoked/"),
        ("GET", "/heat/", "s3:GetObject under heat/"),
        ("GET", "prefix=index/", "s3:ListBucket under index/"),
    ] {
        let is_in_force = Arc::new(AtomicBool::new(false));
        let policy = is_in_force.clone();
        let is_denied = move |request: &str| {
            policy.load(SeqCst) && request.starts_with(method) && request.contains(part)
        };
        let url = store_with_policy(cluster, is_denied).await;
        cluster.add_endpoint(&url).await.unwrap();
        is_in_force.store(true, SeqCst);
        Role::start(server(cluster).env("AWS_ENDPOINT_URL", url)).exits_saying(&[words]).await;
    }
}

#[tokio::test]
async fn a_running_server_reports_a_refusal_and_goes_on_once_it_is_lifted() {
    let Site { cluster, shell, .. } = &Site::new(0).await;
    let is_revoked = Arc::new(AtomicBool::new(false));
    let policy = is_revoked.clone();
    let is_denied = move |request: &str| policy.load(SeqCst) && request.starts_with("PUT");
    let url = store_with_policy(cluster, is_denied).await;
    cluster.add_endpoint(&url).await.unwrap();
    let server = Role::start(server(cluster).env("AWS_ENDPOINT_URL", url));
    server.logs("registered").await;
    shell.text("tenant create shop").await;

    is_revoked.store(true, SeqCst);
    tokio::join!(shell.text("append shop --page 1 --patch hello"), async {
        server.logs("AccessDenied (403): its own words").await;
        is_revoked.store(false, SeqCst);
    });
}

#[tokio::test]
async fn a_deletion_whose_keys_are_refused_is_counted_as_failed() {
    let Site { cluster, shell, .. } = &Site::new(1).await;
    shell.text("tenant create shop").await;
    let store = Control::new(&cluster.url_of(Node::Emulator)).unwrap();
    let incarnation = &shell.json("tenant show shop").await["incarnation"];
    store.set_faults(&Faults { locked_objects: true, ..Faults::default() }).await.unwrap();
    let orphan = cluster.stored_key(&format!("objects/shop/{incarnation}/{incarnation}-99"));
    store.put(&orphan, "orphan").await.unwrap();
    shell.text("tenant delete shop --purge").await;
    eventually("the refusal is counted", async || {
        let metrics = cluster.get(Node::Server(0), "/metrics").await.unwrap();
        metrics.contains(r#"store_requests_total{operation="delete",outcome="failed"}"#)
    })
    .await;
    Role::start(&mut server(cluster)).exits_saying(&["s3:DeleteObject", "AccessDenied"]).await;
}

#[tokio::test]
async fn a_store_with_a_private_authority_is_reached_only_with_aws_ca_bundle() {
    let Site { cluster, .. } = &Site::new(0).await;
    let dir = TempDir::new().unwrap();
    let keyring = Keyring::at(dir.path().join("keys"));
    let url = serve_with_tls(&keyring, cluster.url_of(Node::Emulator)).await;

    let mut shell = Shell(cluster.store_env("operator"));
    shell.0.push(("AWS_ENDPOINT_URL".into(), url));
    let init = format!("init --store {}/private", cluster.store_url());
    shell.fails(&init, "UnknownIssuer; check the endpoint and AWS_CA_BUNDLE").await;
    shell.0.push(("AWS_CA_BUNDLE".into(), keyring.authority().display().to_string()));
    shell.text(&init).await;
}

/// Puts TLS in front of the service at `plain_url`, and returns the new URL.
async fn serve_with_tls(keyring: &Keyring, plain_url: String) -> String {
    keyring.generate().unwrap();
    keyring.certify("store", &["127.0.0.1".into()], std::time::Duration::from_hours(24)).unwrap();
    let access = AccessConfig {
        tls_cert: Some(keyring.certificate("store")),
        tls_key: Some(keyring.certificate_key("store")),
        tls_ca: Some(keyring.authority()),
        ..AccessConfig::default()
    };
    let address = "127.0.0.1:0".parse().unwrap();
    let (keys, network) = ServerKeys::open(&access, &[(address, None)]).unwrap();
    let mut listener = network.listen(address).unwrap();
    let url = format!("https://{}", listener.address());
    tokio::spawn(async move {
        loop {
            let (client, _) = listener.accept().await;
            let Ok(mut client) = keys.secure(client).await else { continue };
            let mut plain =
                TcpStream::connect(plain_url.trim_start_matches("http://")).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut plain).await },
            );
        }
    });
    url
}
