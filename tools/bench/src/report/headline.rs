//! The main figures in a few lines. They end the output, of which a remote run may show little.

use super::figures::Report;
use super::table::number;
use crate::plan::Plan;

/// So that the lines stay under 1,500 characters, whatever the workload and the server.
const MOST_POOLS: usize = 8;
const MOST_FAILURES: usize = 5;
const LONGEST_NAME: usize = 48;

pub fn render(plan: &Plan, report: &Report) -> String {
    let figures = Figures { report, prefix: "run.".into() };
    let mut lines = vec![
        figures.line("Reads", "reads_due due, reads_failed failed, wrong wrong"),
        figures.latency("Latency"),
        figures.line("Host", "withheld_cores cores withheld"),
        figures.line("Server", "cpu_cores cores, mem_peak_mb MB of memory") + &figures.pools(),
        figures.line("Tool", "tool_cores cores, store_cores more for the emulator"),
        figures.line(
            "Tool's lateness",
            "gen_lag_p99_ms ms at the p99 of reads, gen_log_lag_max_ms ms at most for WAL",
        ),
        figures.line(
            "Disk",
            "disk_reads reads, disk_read_ms ms each, disk_write_mb MB written, \
             disk_write_ms ms a write",
        ),
        figures.line("WAL", "ingest_mb MB, ingest_lag_p99_ms ms p99 lag, store_put_mb MB uploaded"),
        Figures { report, prefix: "audit.".into() }.line("Audit", "reads reads, failed failed"),
    ];
    let of_phase = |name| Figures { report, prefix: format!("phase.{name}.") };
    let phases = plan.workload.phases.iter().map(|phase| (&phase.name, of_phase(&phase.name)));
    let offered = |phase: &Figures| phase.get("offered_reads_s").unwrap_or(0.0);
    let busiest = phases.max_by(|(_, a), (_, b)| offered(a).total_cmp(&offered(b)));
    if let Some((name, phase)) = busiest.filter(|_| plan.phases.len() > 1) {
        let title = format!("Busiest phase, {name:.LONGEST_NAME$}");
        lines.push(phase.line(&title, "reads_failed failed, cpu_cores cores"));
        lines.push(phase.latency("Its latency"));
    }
    if let Some(late_s) = figures.get("gen_late_s").filter(|&late_s| late_s > 0.0) {
        let late_s = number(late_s);
        lines.push(format!("THE TOOL WAS LATE in {late_s} s, which the latencies include."));
    }
    lines.extend(calm_verdict(plan, report));
    lines.push(verdict(report));
    lines.retain(|line| !line.is_empty());
    lines.join("\n") + "\n"
}

/// The figures of one scope.
struct Figures<'a> {
    report: &'a Report,
    prefix: String,
}

impl Figures<'_> {
    fn get(&self, key: &str) -> Option<f64> {
        self.report.figures.get(&format!("{}{key}", self.prefix)).copied()
    }

    /// Each of the `parts` begins with a key, and is left out if that was not measured.
    fn line(&self, title: &str, parts: &str) -> String {
        let part = |part: &str| {
            let (key, words) = part.split_once(' ')?;
            Some(format!("{} {words}", number(self.get(key)?)))
        };
        let parts = Vec::from_iter(parts.split(", ").filter_map(part));
        if parts.is_empty() { String::new() } else { format!("{title}: {}", parts.join(", ")) }
    }

    fn latency(&self, title: &str) -> String {
        let calm = match self.get("calm_frac").zip(self.get("calm_p99_ms")) {
            None => String::new(),
            Some((0.0, _)) => "; no second was calm".into(),
            Some((share, p99)) => {
                let remark = if self.get("calm_enough") == Some(1.0) { "" } else { " (too few)" };
                format!("; {} ms p99 in the calm {:.0}%{remark}", number(p99), 100.0 * share)
            }
        };
        self.line(title, "p50_ms ms p50, p99_ms ms p99") + &calm
    }

    fn pools(&self) -> String {
        let prefix = format!("{}pool.", self.prefix);
        let pools = self.report.figures.iter().filter_map(|(key, &cores)| {
            Some((key.strip_prefix(&prefix)?.strip_suffix(".cores")?, cores))
        });
        let mut pools = Vec::from_iter(pools.filter(|&(_, cores)| cores >= 0.005));
        pools.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        let pools = pools.iter().take(MOST_POOLS).map(|(name, cores)| format!("{name} {cores:.2}"));
        let pools = Vec::from_iter(pools).join(", ");
        if pools.is_empty() { pools } else { format!("\nIts cores by pool: {pools}") }
    }
}

/// What the workload's bounds on `p99_ms` would say of the calm seconds. It decides nothing.
fn calm_verdict(plan: &Plan, report: &Report) -> Option<String> {
    let verdicts = plan.workload.max.iter().filter_map(|(key, &bound)| {
        let scope = Figures { report, prefix: format!("{}.", key.strip_suffix(".p99_ms")?) };
        let (is_enough, p99) = (scope.get("calm_enough")? == 1.0, scope.get("calm_p99_ms")?);
        Some(is_enough.then_some(p99 <= bound))
    });
    let verdicts = Vec::from_iter(verdicts);
    let count = |verdict| verdicts.iter().filter(|&&each| each == verdict).count();
    let [met, missed, open] = [Some(true), Some(false), None].map(count);
    (!verdicts.is_empty()).then(|| {
        format!("Bounds on p99_ms in calm seconds: {met} met, {missed} missed, {open} undecided")
    })
}

fn verdict(report: &Report) -> String {
    let scale = report.figures.get("run.scale").filter(|&&scale| scale != 1.0);
    let scale = scale.map_or(String::new(), |scale| format!(" at {scale} times its rates"));
    match report.passed() {
        true => format!("The workload passed{scale}."),
        false => format!("The workload FAILED{scale}: {}.", failures(report)),
    }
}

fn failures(report: &Report) -> String {
    let named = report.failures.iter().take(MOST_FAILURES);
    let named = Vec::from_iter(named.map(|key| format!("{key:.LONGEST_NAME$}"))).join(", ");
    match report.failures.len().saturating_sub(MOST_FAILURES) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}
