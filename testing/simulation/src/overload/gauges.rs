//! Watches the server's own gauges throughout an overload run, and demands that they stay within
//! their budgets.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_net::HttpOptions;
use tokio::time::sleep;

use super::scenario::Limits;
use crate::clients::{User, fetch_metrics};
use crate::tally::{count, demand, trace};

const INTERVAL: Duration = Duration::from_millis(200);
/// A budget with any room admits a request of any size, and no append here is larger than this.
const LARGEST_APPEND_BYTES: u64 = 128 << 10;

pub async fn watch(User { client, network, .. }: User, limits: Limits) {
    let http = network.http(&HttpOptions::default()).expect("it needs no certificates");
    let servers = client.servers().await.expect("nothing fails before the disturbance");
    loop {
        sleep(INTERVAL).await;
        let Some(text) = fetch_metrics(&http, &servers[0].url).await else { continue };
        let lines = text.lines().filter_map(|line| line.strip_prefix("tidewell_")?.split_once(' '));
        let gauges = lines.filter_map(|(name, value)| Some((name, value.parse().ok()?)));
        check(&gauges.collect(), limits);
    }
}

fn check(gauges: &BTreeMap<&str, u64>, limits: Limits) {
    let memory_bytes = u64::from(limits.memory_mb) * 1_000_000;
    let config = tidewell_engine::Config::for_memory(memory_bytes, 1, 0);
    let (log, cache) = (gauges["log_memory_bytes"], gauges["cache_memory_bytes"]);
    let (undurable, waiting) = (gauges["undurable_bytes"], gauges["waiting_bytes"]);
    trace!("gauges: log {log}, cache {cache}, undurable {undurable}, waiting {waiting}");
    trace!("counters: {} reads of the disk", gauges["disk_reads_total"]);
    for (what, used, budget) in [
        ("memory for log", log, config.log_memory_bytes),
        ("the cache", cache, config.cache_memory_bytes),
        ("the log and the cache together", log + cache, config.shared_memory_bytes),
        ("undurable log", undurable, limits.max_undurable_bytes),
        // There are three such budgets, and each admits newcomers up to a quarter beyond its size.
        ("memory for waiting requests", waiting, 3 * limits.waiting_bytes / 4 * 5),
    ] {
        let is_within = used <= budget + LARGEST_APPEND_BYTES;
        demand!(is_within, "Budgets", "{what} takes {used} bytes of a budget of {budget}");
    }
    count("done: overload: gauges checked");
}
