//! Each role by itself.

use std::fs;
use std::io::Write;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tidewell_emulator::aws_variables;
use tidewell_local::{Cluster, Etcd, Node, Port};
use tokio::time::timeout;

use crate::shell::{
    Shell, Site, TIDEWELL, eventually, http, lines, next_line, signal, small_cluster,
};

const ID: &str = "5f0c2b7e9a1d4c38b6e07a92d41f83c5";

#[tokio::test]
async fn a_role_without_a_cluster_id_says_what_to_run() {
    for role in ["server --id 0 --dir cache --store s3://b", "controller --dir records"] {
        Shell::default().fails(role, "`tidewell init --store s3://BUCKET` prints the id").await;
    }
}

/// Runs a server with a wrong flag, and with nobody to read its complaint.
fn assert_reaches_its_flags(command: &mut Command) {
    let (_, unread) = std::io::pipe().unwrap();
    command.args(["server", "--wrong"]).env_remove("GLIBC_TUNABLES").stderr(unread);
    let status = command.status().unwrap();
    assert_eq!(status.code(), Some(2), "{status}");
}

#[test]
fn a_server_that_cannot_execute_itself_again_survives_a_broken_pipe() {
    let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::hard_link(TIDEWELL, dir.path().join("tidewell")).unwrap();
    let deleted = fs::File::open(dir.path().join("tidewell")).unwrap();
    drop(dir);
    assert_reaches_its_flags(&mut Command::new(format!("/proc/self/fd/{}", deleted.as_raw_fd())));
}

#[test]
fn a_server_can_be_started_through_the_dynamic_loader() {
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let loader = maps.split_whitespace().find(|path| path.contains("/ld-")).unwrap();
    assert_reaches_its_flags(Command::new(loader).arg(TIDEWELL));
}

#[tokio::test]
async fn a_flag_wins_over_the_environment_and_that_over_the_file() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("controller.toml");
    let settings = "listen = '127.0.0.1:0'\nadvertise_url = 'http://file'\nhold_ms = 7";
    fs::write(&file, format!("dir = {:?}\ncluster_id = '{ID}'\n{settings}", dir.path())).unwrap();
    let with_variable = Shell(vec![("TIDEWELL_ADVERTISE_URL".into(), "http://variable".into())]);
    for (shell, flag, expected) in [
        (&Shell::default(), "", "http://file"),
        (&with_variable, "", "http://variable"),
        (&with_variable, " --advertise-url http://flag", "http://flag"),
    ] {
        let mut role = shell.spawn(&format!("controller --config {}{flag}", file.display()));
        assert_eq!(next_line(&mut lines(role.stdout.take()), "ready ").await, expected);
        role.kill().await.unwrap();
    }
}

#[tokio::test]
async fn an_empty_variable_is_unset_and_a_lines_end_is_no_part_of_a_value() {
    let dir = TempDir::new().unwrap();
    let variables =
        [("LISTEN", "127.0.0.1:0\r"), ("ETCD", ""), ("ADVERTISE_URL", "http://here/\n")];
    let shell = Shell(variables.map(|(name, it)| (format!("TIDEWELL_{name}"), it.into())).into());
    let mut role =
        shell.spawn(&format!("controller --cluster-id {ID} --dir {}", dir.path().display()));
    assert_eq!(next_line(&mut lines(role.stdout.take()), "ready ").await, "http://here");
    role.kill().await.unwrap();
}

#[test]
fn an_address_that_nobody_could_reach_is_not_advertised() {
    for (role, flag, wrong) in [
        ("server", "--advertise", ""),
        ("server", "--advertise", "127.0.0.1"),
        ("server", "--advertise", "http://127.0.0.1:7401"),
        ("server", "--advertise-url", "http://:7402"),
        ("controller", "--advertise-url", "http://$HOST:7400"),
    ] {
        let output = Command::new(TIDEWELL).args([role, flag, wrong]).output().unwrap();
        let complaint = String::from_utf8(output.stderr).unwrap();
        assert!(
            complaint.contains(&format!("invalid value '{wrong}' for '{flag} ")),
            "{complaint}"
        );
    }
}

#[tokio::test]
async fn a_controller_warns_if_etcd_lengthens_its_lease() {
    let dir = TempDir::new().unwrap();
    let mut options = small_cluster(&dir, 1);
    let etcd = Etcd::launch(dir.path(), 1).await.unwrap();
    options.etcd = Some(etcd.urls());
    // With its default timeouts, etcd grants no less than 2 s.
    options.controller.args = vec!["--lease-seconds=1".into()];
    let cluster = Cluster::launch(options).await.unwrap();
    cluster.shut_down().await;
    let log = fs::read_to_string(cluster.log_of(Node::Controller)).unwrap();
    assert!(log.lines().any(|it| it.contains("WARN") && it.contains("--lease-seconds")), "{log}");
}

#[tokio::test]
async fn a_wrong_file_is_refused_by_every_role() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("role.toml");
    for role in ["server", "controller", "emulator"] {
        for (text, words) in [
            ("lsten = 1", "there is no setting lsten"),
            ("listen = 1", "listen cannot be"),
            ("listen = [1]", "listen must be"),
            ("listen =", "TOML"),
        ] {
            fs::write(&file, text).unwrap();
            Shell::default().fails(&format!("{role} --config {}", file.display()), words).await;
        }
    }
}

#[tokio::test]
async fn every_line_of_a_json_log_is_an_object_with_its_fields() {
    let dir = TempDir::new().unwrap();
    let mut options = small_cluster(&dir, 1);
    options.controller.args = vec!["--log-format=json".into()];
    options.servers[0].env = vec![("TIDEWELL_LOG_FORMAT".into(), "json".into())];
    let cluster = Cluster::launch(options).await.unwrap();
    cluster.shut_down().await;
    for node in [Node::Controller, Node::Server(0)] {
        let log = fs::read_to_string(cluster.log_of(node)).unwrap();
        let events: Vec<Value> = log.lines().map(|it| serde_json::from_str(it).unwrap()).collect();
        assert!(events.iter().all(|it| it["timestamp"].is_string() && it["level"].is_string()));
        let is_registration = |event: &Value| {
            event["message"].as_str().unwrap().starts_with("registered") && event["tenants"] == 0
        };
        assert!(events.iter().any(is_registration), "{log}");
    }
}

#[test]
fn the_reason_for_an_exit_is_in_the_logs_format_whatever_its_filter() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_tidewell"))
        .args(["controller", "--log-format=json", "--listen=127.0.0.1:0"])
        .args(["--cluster-id", &"1".repeat(32), "--dir", file.path().to_str().unwrap()])
        .env("RUST_LOG", "off")
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(1));
    let event: Value = serde_json::from_slice(&output.stderr).unwrap();
    assert!(event["level"] == "ERROR" && event["timestamp"].is_string());
    assert!(event["message"].as_str().unwrap().contains(file.path().to_str().unwrap()), "{event}");
}

#[tokio::test]
async fn a_role_whose_log_cannot_be_written_serves_on() {
    serve_and_stop_with_log(fs::File::create("/dev/full").unwrap().into()).await;
}

/// A socket that is full blocks a write, as a file on a disk that hangs does.
#[tokio::test]
async fn a_role_whose_log_hangs_serves_on() {
    let (mut log, _unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0; 4096]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let served = serve_and_stop_with_log(OwnedFd::from(log).into());
    timeout(Duration::from_secs(120), served).await.expect("it waited for its log");
}

async fn serve_and_stop_with_log(log: Stdio) {
    let dir = TempDir::new().unwrap();
    let mut controller = tokio::process::Command::new(TIDEWELL)
        .args(["controller", "--cluster-id", ID, "--listen", "127.0.0.1:0", "--dir"])
        .arg(dir.path())
        .env("RUST_LOG", "trace")
        .stdout(Stdio::piped())
        .stderr(log)
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let url = next_line(&mut lines(controller.stdout.take()), "ready ").await;
    let is_ready =
        async || http().get(format!("{url}/readyz")).send().await.unwrap().status() == 200;
    eventually("it led", is_ready).await;
    signal(controller.id().unwrap(), Signal::TERM);
    assert!(controller.wait().await.unwrap().success());
}

#[tokio::test]
async fn a_second_controller_on_one_directory_is_refused() {
    let site = Site::new(0).await;
    let dir = site.cluster.dir_of(Node::Controller);
    let line = format!("controller --cluster-id {ID} --listen 127.0.0.1:0 --dir {}", dir.display());
    site.shell.fails(&line, "another controller is using").await;
}

#[tokio::test]
async fn a_role_waits_for_the_directory_and_the_port_of_a_process_that_is_ending() {
    let mut shell = Shell(vec![("RUST_LOG".into(), "tidewell_net=debug".into())]);
    shell.0.push(("TIDEWELL_CLUSTER_ID".into(), ID.into()));
    let store = aws_variables("http://127.0.0.1:1", "server");
    shell.0.extend(store.into_iter().map(|(name, value)| (name.into(), value)));
    let server = "server --id 0 --store s3://b --controller http://127.0.0.1:1 --shared-cores";
    for role in [server, "controller", "emulator"] {
        for shares_the_port in [false, true] {
            let (dir, ports) = (TempDir::new().unwrap(), [0; 2].map(|_| Port::reserve(0).unwrap()));
            let start = |name: &str, port: &Port| {
                let dir = dir.path().join(name);
                shell.spawn(&format!("{role} --dir {} --listen {}", dir.display(), port.address))
            };
            let mut old = start("old", &ports[0]);
            next_line(&mut lines(old.stdout.take()), "ready ").await;
            let mut new =
                if shares_the_port { start("new", &ports[0]) } else { start("old", &ports[1]) };
            let mut log = lines(new.stderr.take());
            let said = next_line(&mut log, "").await;
            assert!(said.contains("waiting for an earlier process"), "{role}: {said}");
            drop(log);
            old.kill().await.unwrap();
            next_line(&mut lines(new.stdout.take()), "ready ").await;
            new.kill().await.unwrap();
        }
    }
}

#[tokio::test]
async fn every_role_answers_probes_and_stops_cleanly_when_asked() {
    let Site { cluster, .. } = &Site::new(1).await;
    for node in cluster.nodes() {
        for path in ["healthz", "readyz", "metrics"] {
            let reply =
                http().get(format!("{}/{path}", cluster.url_of(node))).send().await.unwrap();
            assert_eq!(reply.status(), 200, "{node} {path}");
        }
    }
    cluster.shut_down().await;
    for node in cluster.nodes() {
        assert_eq!(cluster.ended(node).await, "exit status 0", "{node}");
    }
}

#[tokio::test]
async fn redirects_never_carry_a_request_to_a_later_tenant_or_an_earlier_generation() {
    let Site { cluster, shell, .. } = &Site::new(2).await;
    for line in ["create a --server 0", "delete a", "create a --server 1"] {
        shell.text(&format!("tenant {line}")).await;
    }
    let former_owner = cluster.url_of(Node::Server(0));
    let present = format!("incarnation={}", shell.json("tenant show a").await["incarnation"]);
    for (query, status) in [(&*present, 200), ("incarnation=1", 404), ("generation=9", 503)] {
        let reply =
            http().get(format!("{former_owner}/v1/tenants/a?{query}")).send().await.unwrap();
        assert_eq!(reply.status(), status, "{query}");
    }
}
