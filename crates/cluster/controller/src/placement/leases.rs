//! Keeps each server's copy of its lease list up to date.
//!
//! The list itself follows from the names' states. Only the changes that a server has not yet
//! acknowledged are kept, so a renewal with nothing new costs the same for any number of tenants.

use std::collections::{BTreeMap, HashMap};

use tidewell_types::{Generation, ServerId, TenantName};

use crate::tenant::Owner;

#[derive(Default)]
pub(super) struct LeaseLists(HashMap<ServerId, LeaseList>);

#[derive(Default)]
struct LeaseList {
    serial: u64,
    /// Each name's present entry, with the serial number of its last change.
    unacknowledged: BTreeMap<TenantName, (u64, Option<Generation>)>,
}

impl LeaseLists {
    /// Empties a server's list, for a new session.
    pub(super) fn reset(&mut self, server: ServerId) {
        self.0.remove(&server);
    }

    pub(super) fn note_change(
        &mut self,
        name: &TenantName,
        old: Option<Owner>,
        new: Option<Owner>,
    ) {
        if old == new {
            return;
        }
        let removal = old.map(|it| (it.server, None));
        let entry = new.map(|it| (it.server, Some(it.generation)));
        for (server, generation) in removal.into_iter().chain(entry) {
            let list = self.0.entry(server).or_default();
            list.serial += 1;
            list.unacknowledged.insert(name.clone(), (list.serial, generation));
        }
    }

    /// The list's serial number, and its changes since the one that the server has applied.
    pub(super) fn changes_since(
        &mut self,
        server: ServerId,
        applied: u64,
    ) -> (u64, Vec<(TenantName, Option<Generation>)>) {
        let list = self.0.entry(server).or_default();
        list.unacknowledged.retain(|_, &mut (serial, _)| serial > applied);
        let changes = list.unacknowledged.iter().map(|(name, &(_, entry))| (name.clone(), entry));
        (list.serial, changes.collect())
    }
}
