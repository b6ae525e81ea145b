//! The revocations that this leader relies on (S5). The revoker does their I/O.
//!
//! Most cover only generations below an attach that has been ordered, which nobody will renew again.
//! Those of a suspected server cover its present attachments, so that the wait has begun when the
//! verdict comes. The leader must not renew what it has revoked (S2). So it withdraws such a
//! revocation before it answers that server's next heartbeat, and before it lists anything that the
//! revocation covers for any other.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tidewell_types::{Generation, Revocation, RevocationId, ServerId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::health::Suspicion;
use crate::tenant::Event;

/// For how long from its making a leader relies on a revocation. Servers ignore one after 10 s.
pub(crate) const RELIANCE: Duration = Duration::from_secs(9);

#[derive(Default)]
pub(super) struct Revocations {
    by_id: BTreeMap<RevocationId, Standing>,
    /// Each step of a name looks here, and the restart of a cluster makes a hundred revocations at once.
    by_name: HashMap<TenantName, Vec<(RevocationId, Generation)>>,
}

struct Standing {
    revocation: Revocation,
    relied_on_until: Instant,
    is_in_bucket: bool,
    is_effective: bool,
    /// The server whose present attachments it covers, until the suspicion of that has ended.
    suspect: Option<ServerId>,
}

impl Revocations {
    fn insert(&mut self, standing: Standing) {
        let Revocation { id, names, .. } = &standing.revocation;
        for (name, &generation) in names {
            self.by_name
                .entry(name.clone())
                .or_insert_with(|| Vec::with_capacity(1))
                .push((*id, generation));
        }
        self.by_id.insert(*id, standing);
    }

    fn remove(&mut self, id: RevocationId) {
        let removed = self.by_id.remove(&id);
        for name in removed.iter().flat_map(|it| it.revocation.names.keys()) {
            let Some(others) = self.by_name.get_mut(name) else { continue };
            others.retain(|&(other, _)| other != id);
            if others.is_empty() {
                self.by_name.remove(name);
            }
        }
    }

    /// The revocations of a name, each with the highest generation that it covers.
    fn of(&self, name: &TenantName) -> impl Iterator<Item = (&Standing, Generation)> {
        let listed = self.by_name.get(name).into_iter().flatten();
        listed.map(|(id, generation)| (&self.by_id[id], *generation))
    }

    fn relied_on(
        &self,
        name: &TenantName,
        now: Instant,
    ) -> impl Iterator<Item = (&Standing, Generation)> {
        self.of(name).filter(move |(it, _)| now < it.relied_on_until)
    }

    fn ids(&self, is_meant: impl Fn(&Standing) -> bool) -> Vec<RevocationId> {
        self.by_id.values().filter(|it| is_meant(it)).map(|it| it.revocation.id).collect()
    }

    /// Whether the store has confirmed every revocation that was made on suspicion of the server.
    pub(super) fn are_in_bucket(&self, suspect: ServerId) -> bool {
        self.by_id.values().all(|it| it.suspect != Some(suspect) || it.is_in_bucket)
    }

    /// The highest generation of the name that an effective revocation covers.
    pub(super) fn effective_for(&self, name: &TenantName, now: Instant) -> Option<Generation> {
        let effective = self.relied_on(name, now).filter(|(it, _)| it.is_effective);
        effective.map(|(_, revoked)| revoked).max()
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
            let mut standing = self.revocations.relied_on(name, now);
            let is_covered = standing.any(|(_, revoked)| generation <= revoked);
            (!is_covered).then(|| (name.clone(), generation))
        };
        let wanted: Vec<_> = names.iter().filter_map(uncovered).collect();
        for (name, _) in &wanted {
            self.apply(name, Event::Revoked, now);
        }
        self.revoke(&wanted, None, now)
    }

    /// Begins and ends suspicions, and revokes the tenants of the new suspects in the same way.
    pub(crate) fn revoke_suspects(&mut self, now: Instant) -> Vec<Revocation> {
        let suspects = self.roster.review_suspicions(now);
        for server in Vec::from_iter(self.revocations.by_id.values().filter_map(|it| it.suspect)) {
            match self.roster.suspicion(server) {
                Some(Suspicion::Suspected) => {}
                Some(Suspicion::Condemned) if self.roster.burden(server).tenants > 0 => {}
                _ => self.end_suspicion(server),
            }
        }
        let mut made = Vec::new();
        for server in suspects {
            // A tenant that is being moved may have an owner elsewhere, which is still renewed.
            let owned = self.owned_by(server).map(|(name, _)| name);
            let at_rest = owned.filter(|&name| self.tenants[name].is_at_rest());
            let wanted = at_rest.map(|name| (name.clone(), self.tenants[name].generation()));
            made.extend(self.revoke(&Vec::from_iter(wanted), Some(server), now));
        }
        made
    }

    /// Withdraws what was revoked on suspicion of the server, unless all of that has been replaced.
    pub(super) fn end_suspicion(&mut self, server: ServerId) {
        for id in self.revocations.ids(|it| it.suspect == Some(server)) {
            let Some(standing) = self.revocations.by_id.get_mut(&id) else { continue };
            standing.suspect = None;
            let is_still_wanted = standing.revocation.names.iter().any(|(name, &revoked)| {
                let tenant = &self.tenants[name];
                tenant.lease_holder().unwrap_or(tenant.newest()).generation <= revoked
            });
            if is_still_wanted {
                self.withdraw_revocation(id);
            }
        }
    }

    /// To be called before an attachment is listed for renewal.
    pub(super) fn withdraw_revocations_of(&mut self, name: &TenantName, generation: Generation) {
        let covering = self.revocations.of(name).filter(|&(_, revoked)| generation <= revoked);
        for id in Vec::from_iter(covering.map(|(it, _)| it.revocation.id)) {
            self.withdraw_revocation(id);
        }
    }

    fn revoke(
        &mut self,
        wanted: &[(TenantName, Generation)],
        suspect: Option<ServerId>,
        now: Instant,
    ) -> Vec<Revocation> {
        let mut made = Vec::new();
        for names in wanted.chunks(Revocation::MOST_NAMES) {
            let id = RevocationId(self.random.u128(..));
            let revocation = Revocation::new(id, names.iter().cloned().collect());
            self.unsaved.revocations.push(revocation.clone());
            made.push(revocation.clone());
            let standing = Standing {
                revocation,
                relied_on_until: now + RELIANCE,
                is_in_bucket: false,
                is_effective: false,
                suspect,
            };
            self.revocations.insert(standing);
        }
        made
    }

    pub(crate) fn note_in_bucket(&mut self, id: RevocationId) {
        self.revocations.by_id.entry(id).and_modify(|it| it.is_in_bucket = true);
    }

    /// Notes that the wait has passed since both copies were confirmed, and that the records still
    /// had the revocation afterwards.
    pub(crate) fn make_effective(&mut self, id: RevocationId, now: Instant) {
        let Some(standing) = self.revocations.by_id.get_mut(&id) else { return };
        standing.is_effective = true;
        for name in Vec::from_iter(standing.revocation.names.keys().cloned()) {
            self.apply(&name, Event::Tick, now);
        }
    }

    /// Whether a verdict, or any attachment that the revocation was made for, is still to come. It
    /// takes names that are done with out of the caller's copy, so that no call looks at them again.
    pub(crate) fn needs_revocation(&self, remaining: &mut Revocation) -> bool {
        let Some(standing) = self.revocations.by_id.get(&remaining.id) else { return false };
        while standing.suspect.is_none() {
            let Some(first) = remaining.names.first_entry() else { return false };
            let tenant = &self.tenants[first.key()];
            if tenant.is_between_owners() && tenant.generation().0 - 1 == first.get().0 {
                break;
            }
            first.remove();
        }
        true
    }

    /// Stops relying on a revocation, and removes it from the records.
    pub(crate) fn withdraw_revocation(&mut self, id: RevocationId) {
        self.revocations.remove(id);
        self.unsaved.removed_revocations.push(id);
    }

    pub(crate) fn revocation_ids(&self) -> Vec<RevocationId> {
        self.revocations.ids(|_| true)
    }

    pub(crate) fn has_revocation(&self, id: RevocationId) -> bool {
        self.revocations.by_id.contains_key(&id)
    }
}
