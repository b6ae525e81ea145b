//! Many databases in one process, which share one thread and a few sockets.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use tidewell_auth::{Claims, Scope};
use tidewell_local::Node;
use tidewell_protocol::http::{CreateTenant, Migrate};
use tidewell_types::{ServerId, TenantName};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::{sleep, timeout};

use crate::rig::Rig;
use crate::shell::{PATIENCE, extension};

const FILL: &str = "run_in_all('CREATE TABLE t AS SELECT 1 AS x')";

/// A running `many.py`, which may have 1,024 descriptors.
struct Program {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Program {
    /// Opens the tenants `db0` and up. A `#` in the parameters stands for the tenant's number.
    async fn open(rig: &Rig, count: u64, parameters: &str) -> Program {
        let mut python = Command::new("/usr/bin/python3");
        python.args(["-c", include_str!("many.py")]).arg(extension());
        python.env("TIDEWELL_URL", rig.cluster.url());
        python.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = python.spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut program = Program { child, output };
        let open = format!("open_all('file:db#?vfs=tidewell{parameters}', {count})");
        assert_eq!(program.call(&open).await, count);
        program
    }

    async fn call(&mut self, call: &str) -> u64 {
        let input = self.child.stdin.as_mut().unwrap();
        input.write_all(format!("{call}\n").as_bytes()).await.unwrap();
        let line = timeout(PATIENCE, self.output.next_line()).await;
        let line = line.unwrap_or_else(|_| panic!("{call} hangs")).unwrap();
        line.unwrap_or_else(|| panic!("{call} failed")).parse().unwrap()
    }
}

/// After the crash, all the databases look for their owner at once.
async fn use_a_thousand_databases_through_a_crash(rig: &Rig, parameters: &str) {
    let mut program = Program::open(rig, 1000, parameters).await;
    program.call(FILL).await;
    program.call("run_in_all('PRAGMA synchronous=NORMAL; INSERT INTO t VALUES (2)')").await;
    rig.wipe(Node::Server(0)).await;
    program.call("run_in_all('INSERT INTO t VALUES (4)')").await;
    assert_eq!(program.call("total()").await, 7000);
    let descriptors = program.call("descriptors()").await;
    let threads = program.call("threads()").await;
    assert!(descriptors < 256 && threads < 10, "{descriptors} descriptors, {threads} threads");
    program.call("reopen_all()").await;
    assert_eq!(program.call("total()").await, 7000);
}

#[tokio::test]
async fn a_thousand_databases_fit_in_the_usual_limit_of_descriptors() {
    use_a_thousand_databases_through_a_crash(&Rig::for_sqlite(1).await, "").await;
}

#[tokio::test]
async fn so_do_a_thousand_that_each_have_a_token_of_their_own() {
    let rig = Rig::secure().await;
    let keyring = &rig.cluster.keys().unwrap().keyring;
    let dir = rig.dir.path().display();
    for number in 0..1000 {
        let name: TenantName = format!("db{number}").parse().unwrap();
        rig.client.create_tenant(&name, &CreateTenant::default()).await.unwrap();
        let claims = Claims::lasting(Scope::Write(name), Duration::from_secs(3600));
        let token = keyring.issue(&claims).unwrap();
        fs::write(format!("{dir}/token{number}"), token.expose()).unwrap();
    }
    let parameters = format!("&token_file={dir}/token#&tls_ca={}", keyring.authority().display());
    use_a_thousand_databases_through_a_crash(&rig, &parameters).await;
}

#[tokio::test]
async fn the_child_of_a_fork_opens_databases_of_its_own_and_its_parent_goes_on() {
    let rig = Rig::for_sqlite(1).await;
    let mut program = Program::open(&rig, 1, "").await;
    program.call(FILL).await;
    assert_eq!(program.call("insert_in_child()").await, 0);
    assert_eq!(program.call("total()").await, 11);
}

/// If each database waited a second for the controller, one round would outlast [`PATIENCE`].
#[tokio::test]
async fn databases_are_read_and_opened_again_without_waiting_for_a_controller_that_is_down() {
    for is_frozen in [false, true] {
        let rig = Rig::for_sqlite(1).await;
        let mut program = Program::open(&rig, 200, "").await;
        program.call(FILL).await;
        let mut other = rig.open("db7").await;
        match is_frozen {
            true => rig.cluster.pause(Node::Controller).await.unwrap(),
            false => rig.cluster.kill(Node::Controller).await,
        }
        // Now every route is due to be checked.
        sleep(Duration::from_secs(2)).await;
        other.ok("INSERT INTO t VALUES (1);").await;
        assert_eq!(program.call("total()").await, 201);
        program.call("reopen_all()").await;
        program.call("run_in_all('INSERT INTO t VALUES (1)')").await;
        assert_eq!(program.call("total()").await, 401);
    }
}

#[tokio::test]
async fn a_reader_that_was_idle_since_an_outage_of_the_controller_leaves_a_replaced_server() {
    let rig = Rig::start_with_stale_owner(2).await;
    let name = rig.create("db0", 0).await.tenant.name().clone();
    let mut program = Program::open(&rig, 1, "").await;
    program.call(FILL).await;
    rig.cluster.pause(Node::Controller).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(program.call("total()").await, 1);
    rig.cluster.resume(Node::Controller).unwrap();
    rig.client.migrate(&name, &Migrate { server: ServerId(1), force: true }).await.unwrap();
    rig.open("db0").await.ok("INSERT INTO t VALUES (1);").await;
    // The bound that the document gives.
    sleep(Duration::from_secs(2)).await;
    assert_eq!(program.call("total()").await, 2);
}
