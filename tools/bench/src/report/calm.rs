//! The seconds in which the host of a virtual machine left the run alone.
//!
//! A core that is withheld for a millisecond makes every read on it that late, whatever the server
//! does. The figures of the calm seconds stand beside those of all seconds, and replace none.

use std::ops::Range;

use super::figures::Scope;
use super::reads::{Tally, Waits};
use crate::plan::Plan;
use crate::record::{Sample, Sheet};

/// A second is calm if fewer cores than this were withheld in it.
const CALM_CORES: f64 = 0.2;
/// A verdict needs this many calm seconds, or half of its scope if that is less.
const ENOUGH_S: f64 = 30.0;

pub fn figures(
    plan: &Plan,
    sheets: &[Sheet],
    samples: &[Sample],
    scope: &Scope,
) -> [(&'static str, f64); 3] {
    let (mut calm_s, mut waits) = (0.0, Waits::default());
    for time in samples.array_windows().filter_map(calm_time) {
        if scope.time.contains(&time.start) {
            calm_s += time.end - time.start;
            waits.extend(Tally::of(plan, sheets, &time, scope.group).waits);
        }
    }
    let all_s = scope.time.end - scope.time.start;
    [
        ("calm_p99_ms", waits.ms(990)),
        ("calm_frac", calm_s / all_s),
        ("calm_enough", (calm_s >= ENOUGH_S.min(all_s / 2.0)).into()),
    ]
}

fn calm_time([from, to]: &[Sample; 2]) -> Option<Range<f64>> {
    let withheld_s = to.machine.withheld_s - from.machine.withheld_s;
    // The kernel counts in hundredths of a second, and exactly 20 of those must not round down.
    (withheld_s + 1e-6 < CALM_CORES * (to.at_s - from.at_s)).then_some(from.at_s..to.at_s)
}
