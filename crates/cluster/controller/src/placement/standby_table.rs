//! Which server stands by for which tenant, in both directions.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewell_types::{ServerId, TenantName};

use crate::weight::Weight;

#[derive(Default)]
pub(super) struct Standbys {
    pub(super) of_tenant: HashMap<TenantName, ServerId>,
    pub(super) on_server: HashMap<ServerId, BTreeSet<TenantName>>,
    /// For each owner, the weight that its loss would bring to each standby.
    pub(super) pledged: HashMap<ServerId, BTreeMap<ServerId, Weight>>,
}

impl Standbys {
    pub(super) fn of(&self, name: &TenantName) -> Option<ServerId> {
        self.of_tenant.get(name).copied()
    }

    pub(super) fn set(&mut self, name: &TenantName, standby: Option<ServerId>) {
        if self.of(name) == standby {
            return;
        }
        if let Some(old) = self.of_tenant.remove(name) {
            self.on_server.entry(old).or_default().remove(name);
        }
        if let Some(new) = standby {
            self.of_tenant.insert(name.clone(), new);
            self.on_server.entry(new).or_default().insert(name.clone());
        }
    }

    /// Notes that a tenant has a new owner, or none.
    pub(super) fn note_move(&mut self, name: &TenantName, owner: Option<ServerId>) {
        if owner.is_none() || owner == self.of(name) {
            self.set(name, None);
        }
    }
}
