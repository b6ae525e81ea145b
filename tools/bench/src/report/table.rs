//! The report as text for a person.

use super::figures::{INFINITY, Report, Scope};
use super::headline;
use crate::plan::Plan;

const READ_COLUMNS: [&str; 10] = [
    "reads_ok",
    "reads_refused",
    "reads_failed",
    "wrong",
    "p50_ms",
    "p99_ms",
    "p999_ms",
    "max_ms",
    "remote_frac",
    "remote_p99_ms",
];
const LOG_COLUMNS: [&str; 6] = [
    "ingest_mb",
    "log_records",
    "ingest_lag_p99_ms",
    "ingest_lag_max_ms",
    "undurable_peak_mb",
    "durable_lag_max_s",
];
const EFFORT_COLUMNS: [&str; 4] =
    ["read_layers_mean", "read_layers_p99", "read_records_mean", "read_records_p99"];
const BACKLOG_COLUMNS: [&str; 4] =
    ["backlog_jobs", "backlog_depth_mean", "backlog_depth_max", "backlog_mb"];
const WIRE_COLUMNS: [&str; 2] = ["read_requests", "answer_mb"];
const OUTAGE_COLUMNS: [&str; 2] = ["unanswered_max_s", "unanswered_tenants"];
const CALM_COLUMNS: [&str; 3] = ["calm_p99_ms", "calm_frac", "calm_enough"];
const MACHINE_COLUMNS: [&str; 5] =
    ["cpu_cores", "withheld_cores", "mem_peak_mb", "rss_peak_mb", "disk_peak_mb"];
const DISK_COLUMNS: [&str; 7] = [
    "disk_reads",
    "disk_read_ms",
    "disk_read_mb",
    "disk_writes",
    "disk_write_ms",
    "disk_write_mb",
    "disk_discards",
];
const TOOL_COLUMNS: [&str; 5] =
    ["tool_cores", "store_cores", "gen_lag_p99_ms", "gen_late_s", "gen_log_lag_max_ms"];
const STORE_COLUMNS: [&str; 7] = [
    "store_gets",
    "store_puts",
    "store_get_mb",
    "store_put_mb",
    "store_mb",
    "store_objects",
    "store_usd_month",
];
const OTHER_PREFIXES: [&str; 6] =
    ["event.", "setup.", "audit.", "run.dangling", "run.false_durable", "run.connections"];

pub fn render(plan: &Plan, report: &Report) -> String {
    let figure = |key: &str| report.figures.get(key).copied();
    let mut scopes = Scope::all(plan);
    let (one_phase, one_group) = (plan.phases.len() == 1, plan.workload.groups.len() == 1);
    scopes.retain(|scope| !(one_group && scope.group.is_some()));
    scopes.retain(|scope| !(one_phase && scope.prefix.starts_with("phase.")));

    let mut tables = Vec::new();
    for columns in [
        &READ_COLUMNS[..],
        &CALM_COLUMNS,
        &WIRE_COLUMNS,
        &OUTAGE_COLUMNS,
        &EFFORT_COLUMNS,
        &LOG_COLUMNS,
        &BACKLOG_COLUMNS,
        &MACHINE_COLUMNS,
        &DISK_COLUMNS,
        &TOOL_COLUMNS,
        &STORE_COLUMNS,
    ] {
        let mut columns = columns.to_vec();
        columns.retain(|key| figure(&format!("run.{key}")).is_some());
        let mut rows = vec![[""].iter().chain(&columns).map(|name| name.to_string()).collect()];
        for Scope { prefix, .. } in &scopes {
            let cells = || columns.iter().flat_map(|key| figure(&format!("{prefix}{key}")));
            if cells().any(|cell| cell != 0.0) {
                let name = prefix.trim_end_matches('.').to_owned();
                rows.push([name].into_iter().chain(cells().map(number)).collect());
            }
        }
        tables.extend((rows.len() > 1).then(|| align(&rows)));
    }
    let others = report.figures.iter();
    let others = others.filter(|(key, _)| OTHER_PREFIXES.iter().any(|p| key.starts_with(p)));
    tables.push(align(&others.map(|(k, &v)| vec![k.clone(), number(v)]).collect::<Vec<_>>()));

    let most = plan.workload.max.iter().map(|bound| ("at most", bound));
    let least = plan.workload.min.iter().map(|bound| ("at least", bound));
    let thresholds = most.chain(least).map(|(sense, (key, bound))| {
        let verdict = if report.failures.contains(key) { "FAILED" } else { "ok" };
        let value = figure(key).map_or("missing".into(), number);
        vec![key.clone(), value, format!("{sense} {bound}"), verdict.into()]
    });
    let thresholds: Vec<_> = thresholds.collect();
    tables.extend((!thresholds.is_empty()).then(|| align(&thresholds)));

    tables.push(headline::render(plan, report));
    tables.join("\n")
}

/// A figure to three or four digits, or whole if it is large.
pub fn number(value: f64) -> String {
    match value {
        INFINITY => "inf".into(),
        _ if value.fract() == 0.0 || value >= 1000.0 => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        _ => format!("{value:.3}"),
    }
}

/// The first column to the left, and the others to the right.
pub fn align(rows: &[Vec<String>]) -> String {
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let line = |row: &Vec<String>| {
        let cells = row.iter().enumerate().map(|(column, cell)| match column {
            0 => format!("{cell:<0$}", width(column)),
            _ => format!("{cell:>0$}", width(column) + 2),
        });
        cells.collect::<String>() + "\n"
    };
    rows.iter().map(line).collect()
}
