//! Keeps the floor under each name's index, which every order to attach carries.
//!
//! A floor that is old or lost refuses too little and never too much. So it takes effect at once, and
//! is saved at a pace that the storage can bear. A new leader is told the floors again, but not those of a
//! note: its server drops them once they are acknowledged. So those are saved before the report is answered.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewell_protocol::control::FloorReport;
use tidewell_types::{Error, Floor, FloorSet, Generation, TenantName};
use tokio::time::Instant;

use super::lineage::Lineages;
use super::{Placement, reissue};
use crate::records::{Life, TenantRecord};

/// At 50 records a second, an hour of etcd's history takes about 50 MB.
const SAVE_COST: Duration = Duration::from_millis(20);
/// How far saving may run ahead of that pace.
const SAVE_BURST: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct FloorKeeping {
    /// The names whose saved floor is behind, oldest first and each once.
    queue: VecDeque<TenantName>,
    queued: HashSet<TenantName>,
    /// When the saves so far would have ended at the steady pace.
    paid_until: Option<Instant>,
    /// The rollbacks that are being accepted.
    accepted: BTreeMap<TenantName, Acceptance>,
    /// The floors of names that have no record. Attaches follow the census at once. A name that the census
    /// lacks too has been taken out of the bucket, by a restore for example, and may be created again.
    early: BTreeMap<TenantName, FloorSet>,
    pub(super) lineages: Lineages,
}

struct Acceptance {
    /// The first generation that may attach the old index.
    generation: Generation,
    consent: Weak<Consent>,
}

/// Held by each request to accept a rollback for as long as it waits, so it also ends with one that is dropped.
pub(crate) struct Consent;

impl Placement {
    /// False if the report must be repeated, because its sender or one of its names is not known yet.
    pub(crate) fn note_floors(&mut self, report: &FloorReport, now: Instant) -> bool {
        // Only a run that has been admitted is known to speak of the cluster's bucket.
        if self.roster.record(report.server).is_none_or(|run| run.boot != report.boot) {
            return false;
        }
        let mut is_whole = true;
        for (name, floor) in &report.floors {
            if self.tenants.contains_key(name) {
                self.raise_floor(name, *floor);
            } else {
                self.floors.early.entry(name.clone()).or_default().raise(*floor);
                self.floors.lineages.add_early(name, *floor);
                is_whole = self.has_census;
            }
        }
        self.save_floors(now);
        is_whole
    }

    pub(super) fn note_early_floors(&mut self) {
        let found = self.floors.early.extract_if(.., |name, _| self.tenants.contains_key(name));
        for (name, floors) in Vec::from_iter(found) {
            floors.iter().for_each(|floor| self.raise_floor(&name, floor));
        }
    }

    /// The generation that a new tenant must be above, lest a server's floor for the name refuse it.
    pub(super) fn take_early_generation(&mut self, name: &TenantName) -> Generation {
        if !self.tenants.contains_key(name) {
            self.floors.lineages.forget(name);
        }
        self.floors.early.remove(name).unwrap_or_default().highest().generation
    }

    fn raise_floor(&mut self, name: &TenantName, floor: Floor) {
        self.doubt_tombstone(name, floor);
        self.trace_floor(name, floor);
        if self.tenants.get_mut(name).is_some_and(|record| record.floors.raise(floor)) {
            if floor.origin.is_some() && floor.sequence > 0 {
                self.unsaved.insert(name.clone());
            } else if self.floors.queued.insert(name.clone()) {
                self.floors.queue.push_back(name.clone());
            }
            self.go_above_noted_floor(name);
        }
        self.judge_lineage(name);
        self.save_unjudged(name);
    }

    /// A noted floor that is above the tenant's own is void, or else shows a rollback. An attach judges
    /// it at once, and goes above it.
    pub(super) fn go_above_noted_floor(&mut self, name: &TenantName) {
        if let Some(record @ &TenantRecord { generation, life, .. }) = self.record(name)
            && let floor = record.floors.highest()
            && floor.origin.is_some()
            && floor.generation >= generation
            && matches!(life, Life::Creating(_) | Life::Attaching(_) | Life::Attached(_))
        {
            let mut record = record.clone();
            reissue(&mut record, floor.generation);
            self.put(name, record);
        }
    }

    pub(crate) fn save_floors(&mut self, now: Instant) {
        let FloorKeeping { queue, queued, paid_until, .. } = &mut self.floors;
        let paid_until = paid_until.insert(paid_until.unwrap_or(now).max(now));
        while *paid_until < now + SAVE_BURST
            && let Some(name) = queue.pop_front()
        {
            *paid_until += SAVE_COST;
            queued.remove(&name);
            self.unsaved.insert(name);
        }
    }

    /// What an order carries: the highest floor unless a rollback has been accepted, and all the others.
    /// An acceptance lasts until an attach has made use of it, or its request has ended.
    pub(crate) fn floors_to_order(&self, name: &TenantName) -> (Option<Floor>, Vec<Floor>) {
        let Some(record) = self.record(name) else { return (Some(Floor::default()), Vec::new()) };
        let floors = FloorSet::from_iter(record.floors.iter().chain([(record.seen, 0).into()]));
        let floor = floors.highest();
        let is_waived =
            self.floors.accepted.get(name).is_some_and(|it| floor.generation < it.generation);
        let floor = Some(floor).filter(|_| !is_waived);
        (floor, floors.other_than(floor))
    }

    /// The tenants whose acceptance a request still waits for.
    pub(super) fn running_acceptances(&self) -> Vec<TenantName> {
        let running = self.floors.accepted.iter().filter(|(_, it)| it.consent.strong_count() > 0);
        running.map(|(name, _)| name.clone()).collect()
    }

    /// The generations before this one are being given up.
    pub(super) fn accepted_generation(&self, name: &TenantName) -> Generation {
        self.floors.accepted.get(name).map(|it| it.generation).unwrap_or_default()
    }

    /// Has the tenant attached with whatever index it has. The new generation is above the floor, so
    /// that no floor from before, in a backup or on a server, refuses the index afterwards.
    pub(crate) fn accept_rollback(&mut self, name: &TenantName) -> Result<Arc<Consent>, Error> {
        let mut record = self.wanted(name)?.clone();
        let floor = record.floors.highest();
        tracing::warn!(tenant = %name, %floor, "accepting a rollback on request");
        self.force_tickets.revoke(name);
        reissue(&mut record, floor.generation);
        let shared = self.floors.accepted.get(name).and_then(|it| it.consent.upgrade());
        let (generation, consent) = (record.generation, shared.unwrap_or_else(|| Consent.into()));
        let acceptance = Acceptance { generation, consent: Arc::downgrade(&consent) };
        self.floors.accepted.insert(name.clone(), acceptance);
        self.put(name, record);
        Ok(consent)
    }

    /// The floor that a lookup takes from the `stored` generation is no sign that an acceptance has been used.
    pub(super) fn carry_acceptance(
        &mut self,
        name: &TenantName,
        stored: Generation,
        to: Generation,
    ) {
        if let Some(acceptance) = self.floors.accepted.get_mut(name)
            && acceptance.generation <= stored
            && acceptance.consent.strong_count() > 0
        {
            acceptance.generation = to;
        }
    }

    /// Ends the acceptances that no request waits for, or they would hold for an index that is put back later.
    /// A server remembers the generation that may attach anything, so an attach that is not done gets a new one.
    pub(crate) fn end_acceptances(&mut self) {
        let ended = self.floors.accepted.extract_if(.., |_, it| it.consent.strong_count() == 0);
        for (name, Acceptance { generation, .. }) in Vec::from_iter(ended) {
            let Some(mut record) = self.record(&name).cloned() else { continue };
            match record.life {
                Life::Creating(_) | Life::Attaching(_) => {
                    reissue(&mut record, Generation(0));
                    self.put(&name, record);
                }
                Life::Attached(_) => self.floors.lineages.give_up_before(&name, generation),
                _ => {}
            }
        }
    }
}
