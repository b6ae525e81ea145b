//! What to ask of servers next, and what their answers mean.
//!
//! The next call for a name follows from its record and the roster alone.

use tidewell_protocol::control::{Intent, Outcome};
use tidewell_types::{Error, Generation, Incarnation, TenantName};
use tokio::time::Instant;

use super::{Fence, Placement, after, intent, reissue, release};
use crate::records::{Forced, Life, TenantRecord};
use crate::roster::Run;

/// One purge follows the tombstone. Another, much later, finds the writes that were still under way.
const PURGES: u8 = 2;

/// Something to ask of a server, to bring one name nearer to what is wanted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Call {
    pub(crate) tenant: TenantName,
    pub(crate) generation: Generation,
    pub(crate) action: Action,
    pub(crate) run: Run,
    /// For a call that writes the index, the registration that it follows. Others outlast one.
    pub(crate) attempt: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Attach(Intent),
    Detach,
    Delete(Incarnation),
    ForceDelete(Forced),
    Purge {
        left: u8,
    },
    /// With `fence`, a creation in the call's generation or an earlier one is kept out first.
    Inspect {
        fence: bool,
    },
}

impl Placement {
    /// Takes a create away from a server that is not well, unless the user chose that server.
    /// Such a create waits for the server to be failed over. Any attach leaves a server that has no room.
    pub(crate) fn hand_over_if_stuck(&mut self, name: &TenantName, now: Instant) {
        self.hand_over_if_refused(name, now);
        if let Some(record @ TenantRecord { life: Life::Creating(_), pin: None, .. }) =
            self.record(name)
            && !self.roster.is_well(record.server, now)
            && let Some(server) = self.roster.lightest_taker(now)
        {
            let mut record = record.clone();
            release(&mut record);
            self.put(name, TenantRecord { server, generation: after(record.generation), ..record });
        }
    }

    /// Lets the second purges begin whose time has come.
    pub(crate) fn end_rests(&mut self, now: Instant) {
        let until = now + self.timing.second_purge;
        for (name, _) in self.resting.extract_if(.., |_, due| *due.get_or_insert(until) <= now) {
            self.unfinished.entry(name).or_default();
        }
    }

    pub(super) fn needs_purge(&self, name: &TenantName, record: &TenantRecord) -> bool {
        record.purges > 0 && !self.resting.contains_key(name)
    }

    /// What to ask next for this name. A former owner is told late, and only while it is in touch.
    pub(crate) fn next_call(&self, name: &TenantName, now: Instant) -> Option<Call> {
        let record = self.tenants.get(name)?;
        let call = |action, server, generation| {
            let run = self.roster.run(server)?;
            let writes =
                matches!(action, Action::Attach(_) | Action::Delete(_) | Action::ForceDelete(_));
            let attempt = writes.then(|| self.roster.attempt(server));
            Some(Call { tenant: name.clone(), generation, action, run, attempt })
        };
        let of_anyone = |action| {
            let own = Some(record.server).filter(|&id| self.roster.is_well(id, now));
            let server = own.or_else(|| self.roster.helpers(now).next()).unwrap_or(record.server);
            call(action, server, record.generation)
        };
        let former = record.former.iter().find(|(id, _)| self.roster.may_take_calls(*id, now));
        // No attach of an unreadable index may ever succeed, and a drain waits for the detach.
        let is_due =
            matches!(record.life, Life::Attached(_) | Life::Deleted) || self.is_unattachable(name);
        if let Some(&(server, generation)) = former.filter(|_| is_due) {
            return call(Action::Detach, server, generation);
        }
        match record.life {
            Life::Attaching(_) if self.must_let_residents_pass(name, now) => None,
            Life::Creating(_) | Life::Attaching(_) => {
                call(Action::Attach(intent(record)?), record.server, record.generation)
            }
            Life::Deleting(meant) => call(Action::Delete(meant), record.server, record.generation),
            Life::ForceDeleting(meant) => of_anyone(Action::ForceDelete(meant)),
            Life::Unknown => of_anyone(Action::Inspect { fence: self.interrupted.contains(name) }),
            Life::Attached(_) | Life::Deleted if self.needs_purge(name, record) => {
                of_anyone(Action::Purge { left: record.purges })
            }
            Life::Attached(_) | Life::Deleted => None,
        }
    }

    /// Takes in a server's answer to a call. The outcome of a detach changes no record.
    pub(crate) fn answered(&mut self, call: &Call, outcome: Option<Outcome>, now: Instant) {
        let Some(mut record) = self.tenants.get(&call.tenant).cloned() else { return };
        match (call.action, record.life, outcome) {
            (Action::Detach, ..) => {
                record.former.retain(|&former| former != (call.run.server, call.generation));
            }
            _ if record.generation != call.generation => return,
            (Action::Purge { left }, ..) if left == record.purges => record.purges -= 1,

            (Action::Attach(_), Life::Creating(_), Some(Outcome::Deleted { stored })) => {
                // This leader has confirmed no deletion since the request, so the request stands.
                record.seen = record.seen.max(stored);
                reissue(&mut record, stored);
            }
            (
                Action::Attach(_),
                Life::Creating(_) | Life::Attaching(_) | Life::Attached(_),
                Some(outcome),
            ) => match outcome {
                Outcome::Attached { incarnation } => record.life = Life::Attached(incarnation),
                Outcome::Superseded { stored } => reissue(&mut record, stored),
                // The record is older than a deletion, and perhaps than a later create.
                Outcome::Deleted { .. } | Outcome::Found { .. } => {
                    (record.life, record.pin) = (Life::Unknown, None);
                }
                Outcome::Ended { .. } => return,
            },

            // The call may have lacked a floor, so it is made again.
            (Action::Inspect { .. }, Life::Unknown, Some(Outcome::Deleted { .. }))
                if self.doubted.remove(&call.tenant) => {}
            (Action::Delete(_), Life::Deleting(_), Some(outcome))
            | (Action::ForceDelete(_), Life::ForceDeleting(_), Some(outcome))
            | (Action::Inspect { .. }, Life::Unknown, Some(outcome)) => match outcome {
                Outcome::Deleted { stored } => {
                    match (call.action, self.fences.get(&call.tenant)) {
                        (Action::Inspect { .. }, Some(Fence::Reading)) => {
                            return self.write_fence(&call.tenant, record, stored);
                        }
                        (Action::Inspect { .. }, None) => {}
                        _ => _ = self.fences.insert(call.tenant.clone(), Fence::Written),
                    }
                    release(&mut record);
                    (record.life, record.purges) = (Life::Deleted, PURGES);
                    record.generation = record.generation.max(stored);
                    record.seen = record.seen.max(stored);
                }
                Outcome::Found { incarnation, stored } => {
                    self.adopt(&mut record, incarnation, stored, now);
                    self.carry_acceptance(&call.tenant, stored, record.generation);
                    self.unfenced.insert(call.tenant.clone());
                }
                Outcome::Superseded { stored } => reissue(&mut record, stored),
                Outcome::Attached { .. } | Outcome::Ended { .. } => return,
            },
            _ => return,
        }
        self.put(&call.tenant, record);
    }

    /// Gives an owner to a tenant that the store has and the records had not.
    fn adopt(
        &self,
        record: &mut TenantRecord,
        found: Incarnation,
        stored: Generation,
        now: Instant,
    ) {
        if record.generation > Generation(0) {
            // The name may have been deleted since the record was true, and not purged.
            record.purges = PURGES;
        }
        release(record);
        record.life = Life::Attaching(found);
        // The name's objects may have shown a generation that its index no longer has.
        record.floors.raise((stored, 0).into());
        // A creation that a restart interrupted still has the pin that its user chose.
        let pinned = self.roster.takers(now).find(|&id| Some(id) == record.pin);
        record.server = pinned.or_else(|| self.roster.first_owner(now)).unwrap_or(record.server);
        reissue(record, stored);
    }

    /// Remembers why a call failed, for those who wait on it in vain.
    pub(crate) fn failed(&mut self, call: &Call, why: Error) {
        if let Some(failure) = self.unfinished.get_mut(&call.tenant) {
            *failure = Some(why);
        }
    }
}
