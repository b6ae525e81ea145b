//! Roles that are started by hand, and mock services on loopback for them to call.

use std::fs::{self, File};
use std::process::Stdio;

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use tempfile::TempDir;
use tidewell_emulator::aws_variables;
use tidewell_local::{Cluster, Node};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::shell::{FOR_EVER, TIDEWELL, eventually, http};

/// A process and its log.
pub struct Role {
    pub child: Child,
    pub dir: TempDir,
    logging: tokio::task::JoinHandle<()>,
}

impl Role {
    /// Gives the command a new directory if it needs one, and starts it.
    pub fn start(command: &mut Command) -> Role {
        let dir = TempDir::new().unwrap();
        if !command.as_std().get_args().any(|flag| flag == "--etcd") {
            command.arg("--dir").arg(dir.path().join("data"));
        }
        command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn().unwrap();
        let mut stderr = child.stderr.take().unwrap();
        let mut log = tokio::fs::File::from(File::create(dir.path().join("log")).unwrap());
        let logging = tokio::spawn(async move { _ = tokio::io::copy(&mut stderr, &mut log).await });
        Role { child, dir, logging }
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.dir.path().join("log")).unwrap()
    }

    pub async fn logs(&self, words: &str) {
        eventually(words, async || self.log().contains(words)).await;
    }

    /// It must exit with 1, and have `words` in the line that says why. Returns the whole log.
    pub async fn exits_saying(mut self, words: &[&str]) -> String {
        let status = timeout(FOR_EVER, self.child.wait()).await;
        let status = status.unwrap_or_else(|_| panic!("it did not exit: {}", self.log()));
        (&mut self.logging).await.unwrap();
        let log = self.log();
        assert_eq!(status.unwrap().code(), Some(1), "{log}");
        assert!(
            log.lines().any(|line| words.iter().all(|it| line.contains(it))),
            "{words:?}: {log}"
        );
        log
    }
}

/// A server of `cluster` with fixed keys. Without those, it would still call only this machine.
pub fn server(cluster: &Cluster) -> Command {
    let emulator = cluster.url_of(Node::Emulator);
    let mut command = Command::new(TIDEWELL);
    command.args(["server", "--id", "7", "--memory-mb", "500", "--shared-cores"]);
    command.args(["--controller", &cluster.url(), "--store", &cluster.store_url()]);
    command.args(["--cluster-id", &cluster.id().to_string()]);
    command.env_clear().envs(aws_variables(&emulator, "server"));
    command.env("AWS_METADATA_ENDPOINT", emulator);
    command
}

/// Starts a service, and returns its URL.
pub async fn mock<Reply: Future<Output = Response> + Send + 'static>(
    answer: impl Fn(Request) -> Reply + Clone + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    url
}

pub async fn answering(status: u16, body: String) -> String {
    let reply = (StatusCode::from_u16(status).unwrap(), body);
    mock(move |_| std::future::ready(reply.clone().into_response())).await
}

pub fn s3_error(code: &str, more: &str) -> String {
    format!("<Error><Code>{code}</Code><Message>its own words</Message>{more}</Error>")
}

/// A proxy to the cluster's store that denies some requests. `is_denied` gets `METHOD TARGET BODY`.
pub async fn store_with_policy(
    cluster: &Cluster,
    is_denied: impl Fn(&str) -> bool + Clone + Send + Sync + 'static,
) -> String {
    let emulator = cluster.url_of(Node::Emulator);
    mock(move |request| {
        let emulator = emulator.clone();
        let is_denied = is_denied.clone();
        async move {
            let (Parts { method, uri, headers, .. }, body) = request.into_parts();
            let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
            let summary = format!("{method} {uri} {}", String::from_utf8_lossy(&body));
            if is_denied(&summary.replace("%2F", "/")) {
                return (StatusCode::FORBIDDEN, s3_error("AccessDenied", "")).into_response();
            }
            let request = http().request(method, format!("{emulator}{uri}"));
            let reply = request.headers(headers).body(body).send().await.unwrap();
            Response::from(reply).map(Body::new)
        }
    })
    .await
}
