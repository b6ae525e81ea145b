//! The queries of a run in the order in which they are due, with the pages that each reads.

use fastrand::Rng;
use tidewell_types::Lsn;

use super::random::{Seed, Zipf};
use super::schedule::Plan;
use super::window::part_of;
use crate::workload::{Action, Position, ReadKeys};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Arrival {
    pub at_s: f64,
    pub group: usize,
    pub tenant: usize,
    /// The burst that it belongs to, as an index of the workload's events.
    pub burst: Option<usize>,
    /// Counts the run's queries.
    pub number: u64,
    /// How many pages its group's earlier queries read from this tenant.
    cursor: u64,
}

/// Draws arrivals and their pages.
#[derive(Debug)]
pub struct Arrivals<'a> {
    plan: &'a Plan,
    /// For each group, how many of a tenant's pages it reads, and their ranks.
    spans: Vec<(u32, Zipf)>,
    pages_seed: Seed,
}

impl<'a> Arrivals<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let spans = plan.workload.groups.iter().zip(&plan.members).map(|(group, members)| {
            let span = part_of(plan.tenants[members.start].log.pages(), group.read_span);
            (span, Zipf::new(span, group.read_skew))
        });
        Arrivals { plan, spans: spans.collect(), pages_seed: plan.seed.named("pages") }
    }

    /// Shows `visit` every arrival, earliest first.
    pub fn for_each(&self, mut visit: impl FnMut(Arrival)) {
        let (plan, workload) = (self.plan, &self.plan.workload);
        let mut cursors: Vec<_> = plan.members.iter().map(|each| vec![0; each.len()]).collect();
        let mut number = 0;
        let mut arrive = |at_s, group: usize, burst, rng: &mut Rng| {
            let member = plan.windows[group].draw(at_s, rng);
            let (tenant, cursor) = (plan.members[group].start + member, cursors[group][member]);
            cursors[group][member] += workload.groups[group].query_reads() as u64;
            visit(Arrival { at_s, group, tenant, burst, number, cursor });
            number += 1;
        };

        let mut bursts: Vec<_> = workload.events.iter().enumerate().collect();
        bursts.retain(|(_, event)| event.action == Action::Burst);
        bursts.sort_by(|(_, a), (_, b)| a.at_s.total_cmp(&b.at_s));
        let mut bursts = bursts.into_iter().peekable();

        let mut rng = plan.seed.named("arrivals").rng();
        for (phase, time) in workload.phases.iter().zip(&plan.phases) {
            // The groups' Poisson processes together are one, whose arrivals fall to them by rate.
            let mut total = 0.0;
            let running_totals: Vec<f64> = (workload.groups.iter())
                .map(|group| {
                    total +=
                        phase.reads.get(&group.name).unwrap_or(&0.0) / group.query_reads() as f64;
                    total
                })
                .collect();
            let mut at_s = time.start;
            loop {
                at_s = (at_s - (1.0 - rng.f64()).ln() / total).min(time.end);
                while let Some((index, burst)) = bursts.next_if(|(_, burst)| burst.at_s < at_s) {
                    let group = plan.group(&burst.group);
                    (0..burst.count).for_each(|_| arrive(burst.at_s, group, Some(index), &mut rng));
                }
                if at_s == time.end {
                    break;
                }
                let spot = rng.f64() * total;
                arrive(at_s, running_totals.partition_point(|&sum| sum <= spot), None, &mut rng);
            }
        }
    }

    /// The pages of all of a query's steps.
    pub fn pages(&self, arrival: Arrival) -> impl Iterator<Item = u32> {
        let group = &self.plan.workload.groups[arrival.group];
        let (span, ranks) = &self.spans[arrival.group];
        let log = &self.plan.tenants[arrival.tenant].log;
        let mut rng = self.pages_seed.at(arrival.number).rng();
        (arrival.cursor..).take(group.query_reads()).map(move |cursor| match group.read_keys {
            ReadKeys::Random => log.read_page(ranks.draw(&mut rng)),
            ReadKeys::Scan => log.page_at((cursor % u64::from(*span)) as u32),
            ReadKeys::Any => log.any_page(&mut rng),
            ReadKeys::Written => log.written_page(cursor, &mut rng),
        })
    }
}

/// The position of a group's query, given the horizon that its tenant has confirmed by then.
pub fn position(plan: &Plan, group: usize, tenant: usize, at_s: f64, horizon: Lsn) -> Lsn {
    let (group, log) = (&plan.workload.groups[group], &plan.tenants[tenant].log);
    let tip = || plan.tip(tenant, at_s - group.lag_ms / 1000.0);
    let mut rng = plan.seed.at(at_s.to_bits()).rng();
    match group.lsn {
        Position::Tip => tip(),
        Position::History => {
            let tip = tip();
            Lsn(rng.u64(horizon.max(log.history_start()).min(tip).0..=tip.0))
        }
        Position::Pinned => Lsn(log.images_end().0.midpoint(log.setup_end().0)),
        // A server that is off by one is only caught at the very edge.
        Position::Expired if rng.bool() => Lsn(horizon.0.saturating_sub(1)),
        Position::Expired => Lsn(rng.u64(..horizon.0.max(1))),
        Position::Future => Lsn(plan.tip(tenant, plan.end_s()).0 + 1),
    }
}
