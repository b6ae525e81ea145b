//! `tidewell up`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Signal, geteuid};
use tempfile::TempDir;
use tidewell_local::Node;
use tokio::io::{BufReader, Lines};
use tokio::process::{Child, ChildStderr, Command};

use crate::shell::{
    Shell, Site, TIDEWELL, eventually, has_ended, lines, next_line, signal, status,
};

pub struct Up {
    process: Child,
    pub log: Lines<BufReader<ChildStderr>>,
    children: Vec<u32>,
    pub url: String,
    pub shell: Shell,
}

impl Up {
    pub async fn start(shell: &Shell, dir: &Path, more: &str, nodes: &[&str]) -> Up {
        let flags = "--port 0 --memory-mb 256 --disk-mb 500";
        let mut process = shell.spawn(&format!("up --dir {} {flags} {more}", dir.display()));
        let (mut log, mut children) = (lines(process.stderr.take()), Vec::new());
        for node in nodes {
            let line = next_line(&mut log, node).await;
            children.push(line.rsplit(' ').next().unwrap().parse().unwrap());
        }
        let url = next_line(&mut lines(process.stdout.take()), "ready ").await;
        let scheme = if more.contains("--secure") { "https" } else { "http" };
        assert!(url.starts_with(&format!("{scheme}://127.0.0.1:")));
        Up { process, log, children, shell: Shell::at(&url), url }
    }

    /// Interrupts it, and demands that it ends in order, with all its children.
    pub async fn stop(mut self) {
        signal(self.process.id().unwrap(), Signal::INT);
        assert!(self.process.wait().await.unwrap().success());
        assert!(self.children.iter().all(|&pid| has_ended(pid)));
    }

    async fn with_two_servers(dir: &TempDir) -> Up {
        let nodes = ["emulator", "controller", "server-0", "server-1"];
        Up::start(&Shell::default(), dir.path(), "--servers 2", &nodes).await
    }
}

#[tokio::test]
async fn it_stops_its_children_when_interrupted_and_resumes_on_the_same_directory() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_two_servers(&dir).await;
    up.shell.text("tenant create a --server 1").await;
    up.shell.text("append a --page 7 --patch hello").await;
    for part in ["store", "controller", "server-0", "server-1"] {
        assert!(dir.path().join(part).is_dir(), "{part}");
    }
    up.stop().await;

    let up = Up::with_two_servers(&dir).await;
    assert!(up.shell.bytes("get a 7").await.starts_with(b"hello\0"));
    assert_eq!(up.shell.json("tenant show a").await["server"], 1);
}

/// The emulator's own tests cut the power under that flag.
#[tokio::test]
async fn its_store_confirms_only_what_is_on_the_disk() {
    let dir = TempDir::new().unwrap();
    let up = Up::with_two_servers(&dir).await;
    let arguments = std::fs::read_to_string(format!("/proc/{}/cmdline", up.children[0])).unwrap();
    assert!(arguments.split('\0').any(|argument| argument == "--sync"), "{arguments}");
}

#[tokio::test]
async fn its_children_end_even_if_it_is_killed_while_one_is_stopped() {
    let dir = TempDir::new().unwrap();
    let mut up = Up::with_two_servers(&dir).await;
    let frozen = up.children[2];
    signal(frozen, Signal::STOP);
    eventually("it stops", async || status(frozen, "State").unwrap().starts_with('T')).await;
    up.process.kill().await.unwrap();
    eventually("they end", async || up.children.iter().all(|&pid| has_ended(pid))).await;
}

#[tokio::test]
async fn a_child_that_dies_is_reported_and_started_again() {
    let dir = TempDir::new().unwrap();
    let mut up = Up::with_two_servers(&dir).await;
    up.shell.text("tenant create a --server 0").await;
    up.shell.text("append a --page 7 --patch hello").await;
    for (node, pid) in ["emulator", "controller", "server-0"].into_iter().zip(up.children) {
        signal(pid, Signal::KILL);
        next_line(&mut up.log, &format!("{node} ended with signal 9")).await;
        next_line(&mut up.log, &format!("{node} is back")).await;
    }
    assert!(up.shell.bytes("get a 7 --timeout 2m").await.starts_with(b"hello\0"));
}

#[tokio::test]
async fn it_restarts_a_child_and_stops_in_order_although_nobody_reads_its_reports() {
    let dir = TempDir::new().unwrap();
    let Up { mut process, log, children, .. } = Up::with_two_servers(&dir).await;
    drop(log);
    signal(children[3], Signal::KILL);
    let is_back = async || {
        assert_eq!(process.try_wait().unwrap(), None);
        let noted = fs::read_to_string(dir.path().join("server-1.pid")).unwrap();
        noted.ends_with('\n') && noted.trim() != children[3].to_string()
    };
    eventually("it is started again", is_back).await;
    signal(process.id().unwrap(), Signal::TERM);
    assert!(process.wait().await.unwrap().success());
}

#[tokio::test]
async fn it_starts_although_an_earlier_start_ended_while_it_made_the_keys() {
    let dir = TempDir::new().unwrap();
    fs::create_dir(dir.path().join("keys")).unwrap();
    fs::write(dir.path().join("keys/token.key"), "the first").unwrap();
    let line = format!("up --port 0 --secure --servers 1 --dir {}", dir.path().display());
    let mut up = Shell::default().spawn(&line);
    next_line(&mut lines(up.stdout.take()), "ready ").await;
    let kept = fs::read_to_string(dir.path().join("keys/token.key.unfinished")).unwrap();
    assert_eq!(kept, "the first");
}

#[tokio::test]
async fn a_signing_key_that_has_been_used_is_kept_although_the_authority_is_lost() {
    let dir = TempDir::new().unwrap();
    fs::create_dir(dir.path().join("keys")).unwrap();
    for name in ["keys/token.key", "keys/admin.token"] {
        fs::write(dir.path().join(name), "in use").unwrap();
    }
    let line = format!("up --port 0 --secure --servers 1 --dir {}", dir.path().display());
    for _ in 0..2 {
        assert!(!Shell::default().run(&line, b"").await.status.success());
        assert!(dir.path().join("keys/admin.token").exists());
    }
    assert_eq!(fs::read_to_string(dir.path().join("keys/token.key")).unwrap(), "in use");
}

#[tokio::test]
async fn its_file_of_variables_is_all_that_a_shell_needs_even_with_keys() {
    let dir = TempDir::new().unwrap();
    let mut up =
        Shell::default().spawn(&format!("up --port 0 --secure --dir {}", dir.path().display()));
    next_line(&mut lines(up.stdout.take()), "ready ").await;
    let script = r#". "$1/env"; "$0" tenant create a; "$0" scrub; "$0" inspect indexes/a
        "$0" token issue read a; [ "$("$0" init)" = "$TIDEWELL_CLUSTER_ID" ]"#;
    let output = Command::new("sh").args(["-ec", script, TIDEWELL]).arg(dir.path()).output().await;
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn with_keys_it_keeps_other_users_out_of_the_store() {
    let dir = TempDir::new().unwrap();
    let line = format!("up --port 0 --secure --servers 1 --dir {}", dir.path().display());
    let mut up = Shell::default().spawn(&line);
    next_line(&mut lines(up.stdout.take()), "ready ").await;
    assert_eq!(fs::metadata(dir.path().join("store")).unwrap().mode() & 0o77, 0);
    // Only root could try as another user. The emulator's own tests show what the flag does.
    let pid = fs::read_to_string(dir.path().join("emulator.pid")).unwrap();
    let flags = fs::read_to_string(format!("/proc/{}/cmdline", pid.trim())).unwrap();
    assert!(flags.contains(&format!("--only-user={}\0", geteuid().as_raw())), "{flags}");
}

#[tokio::test]
async fn with_a_bucket_it_starts_no_emulator() {
    let (site, dir) = (Site::new(0).await, TempDir::new().unwrap());
    let store = format!("--store {}/some/prefix", site.cluster.store_url());
    let more = format!("--servers 1 {store}");
    let up = Up::start(&site.shell, dir.path(), &more, &["controller", "server-0"]).await;
    up.shell.text("tenant create a").await;
    assert_eq!(site.shell.json(&format!("scrub {store}")).await["tenants"], 1);
    assert!(!dir.path().join("store").exists());
}

#[tokio::test]
async fn a_port_or_a_directory_that_is_in_use_is_refused() {
    let site = Site::new(0).await;
    let url = site.cluster.url_of(Node::Controller);
    for (port, words) in [(url.rsplit(':').next().unwrap(), "--port"), ("0", "ended before")] {
        let line = format!("up --dir {} --port {port}", site.dir.path().display());
        let output = site.shell.run(&line, b"").await;
        let complaint = String::from_utf8(output.stderr).unwrap();
        assert!(output.stdout.is_empty() && !output.status.success());
        assert!(complaint.lines().last().unwrap().contains(words), "{complaint}");
    }
    site.shell.text("status").await;
}
