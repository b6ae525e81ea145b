//! A cluster, and PostgreSQL servers on its tenants.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, Mutex};

use rustix::process::Signal;
use tempfile::TempDir;
use tokio::io::{BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::shell::{FOR_EVER, Shell, Site, eventually, has_ended, lines, next_line, signal};

pub struct Rig {
    pub site: Site,
    /// The commands' temporary directory, which PostgreSQL's user can reach.
    pub scratch: TempDir,
}

impl Rig {
    pub fn new(mut site: Site) -> Rig {
        let scratch = TempDir::new().unwrap();
        fs::set_permissions(&scratch, Permissions::from_mode(0o755)).unwrap();
        site.shell.0.push(("TMPDIR".into(), scratch.path().display().to_string()));
        Rig { site, scratch }
    }

    pub fn shell(&self) -> &Shell {
        &self.site.shell
    }

    /// Runs `tidewell postgres` with these arguments, until it is ready.
    pub async fn start(&self, arguments: &str) -> Postgres {
        let mut process = self.shell().spawn(&format!("postgres {arguments}"));
        let (output, mut errors) = (lines(process.stdout.take()), lines(process.stderr.take()));
        let log = Arc::new(Mutex::new(String::new()));
        let collected = log.clone();
        let collector = tokio::spawn(async move {
            while let Ok(Some(line)) = errors.next_line().await {
                println!("{line}");
                *collected.lock().unwrap() += &format!("{line}\n");
            }
        });
        let (url, data) = Default::default();
        let mut postgres = Postgres { process, output, log, collector, url, data, postmaster: 0 };
        postgres.wait_ready().await;
        postgres
    }

    /// `tidewell postgres` must fail with these arguments, and log these words.
    pub async fn refuses(&self, arguments: &str, words: &str) {
        let mut process = self.shell().spawn(&format!("postgres {arguments}"));
        let ready = timeout(FOR_EVER, lines(process.stdout.take()).next_line()).await.unwrap();
        assert_eq!(ready.unwrap(), None, "{arguments}");
        let output = process.wait_with_output().await.unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && log.contains(words), "{arguments}: {log}");
    }

    /// Makes a tenant a standby of a running server, and does not start it.
    pub async fn make_standby(&self, tenant: &str, source: &Postgres) {
        let backup = self.scratch.path().join(tenant);
        let mut copy = program("pg_basebackup");
        outcome(copy.args(["-NRc", "fast", "-d", &source.url, "-D"]).arg(&backup)).await.unwrap();
        self.shell().text(&format!("postgres {tenant} --import {}", backup.display())).await;
    }

    pub async fn durable_lsn(&self, tenant: &str) -> u64 {
        self.state(tenant, "durable_lsn").await
    }

    pub async fn state(&self, tenant: &str, field: &str) -> u64 {
        self.shell().json(&format!("tenant show {tenant}")).await[field].as_u64().unwrap()
    }
}

/// One of PostgreSQL's programs, of the version that the command chooses for a new database.
pub fn program(name: &str) -> Command {
    let directory = std::env::var_os("TIDEWELL_POSTGRES_BIN").map(PathBuf::from).or_else(|| {
        let directories = fs::read_dir("/usr/lib/postgresql").ok()?.flatten();
        directories.map(|it| it.path().join("bin")).filter(|it| it.join("postgres").exists()).max()
    });
    let mut command = Command::new(directory.unwrap_or_default().join(name));
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    command
}

/// What a program prints, or its complaint if it fails.
pub async fn outcome(command: &mut Command) -> Result<String, String> {
    let output = timeout(FOR_EVER, command.output()).await.unwrap().unwrap();
    let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

pub struct Postgres {
    pub process: Child,
    output: Lines<BufReader<ChildStdout>>,
    log: Arc<Mutex<String>>,
    collector: JoinHandle<()>,
    pub url: String,
    pub data: PathBuf,
    pub postmaster: u32,
}

impl Postgres {
    pub async fn wait_ready(&mut self) {
        self.url = next_line(&mut self.output, "ready ").await;
        self.data = self.sql("SHOW data_directory").await.into();
        self.postmaster = self.lock_file()[0].parse().unwrap();
    }

    /// Waits until the command prints `ready` again, or ends.
    pub async fn restarts(&mut self) -> bool {
        timeout(FOR_EVER, self.output.next_line()).await.unwrap().unwrap().is_some()
    }

    pub async fn timeline(&self) -> u32 {
        self.sql("SELECT timeline_id FROM pg_control_checkpoint()").await.parse().unwrap()
    }

    /// Waits until a query gives this answer.
    pub async fn comes_to(&self, query: &str, answer: &str) {
        eventually(query, async || self.try_sql(query).await.as_deref() == Ok(answer)).await;
    }

    /// The lines of `postmaster.pid`.
    pub fn lock_file(&self) -> Vec<String> {
        let text = fs::read_to_string(self.data.join("postmaster.pid")).unwrap();
        text.lines().map(String::from).collect()
    }

    pub fn psql(&self) -> Command {
        let mut psql = program("psql");
        psql.args(["-XAtq", "-v", "ON_ERROR_STOP=1", &self.url]);
        psql
    }

    /// Each line is a transaction.
    pub async fn try_sql(&self, statements: &str) -> Result<String, String> {
        outcome(self.psql().args(statements.lines().flat_map(|line| ["-c", line]))).await
    }

    pub async fn sql(&self, statements: &str) -> String {
        self.try_sql(statements).await.unwrap()
    }

    pub fn has_logged(&self, words: &str) -> bool {
        self.log.lock().unwrap().contains(words)
    }

    pub async fn logs(&self, words: &str) {
        eventually(words, async || self.has_logged(words)).await;
    }

    pub async fn stop(self) {
        signal(self.process.id().unwrap(), Signal::TERM);
        self.ends(Some(0), "database system is shut down").await;
    }

    pub async fn kill(self) {
        signal(self.process.id().unwrap(), Signal::KILL);
        self.ends(None, "").await;
    }

    /// The command must end with this status and log these words, and leave no process or mount.
    pub async fn ends(mut self, code: Option<i32>, words: &str) {
        let status = timeout(FOR_EVER, self.process.wait()).await.unwrap().unwrap();
        // Each of PostgreSQL's processes keeps the log open.
        timeout(FOR_EVER, self.collector).await.unwrap().unwrap();
        eventually("the postmaster ends", async || has_ended(self.postmaster)).await;
        let is_own =
            |it: &&Path| it.file_name().unwrap().as_encoded_bytes().starts_with(b"tidewell-");
        let directory = self.data.ancestors().find(is_own).unwrap();
        eventually("the mount ends", async || !is_mounted(directory)).await;
        eventually("its directory is removed", async || !directory.exists()).await;
        assert_eq!(status.code(), code);
        assert!(self.log.lock().unwrap().contains(words), "the log lacks {words:?}");
    }
}

fn is_mounted(directory: &Path) -> bool {
    fs::read_to_string("/proc/self/mounts").unwrap().contains(directory.to_str().unwrap())
}
