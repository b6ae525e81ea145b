//! Reads the servers' own counters now and then, to show which of their paths a run has taken.
//!
//! What a server counted just before it died is missed, so these are lower bounds.

use std::collections::HashMap;
use std::time::Duration;

use tidewell_net::{Http, HttpOptions};
use tokio::time::sleep;

use super::user::{User, rest};
use crate::tally::add;

const COUNTERS: [(&str, &str); 22] = [
    ("tidewell_compactions_total", "done: compactions"),
    ("tidewell_inline_images_total", "reached: a long chain was cut"),
    ("tidewell_disk_reads_total", "done: reads of a disk"),
    ("tidewell_downloaded_bytes_total", "done: bytes downloaded as whole extents"),
    ("tidewell_evictions_total", "reached: a file was evicted for room"),
    ("tidewell_flushes_total", "done: flushes"),
    ("tidewell_held_appends_total", "reached: an append was held back"),
    ("tidewell_prefetched_bytes_total", "done: bytes prefetched by a heat map"),
    (
        "tidewell_appends_throttled_by_undurable_log_total",
        "reached: undurable log slowed an append",
    ),
    ("tidewell_appends_throttled_by_log_memory_total", "reached: memory for log slowed an append"),
    ("tidewell_ranged_fetches_total", "done: ranges fetched from the store"),
    ("tidewell_verified_cached_pages_total", "reached: a cut was compared with its kept page"),
    ("tidewell_tail_reads_total", "reached: a miss used a tail"),
    ("tidewell_images_from_tails_total", "reached: images were made from tails"),
    ("tidewell_store_hedges_total", "reached: a slow fetch was hedged"),
    ("tidewell_appends_throttled_by_compaction_total", "reached: compaction debt slowed an append"),
    (
        "tidewell_refused_active_read_requests_total",
        "reached: the budget for active reads refused one",
    ),
    (
        "tidewell_refused_queued_read_requests_total",
        "reached: the budget for queued reads refused one",
    ),
    ("tidewell_expired_reads_total", "reached: a read expired in its connection's queue"),
    ("tidewell_skipped_write_bytes_total", "done: flushed bytes that never reached the disk"),
    ("tidewell_written_around_bytes_total", "done: flushed bytes written around the disk"),
    ("tidewell_spilled_bytes_total", "done: bytes of bases spilled"),
];

pub async fn observe(User { client, network, .. }: User) {
    let http = network.http(&HttpOptions::default()).expect("it needs no certificates");
    let mut seen = HashMap::new();
    while rest(100).await {
        for server in client.servers().await.unwrap_or_default() {
            let text = fetch_metrics(&http, &server.url).await.unwrap_or_default();
            for (name, value) in text.lines().filter_map(|line| line.split_once(' ')) {
                let Some((_, what)) = COUNTERS.iter().find(|it| it.0 == name) else { continue };
                let value: u64 = value.parse().expect("a counter is a number");
                let before = seen.insert((server.server, what), value).filter(|&it| it <= value);
                add(what, value - before.unwrap_or(0));
            }
        }
        sleep(Duration::from_secs(2)).await;
    }
}

pub async fn fetch_metrics(http: &Http, server: &str) -> Option<String> {
    let request = http.get(format!("{server}/metrics")).timeout(Duration::from_secs(1));
    http.send(request).await.ok()?.text().await.ok()
}
