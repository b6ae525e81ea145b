//! Notices a floor that comes too late for the attach which it would have refused (rule F10).
//!
//! An attach of an index that has gone back takes it above the lost generation, so the index then seems to
//! have reached the late floor. But every write raises the sequence number, through attaches too. So the
//! floors of one tenant are a *lineage*: a later generation has only higher sequence numbers. Two floors
//! that break this order are of two histories, and one of them has been lost.
//!
//! The leader remembers the lowest sequence number of each generation, since the index may have caught up
//! with the late floor by the time that one is reported.
//!
//! A floor can be judged only once the tenant is attached, and by then its server may have dropped it and the
//! leader may have changed. So the record has the *unjudged* floors, which the next leader starts from.
//!
//! The floors of two origins cannot be compared at all, so each further origin has an attach judge them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem;

use tidewell_types::{Floor, Generation, TenantName, origin_seconds};

use super::{Placement, after, reissue};
use crate::records::{Life, TenantRecord};

/// A restore is followed by few attaches before its notes are in, so the oldest and the newest are kept.
const MOST_SPANS: usize = 8;

#[derive(Default)]
pub(super) struct Lineages {
    by_name: HashMap<TenantName, Lineage>,
    /// The names whose floors are out of order or have a new origin, until they have been judged.
    suspects: BTreeSet<TenantName>,
}

#[derive(Default)]
struct Lineage {
    /// The first generation after the latest rollback that this leader has accepted.
    accepted: Generation,
    /// The lowest and the highest sequence number that this leader has heard of, by generation and origin.
    spans: BTreeMap<(Generation, Option<u64>), (u64, u64)>,
    /// When each dated origin was made.
    origins_seconds: BTreeSet<u64>,
    /// Whether a second or further one has come, which the last attach may not have been told of.
    has_new_origin: bool,
}

impl Lineages {
    /// An earlier server begins no era when it accepts a rollback.
    pub(super) fn give_up_before(&mut self, name: &TenantName, accepted: Generation) {
        self.by_name.entry(name.clone()).or_default().accepted = accepted;
    }

    /// Remembers a floor of a name that has no record yet. It is judged with the next floor that is traced.
    pub(super) fn add_early(&mut self, name: &TenantName, floor: Floor) {
        self.by_name.entry(name.clone()).or_default().add(floor);
    }

    pub(super) fn forget(&mut self, name: &TenantName) {
        self.by_name.remove(name);
    }

    /// The name's lineage, which begins with what its record has.
    fn of(&mut self, name: &TenantName, record: &TenantRecord) -> &mut Lineage {
        self.by_name.entry(name.clone()).or_insert_with(|| {
            let mut lineage = Lineage::default();
            let saved = record.unjudged.iter().copied().chain(record.floors.iter());
            saved.for_each(|floor| lineage.add(floor));
            lineage
        })
    }
}

impl Lineage {
    fn add(&mut self, Floor { generation, sequence, origin }: Floor) {
        if origin.and_then(origin_seconds).is_some_and(|it| self.origins_seconds.insert(it)) {
            self.has_new_origin = self.origins_seconds.len() > 1;
        }
        // Such a floor may stand for a tombstone, an object's name or an origin, which are not of the lineage.
        if sequence == 0 {
            return;
        }
        let key = (generation, origin);
        if !self.spans.contains_key(&key)
            && self.spans.len() >= MOST_SPANS
            && let Some(&middle) = self.spans.keys().nth(MOST_SPANS / 2)
        {
            self.spans.remove(&middle);
        }
        let (lowest, highest) = self.spans.entry(key).or_insert((sequence, sequence));
        (*lowest, *highest) = (sequence.min(*lowest), sequence.max(*highest));
    }

    /// Each floor that a later generation does not descend from, with that generation's lowest.
    fn breaks(&self) -> impl Iterator<Item = (Floor, Floor)> {
        let ends = self.spans.iter().map(|(&(generation, origin), &(lowest, highest))| {
            [lowest, highest].map(|sequence| Floor { generation, sequence, origin })
        });
        let pairs = ends.clone().flat_map(move |[_, a]| ends.clone().map(move |[b, _]| (a, b)));
        pairs.filter(|(lost, later)| {
            lost.generation < later.generation
                && lost.sequence >= later.sequence
                && lost.origin.zip(later.origin).is_none_or(|(one, other)| one == other)
        })
    }

    /// What the next leader needs beside the record's own floors: both ends of each break, and each
    /// sequence number that a floor without one, such as a lookup's, has replaced.
    fn unjudged(&self, record: &TenantRecord) -> Vec<Floor> {
        let highest = (self.spans.iter()).map(|(&(generation, origin), &(_, sequence))| Floor {
            generation,
            sequence,
            origin,
        });
        let is_reached = |floor: &Floor| {
            let mut saved = record.floors.iter();
            saved.any(|it| it.generation >= floor.generation && it.sequence >= floor.sequence)
        };
        let first = match record.life {
            Life::Attaching(it) | Life::Attached(it) | Life::Deleting(it) => Generation(it.0),
            Life::Creating(_) | Life::Deleted => record.seen,
            Life::ForceDeleting(_) | Life::Unknown => Generation(0),
        };
        let breaks = self.breaks().filter(|(lost, _)| lost.generation >= first);
        let replaced = highest.filter(|it| it.generation >= first && !is_reached(it));
        let floors = breaks.flat_map(<[Floor; 2]>::from).chain(replaced);
        BTreeSet::from_iter(floors).into_iter().collect()
    }
}

impl Placement {
    /// Remembers a floor that is about to be raised. The record forgets it once there is a higher one.
    pub(super) fn trace_floor(&mut self, name: &TenantName, floor: Floor) {
        let Some(record) = self.tenants.get(name) else { return };
        let lineage = self.floors.lineages.of(name, record);
        lineage.add(floor);
        if lineage.has_new_origin || lineage.breaks().next().is_some() {
            self.floors.lineages.suspects.insert(name.clone());
        }
    }

    /// Takes up what an earlier leader has left unjudged.
    pub(super) fn recall_unjudged(&mut self, name: &TenantName) {
        if let Some(&floor) = self.record(name).and_then(|record| record.unjudged.first()) {
            self.trace_floor(name, floor);
        }
    }

    /// Gives the unjudged floors to a record that is about to replace the name's present one.
    pub(super) fn carry_unjudged(&mut self, name: &TenantName, record: &mut TenantRecord) {
        if let Some(old) = self.tenants.get(name).filter(|old| old.floors != record.floors) {
            self.floors.lineages.of(name, old);
        }
        if let Some(lineage) = self.floors.lineages.by_name.get(name) {
            record.unjudged = lineage.unjudged(record);
        }
    }

    /// Has the record saved at once if its unjudged floors have changed.
    pub(super) fn save_unjudged(&mut self, name: &TenantName) {
        if let Some(record) = self.tenants.get_mut(name)
            && let Some(lineage) = self.floors.lineages.by_name.get(name)
            && let unjudged = lineage.unjudged(record)
            && unjudged != record.unjudged
        {
            record.unjudged = unjudged;
            self.unsaved.insert(name.clone());
        }
    }

    /// Judges those that had to wait for an attach or a confirmation.
    pub(crate) fn judge_lineages(&mut self) {
        self.judge_foreign_floors();
        for name in self.floors.lineages.suspects.clone() {
            self.judge_lineage(&name);
            self.save_unjudged(&name);
        }
    }

    /// The bucket may have the earlier origin's tenant in the later one's place (rule F7). Either origin can
    /// be the one that is heard of last: the later from a note, or the earlier from an attach that was under way.
    fn attach_for_new_origin(&mut self, name: &TenantName) {
        if let Some(record) = self.tenants.get(name)
            && matches!(record.life, Life::Attaching(_) | Life::Attached(_))
            && let Some(lineage) = self.floors.lineages.by_name.get_mut(name)
            && mem::take(&mut lineage.has_new_origin)
        {
            let mut record = record.clone();
            reissue(&mut record, Generation(0));
            self.put(name, record);
        }
    }

    /// Gives a tenant whose lineage is broken a floor that its index has not reached, and has it attached
    /// again. That floor keeps the note's origin, so the attach still finds out whether it counts.
    pub(super) fn judge_lineage(&mut self, name: &TenantName) {
        if !self.floors.lineages.suspects.contains(name) {
            return;
        }
        self.attach_for_new_origin(name);
        let Some(record) = self.record(name) else { return };
        // Only the present attachment shows the incarnation, and which rollbacks have been accepted.
        // A lookup's floor has no sequence number, and so no era.
        let present = record.floors.highest();
        let is_reported = present.generation == record.generation && present.sequence > 0;
        let is_known = self.is_confirmed(name) && is_reported;
        let (Life::Attached(incarnation), true) = (record.life, is_known) else { return };
        let first = Generation(incarnation.0).max(self.accepted_generation(name));
        let mut record = record.clone();
        self.floors.lineages.suspects.remove(name);
        let Some(lineage) = self.floors.lineages.by_name.get_mut(name) else { return };
        let first = first.max(lineage.accepted);
        lineage.spans.retain(|&(generation, origin), &mut (_, sequence)| {
            generation >= first && Floor { generation, sequence, origin }.era() >= present.era()
        });
        let (breaks, generation) = (Vec::from_iter(lineage.breaks()), after(record.generation));
        for &(lost, later) in &breaks {
            tracing::warn!(tenant = %name, %lost, %later, "a late floor shows a rollback, unless it is of another origin");
            lineage.spans.remove(&(lost.generation, lost.origin));
            record.floors.raise(Floor { generation, origin: lost.origin.or(later.origin), ..lost });
        }
        if !breaks.is_empty() {
            reissue(&mut record, generation);
            self.put(name, record);
        }
    }
}
