//! The floor under each index that this process has written, or has been ordered to attach.
//!
//! A bucket that has been set back with its floor markers cannot show that, so the proof is kept outside
//! it too: here, and by the controller, to which the server reports it. A floor rises only with a write
//! that the store has confirmed.
//! It therefore stays true however late it is told, and losing it only weakens the check.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tidewell_types::{Floor, FloorSet, Generation, TenantName};
use tokio::sync::Notify;

/// Says whether an operator's request to accept a rollback of the tenant was running after the call began.
pub type AcceptanceCheck = Arc<dyn Fn(TenantName) -> BoxFuture<'static, bool> + Send + Sync>;

/// See the module's description.
#[derive(Default)]
pub struct Floors {
    state: Mutex<State>,
    has_news: Notify,
    acceptance_check: Mutex<Option<AcceptanceCheck>>,
    pub(crate) unreported_count: Gauge,
}

#[derive(Default)]
struct State {
    known: BTreeMap<TenantName, Known>,
    unreported: BTreeMap<TenantName, FloorSet>,
    /// Unreported floors that a write has replaced without descending from them. They are reported with
    /// their successors, since they may be the only proof of a rollback (rule F10).
    overtaken: BTreeMap<TenantName, FloorSet>,
}

#[derive(Default)]
struct Known {
    floors: FloorSet,
    /// This run's latest write, under each origin that the name had. Only a note has those, since only
    /// a note is meant to outlast a restore unseen.
    written: FloorSet,
    /// The latest attachment that needs it.
    generation: Generation,
    /// The generation that may attach whatever it finds.
    waived_in: Option<Generation>,
}

impl Known {
    fn to_note(&self) -> FloorSet {
        let written = self.written.highest().without_origin();
        self.floors.iter().filter(|&floor| floor != written).chain(self.written.iter()).collect()
    }
}

impl Floors {
    /// Takes in what the controller knows, before an attach in `generation`. `None` means that an
    /// operator has accepted a rollback.
    pub fn expect(&self, tenant: &TenantName, generation: Generation, floor: Option<Floor>) {
        let mut state = self.state.lock();
        let known = state.known.entry(tenant.clone()).or_default();
        known.generation = known.generation.max(generation);
        match floor {
            Some(floor) => _ = known.floors.raise(floor),
            None => known.waived_in = known.waived_in.max(Some(generation)),
        }
    }

    /// Has each attach that is about to give up history ask `check` first.
    pub fn check_acceptances_with(&self, check: AcceptanceCheck) {
        *self.acceptance_check.lock() = Some(check);
    }

    /// Whether the acceptance that an order has brought still stands. If not, `generation` must reach
    /// the floors from now on.
    pub(crate) async fn confirm_acceptance(
        &self,
        tenant: &TenantName,
        generation: Generation,
    ) -> bool {
        let Some(check) = self.acceptance_check.lock().clone() else { return true };
        let stands = check(tenant.clone()).await;
        if !stands && let Some(known) = self.state.lock().known.get_mut(tenant) {
            known.waived_in.take_if(|waived| *waived == generation);
        }
        stands
    }

    /// Drops the floor of a tenant that has left, unless a later generation has brought it back.
    pub fn forget(&self, tenant: &TenantName, generation: Generation) {
        let known = &mut self.state.lock().known;
        if known.get(tenant).is_some_and(|known| known.generation <= generation) {
            known.remove(tenant);
        }
    }

    /// The floors to hand on to the next run, in order of name. One that no attachment of this run
    /// needs is left out once it has been reported, or every run would hand it on for ever.
    pub fn to_hand_on(&self) -> Vec<(TenantName, Floor)> {
        let State { known, unreported, .. } = &*self.state.lock();
        let needed = known.iter().filter(|(name, known)| {
            known.generation > Generation(0) || unreported.contains_key(*name)
        });
        needed.flat_map(|(name, known)| named(name, &known.to_note())).collect()
    }

    /// The floors that the controller has yet to hear of, for up to `most` names.
    pub fn unreported(&self, most: usize) -> Vec<(TenantName, Floor)> {
        let State { unreported, overtaken, .. } = &*self.state.lock();
        let sets = unreported.iter().take(most);
        let sets = sets.flat_map(|set| overtaken.get_key_value(set.0).into_iter().chain([set]));
        sets.flat_map(|(name, floors)| named(name, floors)).collect()
    }

    /// Resolves once there are any. For one caller only.
    pub async fn has_unreported(&self) {
        while self.state.lock().unreported.is_empty() {
            self.has_news.notified().await;
        }
    }

    /// Notes that the controller has these.
    pub fn reported(&self, floors: &[(TenantName, Floor)]) {
        let State { unreported, overtaken, .. } = &mut *self.state.lock();
        for (tenant, floor) in floors {
            for sets in [&mut *unreported, &mut *overtaken] {
                let Some(left) = sets.get_mut(tenant) else { continue };
                left.remove(*floor);
                if left.is_empty() {
                    sets.remove(tenant);
                }
            }
        }
        self.unreported_count.set(unreported.len() as i64);
    }

    /// Has them all reported again, to a leader whose records may be old.
    pub fn report_again(&self) {
        let State { known, unreported, .. } = &mut *self.state.lock();
        let known = known.iter().filter(|(_, known)| !known.floors.is_empty());
        unreported.extend(known.map(|(tenant, known)| (tenant.clone(), known.floors.clone())));
        self.announce(unreported.len());
    }

    /// The floors for an attach in `generation`, and whether it must find that they have been reached.
    pub(crate) fn of(&self, tenant: &TenantName, generation: Generation) -> (FloorSet, bool) {
        match self.state.lock().known.get(tenant) {
            Some(known) => (known.floors.clone(), known.waived_in != Some(generation)),
            None => (FloorSet::default(), true),
        }
    }

    /// Notes a write of the index that the store has confirmed.
    pub(crate) fn raise(&self, tenant: &TenantName, floor: Floor, origins: &[u64]) {
        let State { known, unreported, overtaken } = &mut *self.state.lock();
        let known = known.entry(tenant.clone()).or_default();
        known.floors.raise(floor);
        for &origin in origins {
            known.floors.raise(Floor { origin: Some(origin), ..Floor::default() });
        }
        if floor > known.written.highest() {
            known.written = origins.iter().map(|&it| Floor { origin: Some(it), ..floor }).collect();
        }
        known.generation = known.generation.max(floor.generation);
        let replaced = unreported.insert(tenant.clone(), known.floors.clone()).unwrap_or_default();
        for lost in replaced.iter() {
            if lost.generation < floor.generation && lost.sequence >= floor.sequence.max(1) {
                overtaken.entry(tenant.clone()).or_default().raise(lost);
            }
        }
        self.announce(unreported.len());
    }

    fn announce(&self, unreported: usize) {
        self.unreported_count.set(unreported as i64);
        self.has_news.notify_one();
    }
}

fn named(name: &TenantName, floors: &FloorSet) -> Vec<(TenantName, Floor)> {
    floors.iter().map(|floor| (name.clone(), floor)).collect()
}
