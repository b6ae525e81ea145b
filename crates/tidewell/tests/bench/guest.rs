//! The tool on a cluster that it did not start, with faults that it is not told of.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use tempfile::TempDir;
use tidewell_client::{Client, ClientOptions};
use tidewell_emulator::Control;
use tidewell_local::{Cluster, Node, Options};

use crate::harness::{Bench, TIDEWELL};

/// Nothing listens there.
const NOWHERE: &str = "http://127.0.0.1:1";

fn workload(timeout_ms: u32, seconds: u32) -> String {
    format!(
        "cluster = {{ servers = 2, disk_mb = 1, memory_mb = 1, timeout_ms = {timeout_ms} }}
        group = [{{ name = 'a', tenants = 4, pages = 4, history_mb = 0.02 }}]
        phase = [{{ name = 'p', seconds = {seconds}, reads = {{ a = 200 }}, ingest = {{ a = 0.1 }} }}]
        "
    )
}

async fn launch(servers: u32) -> (Cluster, TempDir) {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let options = Options::new(TIDEWELL, dir.path(), servers);
    let options = Options { memory_mb: Some(256), disk_mb: Some(500), ..options };
    (Cluster::launch(options).await.unwrap(), dir)
}

#[tokio::test(flavor = "multi_thread")]
async fn two_hosts_share_a_cluster_in_step_and_touch_only_their_own_tenants() {
    let (cluster, _dir) = launch(2).await;
    let start_at = UNIX_EPOCH.elapsed().unwrap().as_secs() + 20;
    let mut hosts =
        ["one", "two"].map(|name| Bench::guest(&workload(60_000, 1), &cluster.url(), name));
    hosts[1].command.arg("--keep-tenants");
    let tools = hosts.each_mut().map(|host| {
        host.command.args(["--start-at", &start_at.to_string()]);
        host.start_until("setup")
    });
    for (host, tool) in hosts.iter().zip(tools) {
        let finished = host.wait_for(tool);
        assert_eq!(finished.failures(), [""; 0]);
        assert_eq!(finished.figure("run.started_unix_s").round(), start_at as f64);
        assert_eq!(finished.figure("run.reads_ok"), finished.figure("run.reads_due"));
        assert_eq!(finished.figure("audit.moved"), 4.0);
    }
    let client = Client::new(&cluster.url(), ClientOptions::default()).unwrap();
    let left = client.list_tenants().await.unwrap();
    assert_eq!(left.len(), 4);
    assert!(left.iter().all(|route| route.tenant.as_str().starts_with("two-")));

    for (name, reason) in
        [("two", "exists; use another --prefix"), ("one", "too late for --start-at")]
    {
        let mut again = Bench::guest(&workload(60_000, 1), &cluster.url(), name);
        again.command.args(["--start-at", &start_at.to_string()]);
        assert!(again.run().said.contains(reason), "{reason}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_lost_unannounced_shows_as_an_outage_and_nothing_unmeasured_is_reported() {
    let (cluster, _dir) = launch(2).await;
    let mut bench = Bench::guest(&workload(60_000, 8), &cluster.url(), "host");
    bench.command.args(["--diagnostics", "kept", "--html", "page.html"]);
    let tool = bench.start_until("phase p");
    // With the controller gone too, no peer can cut the outage short.
    cluster.pause(Node::Controller).await.unwrap();
    cluster.wipe(Node::Server(1)).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.resume(Node::Controller).unwrap();
    cluster.start(Node::Server(1)).await.unwrap();

    let finished = bench.wait_for(tool);
    assert_eq!(finished.failures(), [""; 0]);
    assert!((1.5..1e9).contains(&finished.figure("phase.p.unanswered_max_s")));
    assert!(finished.figure("run.unanswered_tenants") >= 2.0);
    let seconds = fs::read_to_string(bench.path("kept/seconds.csv")).unwrap();
    assert!(seconds.contains("unanswered_max_s") && seconds.lines().count() == 9);
    let page = fs::read_to_string(bench.path("page.html")).unwrap();
    let everything = format!("{}{}{seconds}{page}", finished.report, finished.said);
    for unmeasured in ["cpu_cores", "store_gets", "dangling", "false_durable", "crashes"] {
        assert!(!everything.contains(unmeasured), "{unmeasured}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_finds_what_the_store_has_lost_though_the_servers_still_hold_it() {
    let (cluster, _dir) = launch(2).await;
    let mut bench = Bench::guest(&workload(3000, 5), &cluster.url(), "host");
    let tool = bench.start_until("phase p");
    let store = Control::new(&cluster.url_of(Node::Emulator)).unwrap();
    for object in store.list("objects/host-g0-a-3/").await.unwrap() {
        store.delete(&object.key).await.unwrap();
    }
    assert_eq!(bench.wait_for(tool).failures(), ["audit.failed"]);
    let client = Client::new(&cluster.url(), ClientOptions::default()).unwrap();
    assert_eq!(client.list_tenants().await.unwrap().len(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_loses_its_store_or_its_controller_for_good_still_reports() {
    let lose = async |node| {
        let (cluster, _dir) = launch(2).await;
        let mut bench = Bench::guest(&workload(1000, 5), &cluster.url(), "host");
        let tool = bench.start_until("phase p");
        cluster.kill(node).await;
        let finished = bench.wait_for(tool);
        assert!(finished.failures().contains(&"audit.failed".into()));
        assert_eq!(finished.figure("audit.moved"), 0.0);
    };
    lose(Node::Emulator).await;
    lose(Node::Controller).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_with_too_few_servers_is_refused() {
    let (cluster, _dir) = launch(1).await;
    let finished = Bench::guest(&workload(1000, 1), &cluster.url(), "host").run();
    assert!(!finished.succeeded && finished.said.contains("needs server 1, which is not up"));
}

#[test]
fn what_needs_a_cluster_of_its_own_is_refused_before_anything_is_sent() {
    let plain = workload(1000, 1);
    let kill = "event = [{ name = 'e', at_s = 0, action = 'kill', server = 0 }]";
    for (workload, what) in [
        (format!("{plain}{kill}"), "event e"),
        (format!("{plain}store = {{ put_error = 0.1 }}"), "[store]"),
        (plain.replace("history_mb = 0.02", "history_files = 2"), "history_files"),
    ] {
        let finished = Bench::guest(&workload, NOWHERE, "host").run();
        assert!(!finished.succeeded && finished.report.is_null());
        assert!(finished.said.contains(&format!("{what} needs a cluster that the tool started")));
    }
}
