//! No token and no key reaches a log, a refusal or the metrics, however much is logged.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use reqwest::Method;
use tidewell_auth::{Credentials, Scope, Token};
use tidewell_client::ClientOptions;
use tidewell_local::Node;
use tidewell_protocol::wire::Request;

use crate::rig::{Rig, SERVER, assert_holds, eventually, name, save};
use crate::wire::{Wire, encoded};

const SESSION_TOKEN: &str = "a-session-token-of-the-store";

/// Long enough not to occur by chance, and short enough to be found in a truncated copy.
fn telltale(token: &Token) -> String {
    token.expose().rsplit('.').next().unwrap().chars().take(16).collect()
}

#[tokio::test]
async fn nothing_that_a_process_writes_or_answers_holds_a_secret() {
    let rig = Rig::start_with(1, |options| {
        for launch in [&mut options.controller, &mut options.servers[0]] {
            launch.env.push(("RUST_LOG".into(), "trace".into()));
            launch.env.push(("AWS_SESSION_TOKEN".into(), SESSION_TOKEN.into()));
        }
    });
    let (rig, mut said) = (rig.await, Vec::new());
    let own = rig.cluster.credentials().token(None).unwrap();
    let good = rig.token(Scope::Write(name("shop")));
    let mut tokens = vec![own, good.clone(), rig.token(Scope::Read(name("bank")))];
    let unsound = rig.unsound_tokens(&Scope::Admin).into_iter().map(|(_, token)| token);
    tokens.extend(unsound.filter(|token| telltale(token).len() == 16));

    for token in &tokens {
        for node in [Node::Controller, SERVER] {
            for path in ["/v1/tenants/shop/pages/0?lsn=1", "/no/such/route", "/metrics"] {
                let answer = rig.ask(node, (&Method::GET, path, ""), Some(token)).await;
                said.push(format!("{:?}", answer.headers()));
                said.push(answer.text().await.unwrap());
            }
        }
        let (mut wire, request) = (Wire::open(&rig).await, Request::Token(token.clone()));
        said.push(format!("{request:?} {:?}", wire.ask(&request).await));
        let mut malformed = encoded(&request);
        malformed[13] = b' ';
        wire.send(&malformed).await;
        said.push(format!("{:?}", wire.next().await));
    }
    let credentials = Credentials::of(good).unwrap();
    let client = rig.client_with(credentials.clone());
    save(&client.tenant(&name("shop")), 2).await;
    assert_holds(&client.tenant(&name("shop")), 2).await;
    said.push(format!("{client:?} {:?}", ClientOptions { credentials, ..Default::default() }));

    // A complaint about a file that holds the wrong secret must not quote it.
    let keyring = rig.keyring();
    fs::copy(keyring.signing_key(), &rig.cluster.keys().unwrap().admin_token).unwrap();
    let log = |node| fs::read_to_string(rig.cluster.log_of(node)).unwrap();
    eventually("it complained", async || log(SERVER).contains("does not hold a token")).await;
    rig.cluster.shut_down().await;
    for node in [Node::Controller, SERVER] {
        assert!(log(node).contains("TRACE"), "{node} does not log everything");
        said.push(log(node));
    }

    let mut secrets: Vec<String> = tokens.iter().map(telltale).collect();
    for key in [keyring.signing_key(), keyring.certificate_key("local")] {
        secrets.push(fs::read_to_string(key).unwrap().lines().nth(1).unwrap().into());
    }
    secrets.extend([SESSION_TOKEN, tidewell_emulator::SECRET_ACCESS_KEY].map(String::from));
    for line in said.iter().flat_map(|text| text.lines()) {
        assert!(!secrets.iter().any(|secret| line.contains(secret)), "{line}");
    }
}

/// Fails if anybody but the owner may use `path` or anything under it. Counts the files.
fn count_private_files(path: &Path) -> usize {
    // A temporary file may be gone by now.
    let Ok(metadata) = fs::metadata(path) else { return 0 };
    let mode = metadata.permissions().mode();
    assert!(mode & 0o77 == 0, "{} has the mode {mode:o}", path.display());
    let Ok(entries) = fs::read_dir(path) else { return 1 };
    entries.map(|entry| count_private_files(&entry.unwrap().path())).sum()
}

#[tokio::test]
async fn no_other_user_of_the_machine_can_read_a_servers_cache() {
    let rig = Rig::start().await;
    let layers = rig.cluster.dir_of(SERVER).join("layers");
    eventually("a layer was cached", async || count_private_files(&layers) > 0).await;

    // An earlier version left it open.
    rig.cluster.kill(SERVER).await;
    fs::set_permissions(&layers, fs::Permissions::from_mode(0o755)).unwrap();
    rig.cluster.start(SERVER).await.unwrap();
    // There may be none now, since a file that was not complete at the kill is removed.
    count_private_files(&layers);
}
