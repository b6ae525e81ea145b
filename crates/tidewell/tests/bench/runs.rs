//! Honest clusters, bad input, and interruptions.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Bench, TIDEWELL};

const SMALL: &str = "
    cluster = { cores = 1, disk_mb = 200, memory_mb = 400, timeout_ms = 60000 }
    group = [{ name = 'a', tenants = 5, pages = 4 }]
";
const ONE_SECOND: &str = "phase = [{ name = 'p', seconds = 1, reads = { a = 1000 } }]\n";

#[test]
fn the_smoke_workload_passes() {
    let mut bench = Bench::new(include_str!("../../../../bench/workloads/smoke.toml"));
    bench.command.args(["--html", "page.html", "--diagnostics", "kept"]);
    let finished = bench.run();
    assert_eq!(finished.failures(), [""; 0]);
    assert_eq!(
        finished.figure("group.ahead.reads_refused"),
        finished.figure("group.ahead.reads_due")
    );
    assert!(finished.figure("audit.reads") >= 10_040.0);
    for measured in [
        "mem_peak_mb",
        "rss_peak_mb",
        "disk_peak_mb",
        "cpu_cores",
        "tool_cores",
        "store_cores",
        "store_gets",
        "remote_frac",
        "store_objects",
        "read_layers_p99",
        "read_records_mean",
        "backlog_depth_max",
        "backlog_mb",
    ] {
        assert!(finished.figure(&format!("run.{measured}")) > 0.0, "{measured}");
    }
    let keys = finished.report.as_object().unwrap().keys();
    let pools = keys.filter(|key| key.starts_with("run.pool.")).map(|key| finished.figure(key));
    assert!(pools.sum::<f64>() > finished.figure("run.cpu_cores") / 2.0);
    assert!(fs::read_to_string(bench.path("page.html")).unwrap().contains(">lose_disk</text>"));
    for kept in ["seconds.csv", "server-1.log", "server-1.metrics"] {
        assert!(bench.path("kept").join(kept).exists(), "{kept}");
    }
}

/// The small tenants' WAL buys them images, for which their forged layers are read whole.
#[test]
fn forged_history_is_exact_through_compaction_and_a_failover() {
    let workload = "
        cluster = { servers = 2, cores = 1, disk_mb = 500, memory_mb = 500, timeout_ms = 60000 }
        event = [{ name = 'loss', at_s = 3, action = 'wipe', server = 0, for_s = 600 }]
        [[group]]
        name = 'huge'
        server = 0
        old_pages = 2200000
        pages = 64
        page_spacing = 30000
        [[group]]
        name = 'small'
        tenants = 2
        old_pages = 100
        old_intervals = 2
        old_deltas = 20
        pages = 50
        history_mb = 1
        [[group]]
        name = 'past'
        tenants_of = 'huge'
        read_keys = 'any'
        lsn = 'history'
        [[phase]]
        name = 'p'
        seconds = 6
        reads = { huge = 100, small = 200, past = 20 }
        ingest = { huge = 0.1, small = 0.5 }";
    let finished = Bench::new(workload).run();
    assert_eq!(finished.failures(), [""; 0]);
    assert_eq!(finished.figure("run.reads_ok"), finished.figure("run.reads_due"));
    // The next owner preloads the reads that wait for it, which then do not count as remote.
    let served_share = 1.0 - finished.figure("event.loss.served_s").min(3.0) / 6.0;
    assert!(finished.figure("group.past.remote_frac") > 0.9 * served_share);
    assert!(finished.figure("run.store_mb") < 100.0, "the tenant's 120 GB take no room");
}

#[test]
fn every_event_and_every_kind_of_read_passes() {
    let finished = Bench::new(include_str!("everything.toml")).run();
    assert_eq!(finished.failures(), [""; 0]);
    assert!(finished.report.get("event.too_late.served_s").is_none());
    assert_eq!(
        finished.figure("group.gone.reads_refused"),
        finished.figure("group.gone.reads_due")
    );
}

#[test]
fn every_event_and_every_kind_of_read_passes_with_tokens_and_tls() {
    let mut bench = Bench::new(include_str!("everything.toml"));
    bench.command.args(["--secure", "--diagnostics", "kept"]);
    assert_eq!(bench.run().failures(), [""; 0]);
    let metrics = fs::read_to_string(bench.path("kept/controller.metrics")).unwrap();
    assert!(metrics.contains("token_seconds_left"));
}

#[test]
fn a_server_whose_kill_outlasts_the_phases_is_still_started_again() {
    let event = "event = [{ name = 'late', at_s = 0.9999, action = 'kill', server = 0 }]";
    let finished = Bench::new(&format!("{SMALL}{ONE_SECOND}{event}")).run();
    assert_eq!(finished.failures(), [""; 0]);
    assert!(finished.figure("event.late.served_s") < 60.0);
}

#[test]
fn another_process_can_take_the_servers_cores_and_disk() {
    let events = "event = [
        { name = 'spin', at_s = 0, for_s = 9, action = 'busy_cores', server = 0, count = 1 },
        { name = 'io', at_s = 0, for_s = 9, action = 'busy_disk', readers = 1, writers = 1 },
    ]";
    let finished = Bench::new(&format!("{SMALL}{ONE_SECOND}{events}")).run();
    assert_eq!(finished.failures(), [""; 0]);
    for key in ["event.spin.cpu_cores", "event.io.disk_reads_s", "event.io.disk_write_mb_s"] {
        assert!(finished.figure(key) > 0.0, "{key}");
    }
}

#[test]
fn options_and_missed_thresholds_show_in_the_report() {
    let thresholds = "max = { 'run.reads_ok' = 1, 'run.no_such_key' = 1, 'run.retries' = 1e6 }";
    let mut bench = Bench::new(&format!("{SMALL}{ONE_SECOND}{thresholds}"));
    bench.command.args(["--seed", "7", "--scale", "0.5", "--connections", "3"]);
    let finished = bench.run();
    assert_eq!(finished.failures(), ["run.no_such_key", "run.reads_ok"]);
    let figures = ["run.seed", "run.scale", "run.connections"].map(|key| finished.figure(key));
    assert_eq!(figures, [7.0, 0.5, 3.0]);
    assert!((400.0..600.0).contains(&finished.figure("run.reads_due")));
}

#[test]
fn a_search_ends_at_the_highest_scale_that_meets_the_bounds_and_keeps_its_report() {
    let phase = "phase = [{ name = 'p', seconds = 0.2, reads = { a = 1000 } }]";
    let mut bench = Bench::new(&format!("{SMALL}{phase}\nmax = {{ 'run.scale' = 1.3 }}"));
    bench.command.args(["--search", "bounds"]);
    let finished = bench.run();
    assert!(finished.succeeded && finished.said.contains("1.5 missed: 0 failed"));
    assert!(finished.said.contains("The highest scale that held is 1.28."));
    assert_eq!(finished.figure("run.scale"), 1.28);
}

#[test]
fn rows_are_checked_and_their_traffic_is_counted() {
    let workload = "
        cluster = { cores = 1, disk_mb = 200, memory_mb = 400, timeout_ms = 60000 }
        group = [{ name = 'a', tenants = 5, content = 'rows', mix = { patch = 1 }, batch = 4 }]
        phase = [{ name = 'p', seconds = 1, reads = { a = 1000 }, ingest = { a = 1 } }]";
    let mut bench = Bench::new(workload);
    bench.command.arg("--plain-pages");
    let finished = bench.run();
    assert_eq!(finished.failures(), [""; 0]);
    let figure = |key: &str| finished.figure(&format!("phase.p.{key}"));
    let bytes = |key: &str| (figure(key) * 1e6).round();
    assert_eq!(figure("read_requests"), (figure("reads_due") + figure("retries")) / 4.0);
    assert_eq!(bytes("answer_mb"), figure("reads_ok") / 4.0 * (30.0 + 4.0 * 8193.0));
    assert_eq!(bytes("ingest_mb"), figure("log_records") * 124.0);
    assert!(finished.report.get("phase.p.disk_reads").is_some());
}

#[test]
fn packed_pages_are_checked_and_counted_as_they_are_on_the_wire() {
    for content in ["noise", "rows"] {
        let finished = Bench::new(&format!(
            "cluster = {{ cores = 1, disk_mb = 200, memory_mb = 400, timeout_ms = 60000 }}
            group = [{{ name = 'a', content = '{content}', batch = 4 }}]
            phase = [{{ name = 'p', seconds = 1, reads = {{ a = 1000 }}, ingest = {{ a = 0.02 }} }}]"
        ))
        .run();
        assert_eq!(finished.failures(), [""; 0]);
        let bytes = finished.figure("run.answer_mb") * 1e6 / finished.figure("run.reads_ok");
        assert!((4000.0..5500.0).contains(&bytes), "{content}: {bytes}");
    }
}

#[test]
fn there_is_at_most_one_connection_for_each_tenant() {
    let mut bench = Bench::new(&format!("{SMALL}{ONE_SECOND}"));
    bench.command.args(["--connections", "100"]);
    assert_eq!(bench.run().figure("run.connections"), 5.0);
}

#[test]
fn what_cannot_be_run_is_refused_before_anything_starts() {
    let endless = "phase = [{ name = 'p', seconds = 1e6, reads = { a = 1e9 } }]";
    for (workload, reason) in [
        (format!("{SMALL}{ONE_SECOND}sead = 1"), "unknown field `sead`"),
        (format!("{SMALL}{endless}"), "MB of room in memory"),
    ] {
        let finished = Bench::new(&workload).run();
        assert!(!finished.succeeded && finished.report.is_null());
        assert!(finished.said.contains(reason), "{reason}");
    }
}

#[test]
fn an_interrupted_run_leaves_no_process_and_no_file() {
    for signal in [Signal::INT, Signal::KILL] {
        let phase = "phase = [{ name = 'long', seconds = 600, ingest = { a = 0.01 } }]";
        let mut bench = Bench::new(&format!("{SMALL}{phase}"));
        let mut tool = bench.command.stderr(Stdio::piped()).spawn().unwrap();
        let mut progress = BufReader::new(tool.stderr.take().unwrap()).lines();
        assert!(progress.any(|line| line.unwrap().ends_with("phase long")));
        assert!(bench.leftovers().len() >= 5);

        kill_process(Pid::from_child(&tool), signal).unwrap();
        assert!(!tool.wait().unwrap().success());
        // After a kill the clean-up is done by others, and nothing tells when they have finished.
        let patience = Instant::now() + Duration::from_secs(60);
        while signal == Signal::KILL && !bench.leftovers().is_empty() && Instant::now() < patience {
            std::thread::sleep(Duration::from_millis(20));
        }
        assert!(bench.leftovers().is_empty(), "{signal:?} left {:?}", bench.leftovers());
    }
}

#[test]
fn the_limits_of_the_machine_are_measured() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut limits = Command::new(TIDEWELL);
    limits.args(["bench", "limits", "--file-mb", "8", "--seconds", "0.05", "--data-dir", "."]);
    assert!(limits.args(["--json", "limits.json"]).current_dir(&dir).status().unwrap().success());
    let json = fs::read(dir.path().join("limits.json")).unwrap();
    let figures: serde_json::Value = serde_json::from_slice(&json).unwrap();
    for key in ["loopback.answers_s", "disk.random_reads_s", "disk.sequential_write_mb_s"] {
        assert!(figures[key].as_f64().unwrap() > 0.0, "{key}");
    }
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
}
