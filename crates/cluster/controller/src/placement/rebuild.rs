//! Mends records that were lost or rolled back, from what servers hold and what the bucket has.
//!
//! A controller cannot tell that its records are old, so every one that starts does this. With good
//! records it changes nothing. A tenant that a server holds stays there in its generation, and its
//! clients notice nothing. Any other is looked up in the store and attached anew.
//!
//! A replaced owner may agree with an old record. So a route is unconfirmed until its server has
//! looked at the index.

use std::collections::{BTreeSet, HashSet};

use tidewell_protocol::control::{Census, Held};
use tidewell_protocol::http::RouteAnswer;
use tidewell_types::{Error, ErrorCode, Floor, Malformed, ServerId, TenantName};

use super::{Fence, Placement, release};
use crate::records::{Life, TenantRecord};

/// That refusal is `unavailable` like any passing one, so only its words tell it.
pub(crate) fn is_later_format(failure: &Error) -> bool {
    failure.message.contains(Malformed::LATER_FORMAT.0)
}

impl Placement {
    /// Whether the record, or the lack of one, can be trusted to say if the tenant exists.
    pub(crate) fn knows(&self, name: &TenantName) -> bool {
        match self.record(name).map(|record| record.life) {
            None | Some(Life::Deleted) => self.has_census,
            Some(Life::Creating(_) | Life::Attaching(_) | Life::Attached(_)) => true,
            Some(Life::Deleting(_) | Life::ForceDeleting(_) | Life::Unknown) => false,
        }
    }

    /// Whether a lookup can be given a route, or told that there is none. The route to a damaged index
    /// may never be confirmed, so a client is told of the damage and does not wait for that.
    pub(crate) fn can_locate(&self, name: &TenantName) -> bool {
        self.knows(name) && (self.is_confirmed(name) || self.index_damage(name).is_none())
    }

    /// Why the name's index cannot be read, if that is what stopped the last call for it.
    pub(crate) fn index_damage(&self, name: &TenantName) -> Option<&Error> {
        self.unfinished.get(name)?.as_ref().filter(|failure| failure.code == ErrorCode::Corrupt)
    }

    /// Whether the last call for the name failed for a reason that only an operator can remove.
    pub(crate) fn is_unattachable(&self, name: &TenantName) -> bool {
        let failure = self.unfinished.get(name).and_then(Option::as_ref);
        self.index_damage(name).is_some() || failure.is_some_and(is_later_format)
    }

    /// Takes a server's word for a tenant, unless the record is as new.
    ///
    /// A generation on record may never have reached the index, and may since have been given to a
    /// later tenant of the name. The server's has reached it, so the server knows whose it is.
    pub(super) fn believe(&mut self, server: ServerId, held: &Held) {
        let &Held { ref tenant, incarnation, generation } = held;
        let mut record = self.record(tenant).cloned().unwrap_or(TenantRecord::blank(server));
        let is_its_own = record.server == server && record.life.is_wanted();
        let is_of_another =
            matches!(record.life, Life::Attaching(it) | Life::Attached(it) if it != incarnation);
        if generation > record.generation || generation == record.generation && is_of_another {
            if !is_its_own {
                release(&mut record);
            }
            (record.life, record.server) = (Life::Attached(incarnation), server);
            record.generation = generation;
            self.unconfirmed.insert(tenant.clone());
        } else if is_its_own || record.former.contains(&(server, generation)) {
            return;
        } else {
            record.former.push((server, generation));
        }
        self.put(tenant, record);
        self.go_above_noted_floor(tenant);
        self.recall_foreign_floor(tenant);
    }

    /// Whether no server can have a higher generation of the tenant than its record, and no earlier
    /// order can still delete it.
    pub(crate) fn is_confirmed(&self, name: &TenantName) -> bool {
        !self.unconfirmed.contains(name) && !self.unfenced.contains(name)
    }

    pub(crate) fn unconfirmed_count(&self) -> usize {
        self.unconfirmed.len()
    }

    /// Notes that a server has found its own generation in the index of each tenant that it has,
    /// other than the `unchecked` ones.
    pub(super) fn confirm_tenants_of(&mut self, server: ServerId, unchecked: &[TenantName]) {
        if !self.unconfirmed.is_empty() {
            let unchecked: HashSet<_> = unchecked.iter().collect();
            for name in self.owned.get(&server).into_iter().flat_map(|owned| owned.keys()) {
                if matches!(self.tenants[name].life, Life::Attached(_))
                    && !unchecked.contains(name)
                    && self.unconfirmed.remove(name)
                {
                    self.force_tickets.revoke(name);
                }
            }
        }
    }

    /// The route as a client is given it.
    pub(crate) fn answer(&self, name: &TenantName) -> Option<RouteAnswer> {
        Some(RouteAnswer { route: self.route(name)?, unconfirmed: !self.is_confirmed(name) })
    }

    /// The names in the bucket that the records do not account for.
    ///
    /// A record that is behind the name's tombstone knows nothing of that deletion's purge. Objects under
    /// a tombstone that is on record are left alone, since a restore may be putting them back.
    pub(crate) fn unaccounted<'a>(&self, census: &'a Census) -> Vec<&'a TenantName> {
        let life = |name| self.record(name).map(|record| record.life);
        let living =
            census.living.iter().filter(|name| matches!(life(name), None | Some(Life::Deleted)));
        let deleted = census.deleted.iter().filter(|name| life(name).is_none());
        let unpurged = census.unpurged.iter().filter_map(|(name, tombstone)| {
            let record = self.record(name)?;
            (record.life == Life::Deleted && record.seen < *tombstone).then_some(name)
        });
        living.chain(deleted).chain(unpurged).collect()
    }

    /// Has those names looked up through `lister`, and trusts the records from now on.
    pub(crate) fn accept_census(&mut self, census: &Census, lister: ServerId) {
        for name in self.unaccounted(census) {
            let record = self.record(name).cloned().unwrap_or(TenantRecord::blank(lister));
            self.put(name, TenantRecord { life: Life::Unknown, pin: None, ..record });
        }
        self.note_early_floors();
        self.has_census = true;
        // The lookups have yet to be sent, so they carry every floor that has come so far.
        for name in BTreeSet::from_iter(self.doubted.drain()) {
            self.look_up_again(&name);
        }
    }

    /// Has a name that is on record as deleted looked up in the store, since a restore may have changed it.
    pub(crate) fn look_up_again(&mut self, name: &TenantName) {
        self.force_tickets.revoke(name);
        if let Some(record) = self.record(name).filter(|it| it.life == Life::Deleted).cloned() {
            self.put(name, TenantRecord { life: Life::Unknown, pin: None, ..record });
        }
    }

    /// Has a tombstone judged by a floor that is about to be noted, if that may be a later tenant's.
    /// Only a server can tell, from the name's origins. As ever, owners may claim the name until the census.
    pub(super) fn doubt_tombstone(&mut self, name: &TenantName, floor: Floor) {
        let Some(record) = self.record(name) else { return };
        let mut floors = record.floors.clone();
        if !matches!(record.life, Life::Deleted | Life::Unknown) || !floors.raise(floor) {
            return;
        }
        // The last report of a tenant that this leader has deleted may be the first to name its origin.
        let has_later_origin = floors.latest_origin_seconds()
            > record.floors.latest_origin_seconds()
            && self.fences.get(name) != Some(&Fence::Written);
        if has_later_origin || floor.without_origin() > (record.seen, 0).into() {
            if self.has_census && record.life == Life::Deleted {
                self.look_up_again(name);
            } else {
                self.doubted.insert(name.clone());
            }
        }
    }
}
