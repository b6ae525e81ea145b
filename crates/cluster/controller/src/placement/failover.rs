//! Gives the tenants of failed servers to the others.
//!
//! A tenant that has a standby goes there. The others follow, the busiest first, each to the survivor
//! on which it then costs least, among those that have not had their share.
//!
//! A tenant may be what crashes its server. One that has left two crash loops lately stays in the
//! third, or it would go round the cluster for ever and take each server down in turn.

use std::cmp::Reverse;
use std::time::Duration;

use tidewell_protocol::http::Health;
use tokio::time::Instant;

use super::history::failover_reason;
use super::placed::Placed;
use super::{NAMES_AT_ONCE, Placement};
use crate::scheduler::Scheduler;
use crate::tenant::{Event, Tenant};
use crate::weight::Weight;

/// Idle tenants follow in steps of this many, four times a second, so that their attaches do not
/// crowd those of the active ones out of the store.
const IDLE_AT_ONCE: usize = 768;
const MOST_CRASH_LOOPS_LEFT: u8 = 2;
/// After this long a tenant may try other servers again, since it may only have had bad company.
const CRASH_LOOP_MEMORY: Duration = Duration::from_secs(600);

impl Placement {
    /// Fails over the suspects whose time is up. None is before the store has confirmed its
    /// revocation, so an outage of the store moves nothing.
    pub(crate) fn fail_over_suspects(&mut self, now: Instant) -> usize {
        let has_verdict = self.roster.condemn(|id| self.revocations.are_in_bucket(id), now);
        if has_verdict { self.fail_over(now) } else { 0 }
    }

    /// Says how many tenants it has moved. If there are very many, the lightest wait for the next call.
    pub(crate) fn fail_over(&mut self, now: Instant) -> usize {
        let mut failed = self.roster.failed(now);
        if self.roster.takers(now).next().is_none() {
            // A server that is still heard serves its tenants no worse than a last resort would.
            failed.retain(|_, failure| *failure == Health::Silent);
        }
        self.crash_loops_left.retain(|_, &mut (_, at)| now - at < CRASH_LOOP_MEMORY);
        let mut stranded: Vec<_> = failed.keys().flat_map(|&id| self.owned_by(id)).collect();
        stranded.retain(|&(name, _)| {
            self.crash_loops_left.get(name).is_none_or(|&(left, _)| left < MOST_CRASH_LOOPS_LEFT)
                || !self.roster.is_in_crash_loop(self.tenants[name].server(), now)
        });
        // A removal's planned moves leave a change or a hand-over to finish, which none does on a lost server.
        let is_stuck = |it: &Tenant| !it.is_movable() || it.successor().is_some();
        for id in self.roster.leaving() {
            if self.is_written_off(id, now) && !failed.contains_key(&id) {
                stranded.extend(self.owned_by(id).filter(|&(it, _)| is_stuck(&self.tenants[it])));
            }
        }
        let mut scheduler = Scheduler::among(&self.roster, self.roster.rescuers(now));
        let standby = |name| self.standbys.of(name).filter(|&id| scheduler.has(id));
        let is_idle = |name, it: &Placed| it.is_idle() && !self.reports.contains_key(name);
        stranded.sort_by_cached_key(|&(name, it)| {
            (is_idle(name, it), standby(name).is_none(), Reverse(it.weight.rank()))
        });
        let active = stranded.partition_point(|&(name, it)| !is_idle(name, it));
        stranded.truncate(NAMES_AT_ONCE.min(active + IDLE_AT_ONCE));
        let batch = stranded.into_iter().map(|(name, it)| (name.clone(), it.weight, standby(name)));
        let batch = Vec::from_iter(batch);

        let total: Weight = batch.iter().map(|&(_, weight, _)| weight).sum();
        let cold = batch.iter().filter(|(.., standby)| standby.is_none()).count();
        let mut moved = 0;
        for (name, weight, standby) in batch {
            let survivor = standby.or_else(|| scheduler.assign_cold(weight, total, cold));
            // If every server that is well is drained, the tenants wait for a fill.
            let Some(survivor) = survivor else { break };
            let from = self.tenants[&name].server();
            scheduler.note_move(from, survivor, weight);
            if self.roster.is_in_crash_loop(from, now) {
                let (left, at) = self.crash_loops_left.entry(name.clone()).or_insert((0, now));
                (*left, *at) = (*left + 1, now);
            }
            // An owner that still takes calls can report its end, which spares the revocation.
            let is_in_touch = self.roster.is_in_touch(from, now);
            self.explain_move(&name, failover_reason(failed.get(&from)));
            self.apply(&name, Event::FailedOver { to: survivor, is_in_touch }, now);
            moved += 1;
        }
        if moved > 0 {
            tracing::warn!(servers = ?failed, tenants = moved, "failing over");
        }
        moved
    }
}
