//! Which creations, deletions and undeletes of one name may still take effect.
//!
//! A request can be delayed for any time on its way to a controller, so the clients cannot tell
//! which are still open. The model therefore goes by the line that a leader logs as it takes one.

use tidewell_types::{Generation, Lsn, TenantName, TenantSettings};

use crate::tally::{count, demand};

#[derive(Default)]
pub struct Requests {
    /// Whether a leader has taken a request to create since the last tombstone was written.
    may_create: bool,
    /// The same for a request to undelete.
    may_undelete: bool,
    /// The true Unix second until which the latest deletion keeps its tenant. `None` for a purge.
    pub(super) kept_until_seconds: Option<u64>,
    /// The settings of every request to create since the last deletion. No earlier one may act.
    settings_sent: Vec<TenantSettings>,
    /// The parent and the position, unless that is the newest, of every such request to branch.
    pub branches_sent: Vec<(TenantName, Option<Lsn>)>,
    /// The position, unless it is an undo, and the end of the grace of every request to restore.
    pub(super) restores_sent: Vec<(Option<Lsn>, u64)>,
    /// Whether a leader has ordered a deletion, and no route has shown that it was dropped.
    may_delete: bool,
    last_deletion: DeletionOrder,
    /// Set by a fault that wants the operator to ask for a deletion at once, and then to give up.
    pub is_deletion_wanted: bool,
}

#[derive(Clone, Copy, Default)]
pub struct DeletionOrder {
    serial: u64,
    /// The leader that took the request confirms routes up to this generation while the owner
    /// flushes for the deletion. It is `None` once another term has begun.
    flushing_generation: Option<Generation>,
}

impl Requests {
    pub fn sending_creation(&mut self, settings: TenantSettings) {
        self.settings_sent.push(settings);
    }

    pub fn creation_ordered(&mut self) {
        self.may_create = true;
    }

    pub fn undelete_ordered(&mut self) {
        self.may_undelete = true;
    }

    pub fn deletion_ordered(&mut self, head_generation: Generation) {
        self.may_delete = true;
        self.last_deletion.serial += 1;
        self.last_deletion.flushing_generation = Some(head_generation);
    }

    pub(super) fn term_began(&mut self) {
        self.last_deletion.flushing_generation = None;
    }

    pub fn last_deletion(&self) -> DeletionOrder {
        self.last_deletion
    }

    /// Notes a confirmed route to `generation`, which was asked for when `deletion` was the last.
    pub fn route_confirmed(&mut self, generation: Generation, deletion: DeletionOrder) {
        let is_dropped = Some(generation) > deletion.flushing_generation;
        if self.may_delete && is_dropped && deletion.serial == self.last_deletion.serial {
            count("reached: a route was confirmed after a deletion had been dropped");
            self.may_delete = false;
        }
    }

    pub(super) fn undelete_written(&self, name: &TenantName) {
        demand!(self.may_undelete, "Names", "{name} was undeleted, and nobody has asked for that");
    }

    pub(super) fn branch_written(&self, name: &TenantName) {
        demand!(self.may_create, "Names", "{name} is back, and nobody has asked for that");
    }

    pub(super) fn creation_written(&self, name: &TenantName, settings: TenantSettings) {
        demand!(self.may_create, "Names", "{name} is back, and nobody has asked for that");
        demand!(
            self.settings_sent.contains(&settings),
            "Names",
            "{name} was created with {settings:?}, which nobody has asked for"
        );
    }

    pub(super) fn tombstone_written(&mut self, name: &TenantName) {
        demand!(self.may_delete, "Names", "{name} was deleted by an order that had been dropped");
        self.settings_sent.clear();
        self.branches_sent.clear();
        self.may_create = false;
        self.may_undelete = false;
        self.may_delete = false;
    }
}
