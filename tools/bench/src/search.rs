//! Chooses the scales to try, in search of the highest at which a server holds a workload.

use crate::report::Report;
use crate::report::table::number;

/// The scale changes by this factor until one has held and one has not.
const STEP: f64 = 1.5;
/// The gap between those two is then halved until they are this close.
const PRECISION: f64 = 1.06;
/// With those steps, this many runs cover a factor of 38 each way.
const MOST_RUNS: usize = 12;
/// A server that is further behind than this at the p99, in reads or in WAL, is not keeping up.
const BEHIND_MS: f64 = 1000.0;

/// What a run must do to hold.
#[derive(Clone, Debug)]
pub enum Criterion {
    /// Fail no read, and keep up with the reads and the WAL.
    KeepUp,
    /// Also meet these bounds. Those of `[min]` do not belong here, since they count unscaled load.
    Bounds(Vec<String>),
}

/// The runs so far.
#[derive(Debug)]
pub struct Search {
    criterion: Criterion,
    first: f64,
    /// The highest scale that has held, and the lowest that has not.
    held: Option<f64>,
    missed: Option<f64>,
    lines: Vec<String>,
}

impl Search {
    /// A search that begins at the scale `first`.
    pub fn new(first: f64, criterion: Criterion) -> Search {
        Search { criterion, first, held: None, missed: None, lines: Vec::new() }
    }

    /// The scale of the next run. `None` once the search has ended.
    pub fn next_scale(&self) -> Option<f64> {
        let scale = match (self.held, self.missed) {
            _ if self.lines.len() == MOST_RUNS => return None,
            (None, None) => return Some(self.first),
            (Some(held), None) => held * STEP,
            (None, Some(missed)) => missed / STEP,
            (Some(held), Some(missed)) if missed <= held * PRECISION => return None,
            (Some(held), Some(missed)) => (held * missed).sqrt(),
        };
        // Three digits, so that it can be typed again.
        format!("{scale:.2e}").parse().ok()
    }

    /// Learns from the run at `scale`, and says whether it held.
    pub fn record(&mut self, scale: f64, report: &Report) -> bool {
        let figure = |key: &str| report.figures.get(&format!("run.{key}")).copied();
        let is_within = |key, most| figure(key).is_some_and(|value| value <= most);
        let has_held = report.broken_gates().is_empty()
            && is_within("reads_failed", 0.0)
            && is_within("p99_ms", BEHIND_MS)
            && is_within("ingest_lag_p99_ms", BEHIND_MS)
            && match &self.criterion {
                Criterion::KeepUp => true,
                Criterion::Bounds(keys) => !keys.iter().any(|key| report.failures.contains(key)),
            };
        *if has_held { &mut self.held } else { &mut self.missed } = Some(scale);

        let shown = [
            ("reads_failed", "failed"),
            ("p99_ms", "ms p99"),
            ("ingest_lag_p99_ms", "ms WAL lag"),
            ("cpu_cores", "cores"),
            ("withheld_cores", "withheld"),
            ("gen_late_s", "s tool late"),
        ];
        let shown = shown.map(|(key, words)| Some(format!("{} {words}", number(figure(key)?))));
        let verdict = if has_held { "held" } else { "missed" };
        let shown = Vec::from_iter(shown.into_iter().flatten()).join(", ");
        self.lines.push(format!("{scale} {verdict}: {shown}\n"));
        has_held
    }

    /// A line for each run, and the result.
    pub fn summary(&self) -> String {
        let result = match (self.held, self.missed) {
            (Some(held), Some(_)) => format!("The highest scale that held is {held}.\n"),
            (Some(held), None) => format!("Every scale held, up to {held}.\n"),
            (None, _) => "No scale held.\n".into(),
        };
        self.lines.concat() + &result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(figures: [f64; 3], failures: &[&str]) -> Report {
        let mut report = Report::default();
        let keys = ["reads_failed", "p99_ms", "ingest_lag_p99_ms"];
        report.set_under("run.", keys.into_iter().zip(figures));
        Report { failures: failures.iter().map(|&key| key.into()).collect(), ..report }
    }

    fn search_for(capacity: f64) -> Search {
        let mut search = Search::new(1.0, Criterion::KeepUp);
        while let Some(scale) = search.next_scale() {
            search.record(scale, &report([(scale > capacity).into(), 1.0, 1.0], &[]));
        }
        search
    }

    #[test]
    fn the_capacity_is_found_from_above_and_below_in_a_few_runs() {
        for capacity in [0.31, 0.7, 1.0, 1.2, 2.9] {
            let Search { held, lines, .. } = search_for(capacity);
            assert!((capacity / PRECISION..=capacity).contains(&held.unwrap()), "{lines:?}");
            assert!(lines.len() <= 8, "{lines:?}");
        }
        assert!(search_for(0.0).summary().ends_with("No scale held.\n"));
        assert!(search_for(1e9).summary().contains("Every scale held, up to 8"));
    }

    #[test]
    fn a_run_that_fell_behind_or_was_wrong_has_not_held_and_bounds_count_only_if_asked_for() {
        let holds = |criterion, report: Report| Search::new(1.0, criterion).record(1.0, &report);
        for figures in [[1.0, 1.0, 1.0], [0.0, 1001.0, 1.0], [0.0, 1.0, 1001.0]] {
            assert!(!holds(Criterion::KeepUp, report(figures, &[])));
        }
        let (good, bounds) = ([0.0, 1.0, 1.0], Criterion::Bounds(vec!["run.p50_ms".into()]));
        assert!(!holds(Criterion::KeepUp, report(good, &["run.wrong"])));
        assert!(holds(Criterion::KeepUp, report(good, &["run.p50_ms"])));
        assert!(!holds(bounds.clone(), report(good, &["run.p50_ms"])));
        assert!(holds(bounds, report(good, &["run.ingest_mb"])));
    }
}
