//! Decides when a deletion may be ordered, and when it is over.
//!
//! The order goes to the confirmed owner and names its attachment. If the order fails, the tenant is
//! attached again, and its route stays unconfirmed until then. So once a route has been confirmed
//! after a deletion was ordered, that deletion has happened or never will.
//!
//! The records may lack a creation that an earlier leader ordered. So even a deletion that finds no
//! tenant is answered only once the name has a tombstone that was written in this leader's term.

use std::collections::HashMap;

use tidewell_types::{Error, Generation, Incarnation, TenantName};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::{Placement, after, no_such_tenant, release};
use crate::records::{Forced, Life, TenantRecord};
use crate::tickets::TICKET_LIFE;

/// One user's request to delete a tenant, for as long as it waits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Deletion {
    /// The tenant that the user named, or else the first that the request met.
    meant: Option<Incarnation>,
    force: bool,
    /// The record's generation at the first order. Any later tombstone fulfils the request.
    ordered_in: Option<Generation>,
}

impl Deletion {
    pub(crate) fn new(meant: Option<Incarnation>, force: bool) -> Deletion {
        Deletion { meant, force, ordered_in: None }
    }
}

/// The steps by which a name that has no tenant is given a new tombstone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fence {
    /// The record may be behind the tombstone that the name has, so that is read first.
    Reading,
    Writing,
    Written,
}

/// The serial numbers in the tickets of deletions. A name gets a new one once its last has ended.
#[derive(Default)]
pub(super) struct ForceTickets {
    issued: u64,
    /// Each with its end.
    valid: HashMap<TenantName, (u64, Instant)>,
}

impl ForceTickets {
    fn serial(&mut self, name: &TenantName, now: Instant) -> u64 {
        self.valid.retain(|_, &mut (_, end)| now < end);
        let issue = || {
            self.issued += 1;
            (self.issued, now + TICKET_LIFE)
        };
        self.valid.entry(name.clone()).or_insert_with(issue).0
    }

    pub(super) fn revoke(&mut self, name: &TenantName) {
        self.valid.remove(name);
    }

    /// Revokes the ticket if a tenant has been found under the name, or has been attached.
    pub(super) fn note_change(&mut self, name: &TenantName, old: Option<Life>, new: Life) {
        let is_found = new.is_wanted() && !old.is_some_and(|old| old.is_wanted());
        if is_found || matches!(new, Life::Attached(_)) && old != Some(new) {
            self.revoke(name);
        }
    }
}

impl Placement {
    /// What a deletion must carry. Its incarnation cannot show that it is not a delayed one, since a
    /// restored tenant keeps its incarnation and the records may have lost every trace of the restore.
    /// The ticket changes with the leader, and with each creation and tombstone of the name.
    /// A restore is none of those, so it also changes after [`TICKET_LIFE`], when a rollback is accepted,
    /// and when the tenant is found, attached or confirmed.
    pub(crate) fn ticket_to_delete(
        &mut self,
        name: &TenantName,
        now: Instant,
    ) -> Result<u64, Error> {
        let (boot, attempt) = self.term.ok_or_else(no_server)?;
        let seen = self.record(name).map_or(0, |record| record.seen.0);
        let created = self.creations.get(name).map_or(0, |generation| generation.0);
        let parts = [boot, attempt, seen, created, self.force_tickets.serial(name, now)];
        Ok(xxh3_64(parts.map(u64::to_le_bytes).as_flattened()))
    }

    /// The ticket that `request` lacks, if its next step would give its first order.
    /// None is demanded earlier, so a request that has to wait long is redirected only once, at the end.
    pub(crate) fn missing_ticket(
        &mut self,
        name: &TenantName,
        request: &Deletion,
        shown: Option<u64>,
        now: Instant,
    ) -> Result<Option<u64>, Error> {
        if request.ordered_in.is_some() || !self.would_order(name, request) {
            return Ok(None);
        }
        let ticket = self.ticket_to_delete(name, now)?;
        Ok((shown != Some(ticket)).then_some(ticket))
    }

    /// True wherever [`Placement::delete`] gives an order or shares one.
    fn would_order(&self, name: &TenantName, request: &Deletion) -> bool {
        let Some(record) = self.record(name) else { return false };
        let is_meant = |present| request.meant.is_none_or(|meant| meant == present);
        match (record.life, self.index_damage(name)) {
            (Life::Deleted, _) => false,
            (_, Some(_)) => request.force,
            (Life::Attaching(_), None) => request.force && !self.may_have_room(name, record.server),
            (Life::Attached(present), None) => is_meant(present) && self.is_confirmed(name),
            (Life::Deleting(present), None) => is_meant(present),
            _ => false,
        }
    }

    /// A number that no other leader's term has.
    pub(crate) fn term_hash(&self) -> Result<u64, Error> {
        let (boot, attempt) = self.term.ok_or_else(no_server)?;
        Ok(xxh3_64([boot, attempt].map(u64::to_le_bytes).as_flattened()))
    }

    /// Refuses the deletion of a name that has no tenant, or else takes the next step towards that.
    fn deny_once_fenced(&mut self, name: &TenantName) -> Result<(), Error> {
        if !self.knows(name) {
            return Ok(());
        }
        if self.fences.get(name) == Some(&Fence::Written) {
            return Err(no_such_tenant(name));
        }
        if let Some(record) = self.record(name).cloned() {
            self.fences.insert(name.clone(), Fence::Reading);
            self.put(name, TenantRecord { life: Life::Unknown, pin: None, ..record });
        } else {
            // The census found no index.
            let server = self.roster.runs().first().ok_or_else(no_server)?.server;
            self.write_fence(name, TenantRecord::blank(server), Generation(0));
        }
        Ok(())
    }

    /// Wants a tombstone above `stored`, which the index has had in this term.
    pub(super) fn write_fence(&mut self, name: &TenantName, old: TenantRecord, stored: Generation) {
        let (generation, seen) = (after(old.generation.max(stored)), old.seen.max(stored));
        self.fences.insert(name.clone(), Fence::Writing);
        self.interrupted.insert(name.clone());
        self.put(name, TenantRecord { life: Life::Unknown, generation, seen, ..old });
    }

    /// What a deletion must name to delete the present tenant: 0 for one whose index is unreadable
    /// and that has no confirmed route. `None` while the request must wait for the record to change.
    pub(crate) fn incarnation_to_delete(
        &mut self,
        name: &TenantName,
    ) -> Result<Option<Incarnation>, Error> {
        let record = self.record(name).filter(|record| record.life != Life::Deleted).cloned();
        let Some(record) = record else {
            return self.deny_once_fenced(name).map(|()| None);
        };
        Ok(match record.life {
            Life::Attaching(it) | Life::Attached(it) if self.is_confirmed(name) => Some(it),
            _ if self.index_damage(name).is_some() => Some(Incarnation(0)),
            Life::Deleting(it) => Some(it),
            // An attach is refused for want of room only once it has found that incarnation.
            Life::Attaching(it) if !self.may_have_room(name, record.server) => Some(it),
            // Only an owner can delete it, so any server that is well may now finish the creation.
            Life::Creating(_) if record.pin.is_some() => {
                self.put(name, TenantRecord { pin: None, ..record });
                None
            }
            _ => None,
        })
    }

    /// Takes the next step of a deletion. True once the tenant is gone, and false while the request
    /// must wait for the record to change. The caller asks [`Placement::missing_ticket`] first.
    pub(crate) fn delete(
        &mut self,
        name: &TenantName,
        request: &mut Deletion,
    ) -> Result<bool, Error> {
        let record = self.record(name).filter(|record| record.life != Life::Deleted).cloned();
        let Some(record) = record else {
            return match request.ordered_in {
                None => self.deny_once_fenced(name).map(|()| false),
                Some(_) => Ok(self.knows(name)),
            };
        };
        if request.ordered_in.is_some_and(|generation| record.seen > generation) {
            // The name has been created again already.
            return Ok(true);
        }
        let (damage, is_confirmed) = (self.index_damage(name).cloned(), self.is_confirmed(name));
        let present = match record.life {
            Life::Attaching(it) | Life::Attached(it) | Life::Deleting(it) => Some(it),
            // A tenant that is being created has no route yet, so no user can have meant it.
            Life::Creating(_) => Some(Incarnation(record.generation.0)),
            _ => None,
        };
        if let Some((present, meant)) = present.zip(request.meant)
            && (present != meant && is_confirmed && damage.is_none())
        {
            return Err(Error::conflict(format!(
                "{name} is incarnation {present}, not {meant}; delete again to remove that"
            )));
        }
        match (record.life, damage) {
            (_, Some(damage)) if !request.force => {
                let why = format!("{}; only force deletes such a tenant", damage.message);
                return Err(Error::corrupt(why));
            }
            (_, Some(_)) => {
                // A user who names 0 found no route, and means whichever tenant is unreadable.
                let meant = request.meant.filter(|meant| meant.0 > 0);
                if let Life::Attaching(present) = record.life
                    && meant.is_some_and(|meant| present > meant)
                {
                    return Err(Error::conflict(format!("{name} is now incarnation {present}")));
                }
                self.force(name, record, request, Forced::Unreadable(meant));
            }
            (Life::Attaching(present), None)
                if request.force && !self.may_have_room(name, record.server) =>
            {
                if request.meant.is_some_and(|meant| meant.0 > 0 && meant != present) {
                    return Err(Error::conflict(format!("{name} is now incarnation {present}")));
                }
                request.meant = Some(present);
                self.force(name, record, request, Forced::Unfit(present));
            }
            (Life::Attached(present), None) if is_confirmed => {
                request.meant = Some(present);
                request.ordered_in.get_or_insert(record.generation);
                tracing::info!(tenant = %name, incarnation = %present, "deleting on request");
                self.unfenced.insert(name.clone());
                self.put(name, TenantRecord { life: Life::Deleting(present), ..record });
            }
            // This request shares the order of another.
            (Life::Deleting(present), None) if request.meant.is_none_or(|it| it == present) => {
                request.meant = Some(present);
                request.ordered_in.get_or_insert(record.generation);
            }
            // Only an owner can delete it, so any server that is well may now finish the creation.
            (Life::Creating(_), None) if record.pin.is_some() => {
                self.put(name, TenantRecord { pin: None, ..record });
            }
            _ => {}
        }
        Ok(false)
    }

    fn force(
        &mut self,
        name: &TenantName,
        mut record: TenantRecord,
        request: &mut Deletion,
        forced: Forced,
    ) {
        request.ordered_in.get_or_insert(record.generation);
        tracing::warn!(tenant = %name, index = ?forced, "deleting by force");
        release(&mut record);
        // The record's generation may be older than its floor.
        let generation = after(record.generation.max(record.floors.highest().generation));
        let life = Life::ForceDeleting(forced);
        self.put(name, TenantRecord { life, generation, pin: None, ..record });
    }
}

fn no_server() -> Error {
    Error::unavailable("no server has registered with this controller yet")
}
