//! The floor under each index that this process has written, or has been ordered to attach.
//!
//! A bucket that has been set back with its floor markers cannot show that, so the proof is kept outside
//! it too: here, and by the controller, to which the server reports it. A floor rises only with a write
//! that the store has confirmed.
//! It therefore stays true however late it is told, and losing it only weakens the check.
//!
//! A floor is *overtaken* when one of a later generation replaces it without descending from it. The pair may
//! be the only proof of a rollback (rule F10), which is lost with the records until a leader has judged it.
//! So each new leader is told the overtaken floors that this server has noted or written. Those of orders are
//! not told again: a leader makes some up to have a note judged, and would answer them with another order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tidewell_types::{Floor, FloorSet, Generation, Incarnation, TenantName};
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
    /// The overtaken floors that are still to be reported. They go with their name's `unreported` ones.
    overtaken: BTreeMap<TenantName, BTreeSet<Floor>>,
}

#[derive(Default)]
struct Known {
    floors: FloorSet,
    /// This run's latest write, under each origin that the name had. Only a note has those, since only
    /// a note is meant to outlast a restore unseen.
    written: FloorSet,
    /// The floors of the last run's note and of this run's earlier writes, until a write descends from them.
    earlier: BTreeSet<Floor>,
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

    /// Those that this server has noted or written, and that `floors` have overtaken.
    fn overtaken(&self) -> impl Iterator<Item = Floor> {
        let own = self.earlier.iter().copied().chain(self.written.iter());
        own.filter(|&own| self.floors.iter().any(|later| overtakes(later, own)))
    }
}

/// Whether `later` is of a later generation than `floor`, and yet has no higher sequence number.
fn overtakes(later: Floor, floor: Floor) -> bool {
    floor.generation < later.generation && floor.sequence >= later.sequence.max(1)
}

impl Floors {
    /// Takes in a floor from the note that the last run left in the server's directory.
    pub fn recall(&self, tenant: &TenantName, floor: Floor) {
        let mut state = self.state.lock();
        let known = state.known.entry(tenant.clone()).or_default();
        known.floors.raise(floor);
        known.earlier.insert(floor);
    }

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
    /// Overtaken floors stay, as a note does whose tenant never came.
    pub fn forget(&self, tenant: &TenantName, generation: Generation) {
        let known = &mut self.state.lock().known;
        let Some(left) = known.get_mut(tenant).filter(|it| it.generation <= generation) else {
            return;
        };
        let earlier = BTreeSet::from_iter(left.overtaken());
        *left = Known { floors: earlier.iter().copied().collect(), earlier, ..Known::default() };
        if left.earlier.is_empty() {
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
        let noted = needed.flat_map(|(name, known)| {
            let floors = known.to_note();
            named(name, BTreeSet::from_iter(known.overtaken().chain(floors.iter())))
        });
        noted.collect()
    }

    /// The floors that the controller has yet to hear of, for up to `most` names.
    pub fn unreported(&self, most: usize) -> Vec<(TenantName, Floor)> {
        let State { unreported, overtaken, .. } = &*self.state.lock();
        let report = unreported.iter().take(most).flat_map(|(name, floors)| {
            named(name, overtaken.get(name).into_iter().flatten().copied().chain(floors.iter()))
        });
        report.collect()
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
            if let Some(left) = overtaken.get_mut(tenant) {
                left.remove(floor);
                if left.is_empty() {
                    overtaken.remove(tenant);
                }
            }
            let Some(left) = unreported.get_mut(tenant) else { continue };
            left.remove(*floor);
            // A floor may have been overtaken while the report was on its way.
            if left.is_empty() && !overtaken.contains_key(tenant) {
                unreported.remove(tenant);
            }
        }
        self.unreported_count.set(unreported.len() as i64);
    }

    /// Has them all reported again, to a leader whose records may be old.
    pub fn report_again(&self) {
        let State { known, unreported, overtaken } = &mut *self.state.lock();
        for (tenant, known) in known.iter().filter(|(_, known)| !known.floors.is_empty()) {
            unreported.insert(tenant.clone(), known.floors.clone());
            for lost in known.overtaken() {
                overtaken.entry(tenant.clone()).or_default().insert(lost);
            }
        }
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
            known.earlier.extend(known.written.iter().filter(|&it| overtakes(floor, it)));
            known.earlier.retain(|&it| overtakes(floor, it));
            known.written = origins.iter().map(|&it| Floor { origin: Some(it), ..floor }).collect();
        }
        known.generation = known.generation.max(floor.generation);
        let replaced = unreported.remove(tenant).unwrap_or_default();
        // A floor above the write's generation has come with an order for the next attach, and is no news.
        let news = known.floors.iter().filter(|it| it.generation <= floor.generation);
        unreported.insert(tenant.clone(), replaced.iter().chain(news).chain([floor]).collect());
        for lost in replaced.iter().filter(|&it| overtakes(floor, it)) {
            overtaken.entry(tenant.clone()).or_default().insert(lost);
        }
        self.announce(unreported.len());
    }

    /// Drops the earlier floors that an attach has found to be of another tenant of the name. They show
    /// no rollback of this one. `origins` is just 0 if the name has none, and then rules out no floor.
    pub(crate) fn drop_those_of_other_tenants(
        &self,
        tenant: &TenantName,
        incarnation: Incarnation,
        origins: &[u64],
    ) {
        let is_foreign = |origin| origins != [0] && !origins.contains(&origin);
        if let Some(Known { earlier, .. }) = self.state.lock().known.get_mut(tenant) {
            earlier.retain(|it| {
                it.generation.0 >= incarnation.0 && !it.origin.is_some_and(is_foreign)
            });
        }
    }

    fn announce(&self, unreported: usize) {
        self.unreported_count.set(unreported as i64);
        self.has_news.notify_one();
    }
}

fn named(name: &TenantName, floors: impl IntoIterator<Item = Floor>) -> Vec<(TenantName, Floor)> {
    floors.into_iter().map(|floor| (name.clone(), floor)).collect()
}
