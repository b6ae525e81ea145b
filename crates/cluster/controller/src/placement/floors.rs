//! Keeps the floor under each name's index, which every order to attach carries.
//!
//! A floor that is old or lost refuses too little and never too much. So it takes effect at once, and
//! is saved at a pace that the storage can bear. A new leader is told the floors again, but not those of a
//! note: its server drops them once they are acknowledged. So those are saved before the report is answered.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewell_protocol::control::FloorReport;
use tidewell_types::{Error, Floor, FloorSet, Generation, ServerId, TenantName};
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
    /// Who reported the early floor that has no origin.
    early_reporters: BTreeMap<TenantName, ServerId>,
    /// The generation of each floor without an origin that the tenant's owner may not have reached, and who
    /// reported it, until it has been judged. A record does not say who reported its floor, so that counts as foreign.
    foreign: BTreeMap<TenantName, (Generation, Option<ServerId>)>,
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
                self.raise_floor(name, *floor, Some(report.server));
            } else {
                let is_news = self.floors.early.entry(name.clone()).or_default().raise(*floor);
                if is_news && floor.origin.is_none() {
                    self.floors.early_reporters.insert(name.clone(), report.server);
                }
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
            let reporter = self.floors.early_reporters.remove(&name);
            floors.iter().for_each(|floor| self.raise_floor(&name, floor, reporter));
        }
    }

    /// The generation that a new tenant must be above, lest a server's floor for the name refuse it.
    pub(super) fn take_early_generation(&mut self, name: &TenantName) -> Generation {
        if !self.tenants.contains_key(name) {
            self.floors.lineages.forget(name);
        }
        self.floors.early_reporters.remove(name);
        self.floors.early.remove(name).unwrap_or_default().highest().generation
    }

    fn raise_floor(&mut self, name: &TenantName, floor: Floor, reporter: Option<ServerId>) {
        self.doubt_tombstone(name, floor);
        self.trace_floor(name, floor);
        if self.tenants.get_mut(name).is_some_and(|record| record.floors.raise(floor)) {
            let is_foreign = floor.origin.is_none() && !self.is_own_floor(name, floor, reporter);
            if is_foreign {
                self.floors.foreign.insert(name.clone(), (floor.generation, reporter));
            }
            if is_foreign || floor.origin.is_some() && floor.sequence > 0 {
                self.unsaved.insert(name.clone());
            } else if self.floors.queued.insert(name.clone()) {
                self.floors.queue.push_back(name.clone());
            }
            self.go_above_noted_floor(name);
            self.judge_foreign_floor(name);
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

    /// Whether the record has the reporter as an owner that can have written the floor.
    fn is_own_floor(&self, name: &TenantName, floor: Floor, reporter: Option<ServerId>) -> bool {
        self.record(name).zip(reporter).is_some_and(|(record, reporter)| {
            let is_past = floor.generation < record.generation;
            record.server == reporter && floor.generation <= record.generation
                || is_past && record.former.contains(&(reporter, floor.generation))
        })
    }

    /// Takes up a floor that the record has above its own generation, or that waited for an owner's claim.
    pub(super) fn recall_foreign_floor(&mut self, name: &TenantName) {
        if let Some(record) = self.record(name)
            && let Floor { generation, origin: None, .. } = record.floors.highest()
            && generation > record.generation
        {
            self.floors.foreign.entry(name.clone()).or_insert((generation, None));
        }
        self.judge_foreign_floor(name);
    }

    pub(super) fn judge_foreign_floors(&mut self) {
        for name in Vec::from_iter(self.floors.foreign.keys().cloned()) {
            self.judge_foreign_floor(&name);
        }
    }

    /// A note has the floor of an order without an origin. If that is of a later generation than the
    /// tenant's, or of the same but not from its owner, an attach judges it and goes above it.
    ///
    /// A later generation may also be that of a running owner which old records do not know yet. So that
    /// waits until the owner on record is confirmed. An attach that is still to be made carries the floor.
    fn judge_foreign_floor(&mut self, name: &TenantName) {
        let Some(&(generation, reporter)) = self.floors.foreign.get(name) else { return };
        let Some(mut record) = self.record(name).cloned() else { return };
        let is_above = generation > record.generation;
        let is_rival = generation == record.generation && reporter != Some(record.server);
        let needs_attach = match record.life {
            _ if !is_above && !is_rival => false,
            Life::Deleted if self.has_census => false,
            Life::Creating(_) | Life::Attaching(_) | Life::Attached(_) if is_rival => true,
            Life::Attached(_) if self.is_confirmed(name) => true,
            _ => return,
        };
        self.floors.foreign.remove(name);
        if needs_attach {
            reissue(&mut record, generation);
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
