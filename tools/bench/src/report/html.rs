//! The report as one page that needs no script and nothing from elsewhere.

use super::figures::INFINITY;
use super::series::Series;
use crate::plan::Plan;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 230.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 24.0;
const TOP: f64 = 30.0;
const BOTTOM: f64 = HEIGHT - 24.0;
const COLOURS: [&str; 6] = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"];
const STYLE: &str =
    "body{font:15px system-ui,sans-serif;color:#222;max-width:960px;margin:2em auto;padding:0 1em}
h2{font-size:16px;margin:1.6em 0 0}
h2 span{font-weight:400;font-size:13px;margin-left:.7em;white-space:nowrap}
pre{font-size:12px;overflow-x:auto}text{font-size:11px;fill:#555}.event{fill:#b00020}
.line{fill:none;stroke-width:1.4;stroke-linejoin:round;stroke-linecap:round}";

pub fn render(plan: &Plan, series: &Series, table: &str) -> String {
    let groups = plan.workload.groups.iter().map(|group| format!("group.{}.p99_ms", group.name));
    let groups: Vec<_> = groups.collect();
    let groups: Vec<_> = groups.iter().map(String::as_str).collect();
    let waits = ["p50_ms", "p99_ms", "p999_ms", "max_ms", "gen_lag_p99_ms"];
    let backlog = ["backlog_jobs", "backlog_depth_mean", "backlog_depth_max"];
    let cores = ["cpu_cores", "tool_cores", "store_cores", "withheld_cores"];
    let pools = Vec::from_iter(series.keys().filter(|key| key.starts_with("pool.")));
    let charts: [(_, _, &[&str]); 16] = [
        ("Wait of a read, ms", Axis::logarithmic as fn(&[f64]) -> Axis, &waits),
        ("Wait by group, ms", Axis::logarithmic, &groups),
        ("Reads a second", Axis::linear, &["reads_ok", "answers", "reads_failed", "retries"]),
        ("Log and store, MB/s", Axis::linear, &["ingest_mb", "store_put_mb", "store_get_mb"]),
        ("Disk, MB/s", Axis::linear, &["disk_read_mb", "disk_write_mb"]),
        ("Disk, requests a second", Axis::linear, &["disk_reads", "disk_writes", "disk_discards"]),
        ("Disk, mean latency, ms", Axis::logarithmic, &["disk_read_ms", "disk_write_ms"]),
        ("Held by servers, MB", Axis::linear, &["mem_peak_mb", "disk_peak_mb", "undurable_mb"]),
        ("Held by the store, MB", Axis::linear, &["store_mb"]),
        ("Objects in the store", Axis::linear, &["store_objects"]),
        ("Layers a read", Axis::linear, &["read_layers_mean", "read_layers_p99"]),
        ("Records a read", Axis::linear, &["read_records_mean", "read_records_p99"]),
        ("Backlog of compaction", Axis::linear, &backlog),
        ("Deltas above images, MB", Axis::linear, &["backlog_mb"]),
        ("Cores in use", Axis::linear, &cores),
        ("Cores of the servers' pools", Axis::linear, &pools),
    ];
    let charts = charts.map(|(title, axis, keys)| chart(plan, series, title, axis, keys)).concat();
    let table = table.replace('&', "&amp;").replace('<', "&lt;");
    let verdict = table.lines().last().unwrap_or_default();
    format!(
        "<!doctype html><html lang=en><meta charset=utf-8><title>Tidewell benchmark</title>\
         <style>{STYLE}</style><h1>Tidewell benchmark</h1><p>{verdict}</p>\n{charts}\
         <h2>Figures</h2><pre>{table}</pre></html>\n"
    )
}

/// The values at which a vertical axis has lines, evenly spaced from bottom to top.
struct Axis {
    ticks: Vec<f64>,
    scale: fn(f64) -> f64,
}

impl Axis {
    fn linear(values: &[f64]) -> Axis {
        let most = values.iter().copied().fold(0.01, f64::max);
        let step = round_step(most / 5.0);
        let ticks = (0..=(most / step).ceil() as u32).map(|tick| f64::from(tick) * step);
        Axis { ticks: ticks.collect(), scale: |value| value }
    }

    fn logarithmic(values: &[f64]) -> Axis {
        let highest = values.iter().copied().fold(1.0, f64::max).log10().ceil() as i32;
        Axis { ticks: (-2..=highest).map(|power| 10f64.powi(power)).collect(), scale: f64::log10 }
    }

    /// Where a value is drawn. An infinite one is at the top.
    fn y(&self, value: f64) -> f64 {
        let [low, high] = [self.ticks[0], self.ticks[self.ticks.len() - 1]].map(self.scale);
        BOTTOM - (BOTTOM - TOP) * (((self.scale)(value) - low) / (high - low)).clamp(0.0, 1.0)
    }
}

/// The least of 1, 2 and 5 times a power of ten that reaches `at_least`.
fn round_step(at_least: f64) -> f64 {
    let power = 10f64.powf(at_least.log10().floor());
    [1.0, 2.0, 5.0].into_iter().find(|times| times * power >= at_least).unwrap_or(10.0) * power
}

fn chart(
    plan: &Plan,
    series: &Series,
    title: &str,
    axis: fn(&[f64]) -> Axis,
    keys: &[&str],
) -> String {
    let keys: Vec<_> = keys.iter().filter(|key| !series.column(key).is_empty()).collect();
    if keys.is_empty() {
        return String::new();
    }
    let values = keys.iter().flat_map(|key| series.column(key)).copied();
    let axis = axis(&values.filter(|&value| value < INFINITY).collect::<Vec<_>>());
    let (mut legend, mut drawing) = (String::new(), backdrop(plan, &axis));
    for (key, colour) in keys.iter().zip(COLOURS.iter().cycle()) {
        let times = series.column("end_s").iter().map(|&at_s| x(plan, at_s));
        let line = line(&axis, times.zip(series.column(key).iter().copied()));
        if !line.is_empty() {
            drawing += &format!("<path class='line' stroke='{colour}' d='{line}'/>");
            legend += &format!(" <span style='color:{colour}'>&#9632; {key}</span>");
        }
    }
    format!("<h2>{title}{legend}</h2><svg viewBox='0 0 {WIDTH} {HEIGHT}'>{drawing}</svg>\n")
}

/// A path through `points`. A second without reads has a wait of 0, which leaves a gap.
fn line(axis: &Axis, points: impl Iterator<Item = (f64, f64)>) -> String {
    let (mut path, mut is_drawing) = (String::new(), false);
    for (x, value) in points {
        let has_place = (axis.scale)(value) > f64::NEG_INFINITY;
        if has_place {
            let place = format!("{x:.1} {:.1}", axis.y(value));
            path += &if is_drawing { format!("L{place}") } else { format!("M{place}h0") };
        }
        is_drawing = has_place;
    }
    path
}

/// A tick's value, with no needless zeros.
fn label(tick: f64) -> f64 {
    (tick * 1e6).round() / 1e6
}

fn x(plan: &Plan, at_s: f64) -> f64 {
    LEFT + (RIGHT - LEFT) * (at_s / plan.end_s()).min(1.0)
}

/// The axes, the phases and the events.
fn backdrop(plan: &Plan, axis: &Axis) -> String {
    let mut drawing = String::new();
    for &tick in &axis.ticks {
        let (y, label) = (axis.y(tick), label(tick));
        drawing += &format!(
            "<path d='M{LEFT} {y:.1}H{RIGHT}' stroke='#e4e4e4'/>\
             <text x='{LEFT}' y='{y:.1}' dx='-6' dy='4' text-anchor='end'>{label}</text>"
        );
    }
    let step = round_step(plan.end_s() / 12.0);
    for at_s in (0..=(plan.end_s() / step) as u32).map(|tick| f64::from(tick) * step) {
        let (x, label) = (x(plan, at_s), label(at_s));
        drawing +=
            &format!("<text x='{x:.1}' y='{BOTTOM}' dy='16' text-anchor='middle'>{label} s</text>");
    }
    for (phase, time) in plan.workload.phases.iter().zip(&plan.phases) {
        let (x, name) = (x(plan, time.start), &phase.name);
        drawing += &format!(
            "<path d='M{x:.1} 4V{BOTTOM}' stroke='#999'/><text x='{x:.1}' dx='4' y='13'>{name}</text>"
        );
    }
    for event in plan.workload.events.iter().filter(|event| event.at_s < plan.end_s()) {
        let (left, name) = (x(plan, event.at_s), &event.name);
        let (width, height) = (x(plan, event.at_s + event.for_s) - left, BOTTOM - TOP);
        drawing += &format!(
            "<rect class='event' opacity='.07' x='{left:.1}' y='{TOP}' width='{width:.1}' \
             height='{height}'/><path d='M{left:.1} 17V{BOTTOM}' stroke='#b00020' \
             stroke-dasharray='3'/><text class='event' x='{left:.1}' dx='4' y='26'>{name}</text>"
        );
    }
    drawing
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_without_reads_is_a_gap_and_a_failed_read_is_at_the_top() {
        let points = [(1.0, 0.01), (2.0, 1.0), (3.0, 0.0), (4.0, INFINITY)];
        let path = line(&Axis::logarithmic(&[1.0]), points.into_iter());
        assert_eq!(path, "M1.0 206.0h0L2.0 30.0M4.0 30.0h0");
    }
}
