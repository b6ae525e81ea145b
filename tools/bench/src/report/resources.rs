//! The figures of what the servers, the store and the tool used.

use std::collections::BTreeMap;

use crate::record::{Effort, MachineTotals, Sample};
use crate::workload::MB;

const SECONDS_A_MONTH: f64 = 30.0 * 24.0 * 3600.0;
const USD_A_GET: f64 = 0.0004 / 1000.0;
const USD_A_PUT_OR_LIST: f64 = 0.005 / 1000.0;

/// What was used from the sample `first` to the last of `samples`, which hold the peaks.
pub fn figures(first: &Sample, samples: &[Sample]) -> Vec<(String, f64)> {
    let last = samples.last().unwrap_or(first);
    let (from, to, seconds) = (first.totals, last.totals, last.at_s - first.at_s);
    let grown = |from: u64, to: u64| to.saturating_sub(from) as f64;
    let peak = |of: fn(&Sample) -> u64| samples.iter().map(of).max().unwrap_or(0) as f64 / MB;
    let gets = grown(from.store_gets, to.store_gets);
    let puts = grown(from.store_puts, to.store_puts);
    let lists = grown(from.store_lists, to.store_lists);
    let usd = gets * USD_A_GET + (puts + lists) * USD_A_PUT_OR_LIST;
    let (mut effort, mut pools, mut log_late_us) = (Effort::default(), BTreeMap::new(), 0);
    for sample in samples.iter().filter(|it| it.at_s > first.at_s) {
        effort.add(&sample.effort);
        log_late_us = log_late_us.max(sample.log_late_us);
        for (pool, cpu_s) in &sample.pool_cpu_s {
            *pools.entry(format!("pool.{pool}.cores")).or_default() += cpu_s / seconds;
        }
    }
    let count = |of: fn(&MachineTotals) -> u64| grown(of(&first.machine), of(&last.machine));
    let cores = |of: fn(&MachineTotals) -> f64| (of(&last.machine) - of(&first.machine)) / seconds;
    let (disk_reads, disk_writes) = (count(|it| it.device.reads), count(|it| it.device.writes));
    let figures = [
        ("store_gets", gets),
        ("store_puts", puts),
        ("store_lists", lists),
        ("store_deletes", grown(from.store_deletes, to.store_deletes)),
        ("store_get_mb", grown(from.store_get_bytes, to.store_get_bytes) / MB),
        ("store_put_mb", grown(from.store_put_bytes, to.store_put_bytes) / MB),
        ("store_mb", to.store_bytes as f64 / MB),
        ("store_objects", to.store_objects as f64),
        ("store_usd_month", usd / seconds * SECONDS_A_MONTH),
        ("disk_peak_mb", peak(|sample| sample.disk_bytes)),
        ("mem_peak_mb", peak(|sample| sample.memory_bytes)),
        ("rss_peak_mb", peak(|sample| sample.resident_bytes)),
        ("disk_reads", disk_reads),
        ("disk_writes", disk_writes),
        ("disk_discards", count(|it| it.device.discards)),
        ("disk_read_ms", count(|it| it.device.read_ms) / disk_reads.max(1.0)),
        ("disk_write_ms", count(|it| it.device.write_ms) / disk_writes.max(1.0)),
        ("disk_read_mb", count(|it| it.disk_read_bytes) / MB),
        ("disk_write_mb", count(|it| it.disk_write_bytes) / MB),
        ("cpu_cores", cores(|it| it.cpu_s)),
        ("controller_cores", cores(|it| it.controller_cpu_s)),
        ("tool_cores", cores(|it| it.tool_cpu_s)),
        ("store_cores", cores(|it| it.store_cpu_s)),
        ("withheld_cores", cores(|it| it.withheld_s)),
        ("gen_log_lag_max_ms", log_late_us as f64 / 1000.0),
        ("read_layers_mean", effort.layers.mean()),
        ("read_layers_p99", effort.layers.p99()),
        ("read_records_mean", effort.records.mean()),
        ("read_records_p99", effort.records.p99()),
        ("backlog_jobs", last.waiting_compactions as f64),
        ("backlog_depth_mean", last.deltas.mean_depth),
        ("backlog_depth_max", last.deltas.max_depth as f64),
        ("backlog_mb", last.deltas.bytes as f64 / MB),
    ];
    figures.into_iter().map(|(key, value)| (key.into(), value)).chain(pools).collect()
}
