//! The revocations that this leader relies on (S5). The revoker does their I/O.
//!
//! A name is revoked only below the generation of an attach that has been ordered, so no revoked
//! attachment is ever renewed again. Revoking on mere suspicion, ahead of the verdict, would go in
//! [`Placement::make_revocations`], and would need a way to resume the renewals.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_types::{Generation, Revocation, RevocationId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::tenant::Event;

/// For how long from its making a leader relies on a revocation. Servers ignore one after 10 s.
pub(crate) const RELIANCE: Duration = Duration::from_secs(9);

#[derive(Default)]
pub(super) struct Revocations(BTreeMap<RevocationId, Standing>);

struct Standing {
    revocation: Revocation,
    relied_on_until: Instant,
    is_effective: bool,
}

impl Revocations {
    fn relied_on(&self, now: Instant) -> impl Iterator<Item = &Standing> {
        self.0.values().filter(move |it| now < it.relied_on_until)
    }

    /// The highest generation of the name that an effective revocation covers.
    pub(super) fn effective_for(&self, name: &TenantName, now: Instant) -> Option<Generation> {
        let effective = self.relied_on(now).filter(|it| it.is_effective);
        effective.filter_map(|it| it.revocation.names.get(name).copied()).max()
    }
}

impl Placement {
    /// Revokes those of `names` that need it and are not covered yet. The revocations are saved
    /// with the records, and the caller has them written to the bucket.
    pub(crate) fn make_revocations(
        &mut self,
        names: &[TenantName],
        now: Instant,
    ) -> Vec<Revocation> {
        let uncovered = |name: &TenantName| {
            let generation = self.tenant(name)?.wanted_revocation(&self.roster, now)?;
            let mut standing = self.revocations.relied_on(now);
            let is_covered = standing.any(|it| it.revocation.covers(name, generation));
            (!is_covered).then(|| (name.clone(), generation))
        };
        let wanted: Vec<_> = names.iter().filter_map(uncovered).collect();
        for (name, _) in &wanted {
            self.apply(name, Event::Revoked, now);
        }
        let mut made = Vec::new();
        for names in wanted.chunks(Revocation::MOST_NAMES) {
            let id = RevocationId(self.random.u128(..));
            let revocation = Revocation { id, names: names.iter().cloned().collect() };
            self.unsaved.revocations.push(revocation.clone());
            made.push(revocation.clone());
            let standing =
                Standing { revocation, relied_on_until: now + RELIANCE, is_effective: false };
            self.revocations.0.insert(id, standing);
        }
        made
    }

    /// Notes that the wait has passed since both copies were confirmed, and that the records still
    /// had the revocation afterwards.
    pub(crate) fn make_effective(&mut self, id: RevocationId, now: Instant) {
        let Some(standing) = self.revocations.0.get_mut(&id) else { return };
        standing.is_effective = true;
        for name in Vec::from_iter(standing.revocation.names.keys().cloned()) {
            self.apply(&name, Event::Tick, now);
        }
    }

    /// Whether any attachment that the revocation was made for has yet to open.
    pub(crate) fn needs_revocation(&self, revocation: &Revocation) -> bool {
        revocation.names.iter().any(|(name, revoked)| {
            let tenant = &self.tenants[name];
            tenant.is_between_owners() && tenant.generation().0 - 1 == revoked.0
        })
    }

    /// Stops relying on a revocation, and removes it from the records.
    pub(crate) fn withdraw_revocation(&mut self, id: RevocationId) {
        self.revocations.0.remove(&id);
        self.unsaved.removed_revocations.push(id);
    }

    pub(crate) fn has_revocation(&self, id: RevocationId) -> bool {
        self.revocations.0.contains_key(&id)
    }
}
