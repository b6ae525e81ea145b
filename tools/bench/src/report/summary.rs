//! Gathers the figures of every scope.

use rayon::prelude::*;

use super::figures::{Report, Scope};
use super::ingest::Ingest;
use super::outages::Outages;
use super::series::Series;
use super::{calm, reads, resources, throughput};
use crate::plan::Plan;
use crate::record::{Receipts, Sample, Sheet};
use crate::workload::Action;

/// The record of the phases, after the model has checked its answers.
#[derive(Debug, Default)]
pub struct Phases {
    /// When the first one started, by the clock of [`now`](crate::record::now).
    pub origin: f64,
    pub sheets: Vec<Sheet>,
    pub probes: Vec<Sheet>,
    /// One for each tenant.
    pub receipts: Vec<Receipts>,
    /// At the start, at each second and at the end of each phase. None if nothing could be measured.
    pub samples: Vec<Sample>,
}

/// Adds the figures of the phases to `report`.
pub fn summarise(plan: &Plan, phases: &Phases, report: &mut Report) -> Series {
    let Phases { origin, sheets, probes, receipts, samples } = phases;
    let ingest = Ingest::new(plan, receipts, *origin);
    let undurable: Vec<_> =
        plan.sample_times().into_par_iter().map(|at_s| (at_s, ingest.undurable(at_s))).collect();
    let outages = Outages::new(sheets);

    let figures_of = |scope: Scope| {
        let mut figures = reads::figures(plan, sheets, probes, &scope);
        figures.extend(outages.figures(plan, &scope.time, scope.group));
        figures.extend(ingest.figures(&scope, &undurable));
        if !samples.is_empty() {
            figures.extend(calm::figures(plan, sheets, samples, &scope));
        }
        let mut figures = Vec::from_iter(figures.into_iter().map(|(key, it)| (key.into(), it)));
        if let (None, Some(first)) =
            (scope.group, samples.iter().find(|sample| sample.at_s >= scope.time.start))
        {
            let within = samples.iter().filter(|sample| scope.has_sample(sample.at_s));
            figures.extend(resources::figures(first, &within.cloned().collect::<Vec<_>>()));
        }
        (scope.prefix, figures)
    };
    let scopes: Vec<_> = Scope::all(plan).into_iter().par_bridge().map(figures_of).collect();
    scopes.into_iter().for_each(|(prefix, figures)| report.set_under(&prefix, figures));
    throughput::add_figures(plan, sheets, report);

    for (index, event) in plan.workload.events.iter().enumerate() {
        if event.action == Action::Burst && event.at_s < plan.end_s() {
            let served_s = reads::burst_served_s(plan, sheets, index);
            report.set(format!("event.{}.served_s", event.name), served_s);
        }
    }
    Series::new(plan, sheets, &ingest, &outages, samples, &undurable)
}
