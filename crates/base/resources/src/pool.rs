//! A budget of memory that several holders share, with a fair queue for those who must wait.
//!
//! - **A share for each holder.** A holder may reserve while it has no more than is still free. This is
//!   the *dynamic threshold* of network switches (Choudhury and Hahne). One flood gets half of a pool
//!   and `n` floods get `n / (n + 1)`, so a modest holder finds room. Those that have least go first.
//! - **No starvation.** Any room admits a reservation of any size, so a pool is passed by at most one.
//! - **No deadlock,** provided that work reserves all that it needs at once.
//!
//! The limit is cut while the process is [out of memory](crate::MemoryAccount::allow).

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::account::PROCESS_MEMORY;

/// What tells a pool's holders apart, such as a tenant's name.
pub trait Holder: Clone + Eq + Hash {}

impl<K: Clone + Eq + Hash> Holder for K {}

/// See the module's description. Clones are one pool.
#[derive(Clone)]
pub struct Pool<K>(Arc<Mutex<State<K>>>);

struct State<K> {
    limit_bytes: u64,
    used_bytes: u64,
    /// Of the holders that have a reservation or wait for one.
    accounts: HashMap<K, Account>,
    /// The holders that wait, each at its [`Account::place`].
    queue: BTreeMap<(u64, u64), K>,
    last_ticket: u64,
}

#[derive(Default)]
struct Account {
    held_bytes: u64,
    /// The size of each reservation that it waits for, by ticket.
    waiting: BTreeMap<u64, (u64, oneshot::Sender<()>)>,
}

/// Memory that counts against a pool until this is dropped.
pub struct Reservation<K: Holder> {
    pool: Pool<K>,
    holder: K,
    bytes: u64,
    /// Its number in the queue, or 0 if it never had to wait.
    ticket: u64,
}

impl<K: Holder> Pool<K> {
    /// An empty pool of this size.
    pub fn new(limit_bytes: u64) -> Pool<K> {
        let (accounts, queue) = Default::default();
        let state = State { limit_bytes, used_bytes: 0, accounts, queue, last_ticket: 0 };
        Pool(Arc::new(Mutex::new(state)))
    }

    /// Its size before any cut.
    pub fn limit_bytes(&self) -> u64 {
        self.0.lock().limit_bytes
    }

    /// The sum of its reservations.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes
    }

    /// Whether anybody waits for room.
    pub fn has_waiters(&self) -> bool {
        !self.0.lock().queue.is_empty()
    }

    /// Reserves `bytes` for `holder`, if that takes no waiting.
    pub fn try_reserve(&self, holder: &K, bytes: u64) -> Option<Reservation<K>> {
        let state = &mut *self.0.lock();
        let account = state.accounts.get(holder);
        if account.is_some_and(|account| account.place().is_some())
            || !state.admits(account.map_or(0, |account| account.held_bytes))
        {
            return None;
        }
        state.update(holder, |account| account.held_bytes += bytes);
        Some(Reservation { pool: self.clone(), holder: holder.clone(), bytes, ticket: 0 })
    }

    /// Waits until `holder` may have `bytes`. A wait that is given up leaves nothing behind.
    pub async fn reserve(&self, holder: &K, bytes: u64) -> Reservation<K> {
        if let Some(reservation) = self.try_reserve(holder, bytes) {
            return reservation;
        }
        let (grant, granted) = oneshot::channel();
        let reservation = {
            let state = &mut *self.0.lock();
            state.last_ticket += 1;
            let ticket = state.last_ticket;
            state.update(holder, |account| account.waiting.insert(ticket, (bytes, grant)));
            state.grant();
            Reservation { pool: self.clone(), holder: holder.clone(), bytes, ticket }
        };
        granted.await.expect("only the reservation's own drop takes it out of the queue");
        reservation
    }
}

impl<K: Holder> State<K> {
    /// Whether a holder that has `held_bytes` may have more.
    fn admits(&self, held_bytes: u64) -> bool {
        let free_bytes = PROCESS_MEMORY.allow(self.limit_bytes).saturating_sub(self.used_bytes);
        self.used_bytes == 0 || free_bytes > 0 && held_bytes <= free_bytes
    }

    /// If the first holder in the queue has too much, then so have all the others.
    fn grant(&mut self) {
        while let Some((&(held_bytes, _), holder)) = self.queue.first_key_value()
            && self.admits(held_bytes)
        {
            self.update(&holder.clone(), |account| {
                let (_, (bytes, grant)) = account.waiting.pop_first().expect("it is in the queue");
                account.held_bytes += bytes;
                let _ = grant.send(());
            });
        }
    }

    /// Changes a holder's account, and keeps the total and the queue in step with it.
    fn update<T>(&mut self, holder: &K, change: impl FnOnce(&mut Account) -> T) -> T {
        let account = self.accounts.entry(holder.clone()).or_default();
        account.place().and_then(|place| self.queue.remove(&place));
        self.used_bytes -= account.held_bytes;
        let result = change(account);
        self.used_bytes += account.held_bytes;
        if let Some(place) = account.place() {
            self.queue.insert(place, holder.clone());
        } else if account.held_bytes == 0 {
            self.accounts.remove(holder);
        }
        result
    }
}

impl Account {
    /// Its place in the queue if it waits: by what it has, and then by its oldest ticket.
    fn place(&self) -> Option<(u64, u64)> {
        self.waiting.first_key_value().map(|(&ticket, _)| (self.held_bytes, ticket))
    }
}

impl<K: Holder> Reservation<K> {
    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Gives back whatever it has beyond `bytes`.
    pub fn shrink_to(&mut self, bytes: u64) {
        let freed_bytes = self.bytes.saturating_sub(bytes);
        self.bytes -= freed_bytes;
        let state = &mut *self.pool.0.lock();
        state.update(&self.holder, |account| {
            if account.waiting.remove(&self.ticket).is_none() {
                account.held_bytes -= freed_bytes;
            }
        });
        state.grant();
    }
}

impl<K: Holder> Drop for Reservation<K> {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_holder_that_has_least_goes_first_and_a_reservation_of_any_size_gets_its_turn() {
        let pool = Pool::new(100);
        let (of_a, of_b) = (pool.try_reserve(&'a', 10), pool.try_reserve(&'b', 90));
        let [mut small, mut huge] =
            [(&'a', 1), (&'c', 1000)].map(|(holder, bytes)| Box::pin(pool.reserve(holder, bytes)));
        assert!((&mut small).now_or_never().is_none() && (&mut huge).now_or_never().is_none());
        drop(of_b);
        let mut huge = huge.now_or_never().unwrap();
        drop(of_a);
        assert!((&mut small).now_or_never().is_none());
        huge.shrink_to(99);
        assert!(small.now_or_never().is_some());
        assert_eq!(pool.used_bytes(), 99);
    }

    #[test]
    fn a_wait_that_is_given_up_before_or_after_its_grant_leaves_nothing() {
        let pool = Pool::new(100);
        let reservation = pool.try_reserve(&'a', 100);
        let mut waits = [&'a', &'b'].map(|holder| Box::pin(pool.reserve(holder, 50)));
        assert!(waits.iter_mut().all(|wait| wait.now_or_never().is_none()));
        let [before, after] = waits;
        drop((before, reservation, after));
        let state = pool.0.lock();
        assert!(state.used_bytes == 0 && state.accounts.is_empty() && state.queue.is_empty());
    }
}
