//! Answered against offered load, which shows whether a server saturates or collapses.

use super::figures::Report;
use crate::plan::Plan;
use crate::record::{Outcome, Sheet, micros};

/// The reads a second of one phase.
#[derive(Clone, Copy, Debug, Default)]
struct Rates {
    offered: f64,
    answered: f64,
}

/// Adds each phase's rates, and the two figures that judge the curve which they make.
pub fn add_figures(plan: &Plan, sheets: &[Sheet], report: &mut Report) {
    let phases = rates(plan, sheets);
    for (phase, Rates { offered, answered }) in plan.workload.phases.iter().zip(&phases) {
        let figures = [("offered_reads_s", *offered), ("answered_reads_s", *answered)];
        report.set_under(&format!("phase.{}.", phase.name), figures);
    }
    let most = |of: fn(&Rates) -> f64| phases.iter().map(of).fold(0.0, f64::max);
    let offered = most(|rates| rates.offered);
    let factor = if offered > 0.0 { offered / most(|rates| rates.answered) } else { 0.0 };
    report.set("run.overload_factor", factor);
    report.set("run.throughput_drop", worst_drop(&phases));
}

/// An answer counts in the phase in which it arrived. Counted by when it was due, a phase in which
/// a queue builds up would be credited with work that the next phase did.
fn rates(plan: &Plan, sheets: &[Sheet]) -> Vec<Rates> {
    let timeout_us = micros(plan.workload.cluster.timeout_ms / 1000.0);
    let phase_at = |at_s: f64| plan.phases.partition_point(|phase| phase.end <= at_s);
    // The last element takes what arrives after the phases.
    let mut counts = vec![Rates::default(); plan.phases.len() + 1];
    for sheet in sheets {
        for query in &sheet.queries {
            let (reads, mut end_s) = (sheet.reads_of(query), query.at_s);
            counts[phase_at(query.at_s)].offered += reads.len() as f64;
            for step in reads.chunks(plan.workload.groups[query.group as usize].batch as usize) {
                end_s += f64::from(step[0].wait_us) / 1e6;
                let answers = step.iter().filter(|read| read.outcome == Outcome::Answered);
                let in_time = answers.filter(|read| read.wait_us <= timeout_us).count();
                counts[phase_at(end_s)].answered += in_time as f64;
            }
        }
    }
    let per_second = counts.iter().zip(&plan.workload.phases).map(|(count, phase)| Rates {
        offered: count.offered / phase.seconds,
        answered: count.answered / phase.seconds,
    });
    per_second.collect()
}

/// The largest fraction by which a phase answered less than one that was offered no more.
fn worst_drop(phases: &[Rates]) -> f64 {
    let drops = phases.iter().flat_map(|heavier| {
        let lighter = phases.iter().filter(|it| it.offered <= heavier.offered && it.answered > 0.0);
        // A phase that drains a backlog answers more than it is offered. No other phase can be
        // expected to answer more than its own offer.
        lighter.map(|lighter| 1.0 - heavier.answered / lighter.answered.min(heavier.offered))
    });
    drops.fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drop_of(curve: &[(f64, f64)]) -> f64 {
        let phases = curve.iter().map(|&(offered, answered)| Rates { offered, answered });
        worst_drop(&phases.collect::<Vec<_>>())
    }

    #[test]
    fn a_plateau_or_a_lighter_phase_is_no_drop_and_a_slow_slide_adds_up() {
        assert_eq!(drop_of(&[(0.0, 0.0), (50.0, 50.0), (200.0, 80.0), (400.0, 80.0)]), 0.0);
        assert_eq!(drop_of(&[(400.0, 80.0), (10.0, 10.0)]), 0.0);
        assert_eq!(drop_of(&[(80.0, 80.0), (200.0, 70.0), (400.0, 60.0)]), 0.25);
        assert_eq!(drop_of(&[(80.0, 80.0), (400.0, 0.0)]), 1.0);
    }

    #[test]
    fn draining_a_backlog_makes_no_drop_of_a_phase_that_answers_all_its_reads() {
        assert_eq!(drop_of(&[(50.0, 70.0), (51.0, 51.0)]), 0.0);
        assert_eq!(drop_of(&[(50.0, 70.0), (60.0, 45.0)]), 0.25);
        assert_eq!(drop_of(&[(50.0, 80.0), (400.0, 60.0)]), 0.25);
    }
}
