//! The report itself: figures by key, and which of them fail.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;

use serde_json::{Map, Value};

use crate::plan::Plan;
use crate::workload::Workload;

/// How the report writes infinity.
pub const INFINITY: f64 = 1e9;

/// Figures that fail a run unless they are zero, whatever its thresholds.
const GATES: [&str; 8] = [
    "run.wrong",
    "run.dangling",
    "run.false_durable",
    "audit.failed",
    "setup.wrong",
    "run.crashes",
    "run.writers_failed",
    "run.store_outgrown",
];
/// The gates that may be missing on a cluster that the run did not start, and on no other.
const GATES_OF_AN_OWN_CLUSTER: [&str; 4] =
    ["run.dangling", "run.false_durable", "run.crashes", "run.store_outgrown"];

/// The outcome of a run.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// Every figure, by its key.
    pub figures: BTreeMap<String, f64>,
    /// The keys that failed.
    pub failures: Vec<String>,
}

impl Report {
    /// Whether nothing failed.
    pub fn passed(&self) -> bool {
        self.failures.is_empty()
    }

    /// The failures that no workload allows, such as a wrong answer.
    pub fn broken_gates(&self) -> Vec<&str> {
        self.failures.iter().map(String::as_str).filter(|key| GATES.contains(key)).collect()
    }

    /// The one flat object that `--json` writes.
    pub fn to_json(&self) -> Value {
        let number = |value: f64| match value.fract() {
            0.0 => Value::from(value as i64),
            _ => Value::from(value),
        };
        let mut object: Map<_, _> =
            self.figures.iter().map(|(key, &value)| (key.clone(), number(value))).collect();
        object.insert("passed".into(), self.passed().into());
        object.insert("failures".into(), self.failures.clone().into());
        object.into()
    }

    pub(crate) fn set(&mut self, key: impl Into<String>, value: f64) {
        self.figures.insert(key.into(), if value.is_finite() { value } else { INFINITY });
    }

    pub(crate) fn add(&mut self, key: &str, more: f64) {
        *self.figures.entry(key.into()).or_default() += more;
    }

    pub(crate) fn set_under(
        &mut self,
        prefix: &str,
        figures: impl IntoIterator<Item = (impl Display, f64)>,
    ) {
        figures.into_iter().for_each(|(key, value)| self.set(format!("{prefix}{key}"), value));
    }

    /// Adds to the failures each gate that is not zero and each threshold that is not met.
    pub(crate) fn judge(&mut self, workload: &Workload, is_own_cluster: bool) {
        let mut gates = GATES.map(|key| (key, f64::NEG_INFINITY..=0.0)).to_vec();
        gates.retain(|&(key, _)| {
            is_own_cluster
                || self.figures.contains_key(key)
                || !GATES_OF_AN_OWN_CLUSTER.contains(&key)
        });
        let most = workload.max.iter().map(|(key, &max)| (&**key, f64::NEG_INFINITY..=max));
        let least = workload.min.iter().map(|(key, &min)| (&**key, min..=f64::INFINITY));
        for (key, allowed) in gates.into_iter().chain(most).chain(least) {
            let met = self.figures.get(key).is_some_and(|value| allowed.contains(value));
            // Too few calm seconds prove nothing.
            let scope = key.strip_suffix("calm_p99_ms");
            let is_enough = |scope| self.figures.get(&format!("{scope}calm_enough")) == Some(&1.0);
            let met = met && scope.is_none_or(is_enough);
            if !met && !self.failures.iter().any(|failed| failed == key) {
                self.failures.push(key.into());
            }
        }
    }
}

/// A part of the run that has figures of its own.
#[derive(Clone, Debug)]
pub struct Scope {
    /// What its keys start with.
    pub prefix: String,
    pub phases: Range<usize>,
    pub time: Range<f64>,
    /// `None` for all of them.
    pub group: Option<usize>,
}

impl Scope {
    /// The run, each group, each phase and each group in each phase.
    pub fn all(plan: &Plan) -> Vec<Scope> {
        let workload = &plan.workload;
        let each_phase = workload.phases.iter().enumerate();
        let each_phase =
            each_phase.map(|(at, phase)| (format!("phase.{}.", phase.name), at..at + 1));
        let mut scopes = Vec::new();
        for (when, phases) in [(String::new(), 0..plan.phases.len())].into_iter().chain(each_phase)
        {
            let time = plan.phases[phases.start].start..plan.phases[phases.end - 1].end;
            let prefix = if when.is_empty() { "run.".into() } else { when.clone() };
            let whole = Scope { prefix, phases, time, group: None };
            scopes.push(whole.clone());
            scopes.extend(workload.groups.iter().enumerate().map(|(index, group)| Scope {
                prefix: format!("{when}group.{}.", group.name),
                group: Some(index),
                ..whole.clone()
            }));
        }
        scopes
    }

    pub fn has_group(&self, group: usize) -> bool {
        self.group.is_none_or(|own| own == group)
    }

    /// Whether a sample counts towards its peaks: one between two phases ends the earlier.
    pub fn has_sample(&self, at_s: f64) -> bool {
        (self.time.start < at_s || self.phases.start == 0) && at_s <= self.time.end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_are_inclusive_and_a_missing_key_fails() {
        let text = "cluster = { disk_mb = 1, memory_mb = 1 }
            group = [{ name = 'a' }]
            phase = [{ name = 'p', seconds = 1 }]
            max = { equal = 5, above = 4.9, absent = 1, endless = 999999999, 'run.wrong' = 9 }
            min = { equal = 5, below = 5.1 }";
        let mut report = Report::default();
        report.set_under("", GATES.map(|key| (key, 0.0)));
        report.set_under("", [("equal", 5.0), ("above", 5.0), ("below", 5.0), ("run.wrong", 1.0)]);
        report.set("endless", f64::INFINITY);
        report.judge(&Workload::parse(text).unwrap(), true);
        assert_eq!(report.failures, ["run.wrong", "above", "absent", "endless", "below"]);
        assert_eq!(report.to_json()["endless"], 1_000_000_000);
        assert_eq!(report.to_json()["passed"], false);
    }
}
