//! Runs the binary, and looks at processes from outside.

use std::fs;
use std::path::Path;
use std::process::{Output, Stdio};
use std::time::Duration;

use serde_json::Value;
use tempfile::TempDir;
use tidewell_auth::{Claims, Scope};
use tidewell_local::{Cluster, Keys, Options};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, Command};

pub const TIDEWELL: &str = env!("CARGO_BIN_EXE_tidewell");
/// Only a test that has failed waits this long.
pub const FOR_EVER: Duration = Duration::from_secs(120);

/// The environment of commands.
#[derive(Default)]
pub struct Shell(pub Vec<(String, String)>);

impl Shell {
    pub fn at(url: &str) -> Shell {
        Shell(vec![("TIDEWELL_URL".into(), url.into())])
    }

    /// `line` is split at spaces.
    pub fn spawn(&self, line: &str) -> Child {
        let mut command = Command::new(TIDEWELL);
        command.args(line.split(' ')).envs(self.0.clone()).kill_on_drop(true);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    pub async fn run(&self, line: &str, input: &[u8]) -> Output {
        let mut child = self.spawn(line);
        child.stdin.take().unwrap().write_all(input).await.unwrap();
        child.wait_with_output().await.unwrap()
    }

    pub async fn bytes(&self, line: &str) -> Vec<u8> {
        let output = self.run(line, b"").await;
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    pub async fn text(&self, line: &str) -> String {
        String::from_utf8(self.bytes(line).await).unwrap()
    }

    pub async fn json(&self, line: &str) -> Value {
        serde_json::from_slice(&self.bytes(&format!("{line} --json")).await).unwrap()
    }

    /// The command must fail with one line that holds `words`. Returns its standard output.
    pub async fn fails(&self, line: &str, words: &str) -> String {
        let output = self.run(line, b"").await;
        let complaint = String::from_utf8(output.stderr).unwrap();
        assert_eq!((output.status.code(), complaint.lines().count()), (Some(1), 1), "{complaint}");
        assert!(complaint.contains(words), "{line}: {complaint}");
        String::from_utf8(output.stdout).unwrap()
    }
}

pub fn small_cluster(dir: &TempDir, servers: u32) -> Options {
    let options = Options::new(TIDEWELL, dir.path(), servers);
    Options { memory_mb: Some(256), disk_mb: Some(500), ..options }
}

/// A cluster, a shell that reaches it and its store, and its directory, in the order to drop them.
pub struct Site {
    pub cluster: Cluster,
    pub shell: Shell,
    pub dir: TempDir,
}

impl Site {
    pub async fn new(servers: u32) -> Site {
        Site::launch(servers, false).await
    }

    /// With TLS and tokens. The shell is an administrator's.
    pub async fn secure(servers: u32) -> Site {
        Site::launch(servers, true).await
    }

    pub fn token(&self, scope: Scope) -> String {
        let claims = Claims::lasting(scope, Duration::from_secs(3600));
        self.cluster.keys().unwrap().keyring.issue(&claims).unwrap().expose().to_owned()
    }

    async fn launch(servers: u32, secure: bool) -> Site {
        let dir = TempDir::new().unwrap();
        let cluster =
            Cluster::launch(Options { secure, ..small_cluster(&dir, servers) }).await.unwrap();
        let mut shell = Shell::at(&cluster.url());
        shell.0.extend(cluster.store_env("operator"));
        if let Some(Keys { keyring, admin_token }) = cluster.keys() {
            shell.0.push(("TIDEWELL_TLS_CA".into(), keyring.authority().display().to_string()));
            shell.0.push(("TIDEWELL_TOKEN_FILE".into(), admin_token.display().to_string()));
        }
        Site { cluster, shell, dir }
    }
}

/// The top of the repository.
pub fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

pub fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(FOR_EVER).build().unwrap()
}

pub fn lines<R: AsyncRead>(output: Option<R>) -> Lines<BufReader<R>> {
    BufReader::new(output.unwrap()).lines()
}

/// Reads up to the next line that starts with `start`, and returns the rest of that line.
pub async fn next_line(
    lines: &mut Lines<BufReader<impl AsyncRead + Unpin>>,
    start: &str,
) -> String {
    let mut skipped = Vec::new();
    while let Ok(Ok(Some(line))) = tokio::time::timeout(FOR_EVER, lines.next_line()).await {
        match line.strip_prefix(start) {
            Some(rest) => return rest.to_owned(),
            None => skipped.push(line),
        }
    }
    panic!("no line starts with {start:?}: {skipped:?}");
}

/// A field of a process's status, unless the process is gone.
pub fn status(pid: u32, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix(field)?.strip_prefix(':')?.trim().into()))
}

/// Whether a process has ended, though nobody may have reaped it.
pub fn has_ended(pid: u32) -> bool {
    let is_zombie = |state: String| state.starts_with(['Z', 'X']);
    status(pid, "State").is_none_or(is_zombie) && status(pid, "Threads").is_none_or(|n| n == "1")
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(FOR_EVER, waiting).await.unwrap_or_else(|_| panic!("never: {what}"));
}

pub fn signal(pid: u32, signal: rustix::process::Signal) {
    let pid = rustix::process::Pid::from_raw(pid as i32).unwrap();
    rustix::process::kill_process(pid, signal).unwrap();
}
