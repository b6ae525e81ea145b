//! Decides whose upload goes next: a fair queue by bytes, with a share of the connections for each tenant.
//!
//! - Requests go in the order in which they would end if all tenants shared the link equally. So a
//!   modest tenant's layer passes the backlog of bulk writers, and nobody starves.
//! - A tenant may have as many requests in flight as there are places still free. A request is *extra*
//!   if its tenant has one in flight already, or if it has timed out before. Those together get three
//!   quarters of the places. So however many tenants' uploads are stuck, the others find a place.
//! - A request holds its place for longer after each timeout, and so counts for more. Otherwise small ones
//!   that are stuck would go before a large one that has timed out once, for hours.
//! - Only about one part has left this queue and still waits for the link, since the order is lost there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;
use tidewell_types::TenantName;

/// A request counts for at least this many bytes, since it takes a connection for a round trip.
const LEAST_COST: u64 = 64 << 10;
/// That grows fourfold with each timeout up to this many, and is then as much as the largest request.
const COUNTED_TIMEOUTS: u32 = 4;

/// When a request would end, in bytes that each tenant has been served, and its number.
type Rank = (u64, u64);
type Owner = Option<TenantName>;

pub(crate) struct UploadQueue(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    free_places: usize,
    /// The extra requests in flight, and the limit on their number.
    extra: BTreeSet<Rank>,
    most_extra: usize,
    /// The bytes of the requests that have a place and wait for the link, and the limit on that.
    unpaced: u64,
    most_unpaced: u64,
    /// The virtual time: how many bytes a tenant that always had a backlog would have been served.
    now: u64,
    requests: u64,
    waiting: BTreeMap<Rank, Waiter>,
    /// Those that have a request waiting or in flight.
    tenants: BTreeMap<Owner, Account>,
}

struct Waiter {
    owner: Owner,
    bytes: u64,
    cost: u64,
    has_timed_out: bool,
    called: oneshot::Sender<()>,
}

#[derive(Default)]
struct Account {
    tickets: usize,
    in_flight: usize,
    /// When its last request would end.
    busy_until: u64,
}

/// A request's place in the queue, and then among those in flight.
pub(crate) struct Ticket {
    state: Arc<Mutex<State>>,
    owner: Owner,
    rank: Rank,
    unpaced: u64,
}

impl UploadQueue {
    pub(crate) fn new(places: usize, part_bytes: usize) -> UploadQueue {
        let (free_places, most_unpaced) = (places.max(1), part_bytes.max(1) as u64);
        let most_extra = free_places - places / 4;
        let state = State { free_places, most_extra, most_unpaced, ..State::default() };
        UploadQueue(Arc::new(Mutex::new(state)))
    }

    /// Waits for a place. [`Ticket::has_the_link`] should follow.
    pub(crate) async fn turn(
        &self,
        tenant: Option<&TenantName>,
        bytes: u64,
        timeouts: u32,
    ) -> Ticket {
        let (owner, bytes, has_timed_out) = (tenant.cloned(), bytes.max(LEAST_COST), timeouts > 0);
        let cost = bytes.max(LEAST_COST << (2 * timeouts.min(COUNTED_TIMEOUTS)));
        let (called, call) = oneshot::channel();
        let waiter = Waiter { owner: owner.clone(), bytes, cost, has_timed_out, called };
        let rank = self.0.lock().enter(waiter);
        let ticket = Ticket { state: self.0.clone(), owner, rank, unpaced: bytes };
        let _ = call.await;
        ticket
    }
}

impl State {
    fn enter(&mut self, waiter: Waiter) -> Rank {
        let account = self.tenants.entry(waiter.owner.clone()).or_default();
        account.tickets += 1;
        account.busy_until = account.busy_until.max(self.now) + waiter.cost;
        self.requests += 1;
        let rank = (account.busy_until, self.requests);
        self.waiting.insert(rank, waiter);
        self.call_next();
        rank
    }

    fn call_next(&mut self) {
        while self.free_places > 0 && self.unpaced < self.most_unpaced {
            let next = self.waiting.iter().find(|(_, waiter)| self.has_place_for(waiter));
            let Some((&rank, waiter)) = next else { return };
            if self.is_extra(waiter) {
                self.extra.insert(rank);
            }
            let Waiter { owner, bytes, cost, called, .. } =
                self.waiting.remove(&rank).expect("it was found");
            self.account(&owner).in_flight += 1;
            self.free_places -= 1;
            self.unpaced += bytes;
            self.now = (self.now + cost / self.tenants.len() as u64).max(rank.0 - cost);
            let _ = called.send(());
        }
    }

    fn is_extra(&self, waiter: &Waiter) -> bool {
        waiter.has_timed_out || self.tenants[&waiter.owner].in_flight > 0
    }

    fn has_place_for(&self, waiter: &Waiter) -> bool {
        self.tenants[&waiter.owner].in_flight < self.free_places
            && (self.extra.len() < self.most_extra || !self.is_extra(waiter))
    }

    fn account(&mut self, owner: &Owner) -> &mut Account {
        self.tenants.get_mut(owner).expect("an account lasts as long as its tickets")
    }
}

impl Ticket {
    /// Says that the request no longer waits for the link.
    pub(crate) fn has_the_link(&mut self) {
        let mut state = self.state.lock();
        state.unpaced -= std::mem::take(&mut self.unpaced);
        state.call_next();
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        if state.waiting.remove(&self.rank).is_none() {
            state.account(&self.owner).in_flight -= 1;
            state.free_places += 1;
            state.extra.remove(&self.rank);
            state.unpaced -= self.unpaced;
        }
        let account = state.account(&self.owner);
        account.tickets -= 1;
        if account.tickets == 0 {
            state.tenants.remove(&self.owner);
        }
        state.call_next();
    }
}
