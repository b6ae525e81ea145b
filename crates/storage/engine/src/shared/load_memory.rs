//! Admits the memory that reads take for the tables and blocks which they load, before they load them.
//!
//! A page can need a megabyte of blocks, which no request can know when it is admitted. So each page
//! borrows what it is about to load, and waits if there is no room.
//!
//! - **No deadlock.** A page has one loan at a time, and whoever has one waits only for storage.
//! - **A share for each tenant.** A tenant may borrow while it has no more of a pool than is still
//!   free, as in the server's budgets for requests. Those that have least go first.
//! - **No starvation.** Any room admits a loan of any size, so a pool is passed by at most one loan.
//!   Cuts and merges have a pool of their own, and so do loads that can do without the store.

use std::collections::BTreeMap;

use foldhash::HashMap;
use parking_lot::Mutex;
use tidewell_resources::PROCESS_MEMORY;
use tidewell_types::TenantName;
use tokio::sync::oneshot;

/// A page may load this much without a loan: one block or one small table. Its request's own
/// reservation bounds the number of such pages, so the usual read takes no lock here.
const UNCOUNTED_BYTES: u64 = 16 << 10;

/// For whom a page is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Borrower {
    /// A client's request.
    Request,
    /// A cut or a merge.
    Background,
}

pub struct LoadMemory {
    requests: FairPool,
    background: FairPool,
    /// For local loads that find no room in those, which may be full of loads from a silent store.
    local: FairPool,
}

impl LoadMemory {
    /// Requests get `bytes`, and each of the other pools a quarter of that.
    pub fn new(bytes: u64) -> LoadMemory {
        let [requests, background, local] = [bytes, bytes / 4, bytes / 4].map(FairPool::new);
        LoadMemory { requests, background, local }
    }

    /// The most that a page should borrow, if it has a choice.
    pub fn large_loan_bytes(&self) -> u64 {
        self.background.limit_bytes
    }

    /// Lets `tenant` load `bytes`, if that takes no waiting.
    pub fn try_borrow(
        &self,
        (tenant, borrower): (&TenantName, Borrower),
        bytes: u64,
    ) -> Result<Option<Loan<'_>>, NoRoom> {
        if bytes <= UNCOUNTED_BYTES {
            return Ok(None);
        }
        self.pool_of(borrower).try_borrow(tenant, bytes).map(Some).ok_or(NoRoom)
    }

    /// Waits until `tenant` may load `bytes`. `is_local` tells whether they are all on this machine.
    pub async fn borrow(
        &self,
        (tenant, borrower): (&TenantName, Borrower),
        bytes: u64,
        is_local: impl FnOnce() -> bool,
    ) -> Option<Loan<'_>> {
        if let Ok(loan) = self.try_borrow((tenant, borrower), bytes) {
            return loan;
        }
        let pool = if is_local() { &self.local } else { self.pool_of(borrower) };
        Some(Box::pin(pool.borrow(tenant, bytes)).await)
    }

    fn pool_of(&self, borrower: Borrower) -> &FairPool {
        match borrower {
            Borrower::Request => &self.requests,
            Borrower::Background => &self.background,
        }
    }
}

/// A loan would have to be waited for.
pub struct NoRoom;

struct FairPool {
    limit_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    lent_bytes: u64,
    /// Of the tenants that have a loan or wait for one.
    accounts: HashMap<TenantName, Account>,
    /// The tenants that wait, each at its [`Account::place`].
    queue: BTreeMap<(u64, u64), TenantName>,
    last_ticket: u64,
}

#[derive(Default)]
struct Account {
    lent_bytes: u64,
    /// The size of each loan that it waits for, by ticket.
    waiting: BTreeMap<u64, (u64, oneshot::Sender<()>)>,
}

/// Memory that counts against a pool until this is dropped.
pub struct Loan<'a> {
    pool: &'a FairPool,
    tenant: TenantName,
    bytes: u64,
    /// Its number in the queue, or 0 if it never had to wait.
    ticket: u64,
}

impl FairPool {
    fn new(limit_bytes: u64) -> FairPool {
        FairPool { limit_bytes, state: Mutex::default() }
    }

    /// Whether a tenant that has `own_bytes` of the `lent_bytes` may borrow more.
    fn admits(&self, own_bytes: u64, lent_bytes: u64) -> bool {
        let free_bytes = PROCESS_MEMORY.allow(self.limit_bytes).saturating_sub(lent_bytes);
        lent_bytes == 0 || free_bytes > 0 && own_bytes <= free_bytes
    }

    fn try_borrow(&self, tenant: &TenantName, bytes: u64) -> Option<Loan<'_>> {
        let state = &mut *self.state.lock();
        let (own_bytes, waits) = state
            .accounts
            .get(tenant)
            .map_or((0, false), |it| (it.lent_bytes, it.place().is_some()));
        if waits || !self.admits(own_bytes, state.lent_bytes) {
            return None;
        }
        state.update(tenant, |account| account.lent_bytes += bytes);
        Some(Loan { pool: self, tenant: tenant.clone(), bytes, ticket: 0 })
    }

    async fn borrow(&self, tenant: &TenantName, bytes: u64) -> Loan<'_> {
        if let Some(loan) = self.try_borrow(tenant, bytes) {
            return loan;
        }
        let (grant, granted) = oneshot::channel();
        let loan = {
            let state = &mut *self.state.lock();
            state.last_ticket += 1;
            let ticket = state.last_ticket;
            state.update(tenant, |account| account.waiting.insert(ticket, (bytes, grant)));
            self.grant(state);
            Loan { pool: self, tenant: tenant.clone(), bytes, ticket }
        };
        granted.await.expect("only the loan's own drop takes it out of the queue");
        loan
    }

    /// If the first tenant in the queue has too much, then so have all the others.
    fn grant(&self, state: &mut State) {
        while let Some((&(own_bytes, _), tenant)) = state.queue.first_key_value()
            && self.admits(own_bytes, state.lent_bytes)
        {
            state.update(&tenant.clone(), |account| {
                let (_, (bytes, grant)) = account.waiting.pop_first().expect("it is in the queue");
                account.lent_bytes += bytes;
                let _ = grant.send(());
            });
        }
    }
}

impl State {
    /// Changes a tenant's account, and keeps the total and the queue in step with it.
    fn update<T>(&mut self, tenant: &TenantName, change: impl FnOnce(&mut Account) -> T) -> T {
        let account = self.accounts.entry(tenant.clone()).or_default();
        account.place().and_then(|place| self.queue.remove(&place));
        self.lent_bytes -= account.lent_bytes;
        let result = change(account);
        self.lent_bytes += account.lent_bytes;
        if let Some(place) = account.place() {
            self.queue.insert(place, tenant.clone());
        } else if account.lent_bytes == 0 {
            self.accounts.remove(tenant);
        }
        result
    }
}

impl Account {
    /// Its place in the queue if it waits: by what it has, and then by its oldest ticket.
    fn place(&self) -> Option<(u64, u64)> {
        self.waiting.first_key_value().map(|(&ticket, _)| (self.lent_bytes, ticket))
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let state = &mut *self.pool.state.lock();
        state.update(&self.tenant, |account| {
            if account.waiting.remove(&self.ticket).is_none() {
                account.lent_bytes -= self.bytes;
            }
        });
        self.pool.grant(state);
    }
}

#[cfg(all(test, not(feature = "loom")))]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn names() -> [TenantName; 3] {
        ["a", "b", "c"].map(|name| name.parse().unwrap())
    }

    #[test]
    fn the_tenant_that_has_least_goes_first_and_a_loan_of_any_size_gets_its_turn() {
        let (pool, [a, b, c]) = (FairPool::new(100), names());
        let (of_a, of_b) = (pool.try_borrow(&a, 10), pool.try_borrow(&b, 90));
        let [mut small, mut huge] =
            [(&a, 1), (&c, 1000)].map(|(tenant, bytes)| Box::pin(pool.borrow(tenant, bytes)));
        assert!((&mut small).now_or_never().is_none() && (&mut huge).now_or_never().is_none());
        drop(of_b);
        let huge = huge.now_or_never().unwrap();
        drop(of_a);
        assert!((&mut small).now_or_never().is_none());
        drop(huge);
        assert!(small.now_or_never().is_some());
    }

    #[test]
    fn a_wait_that_is_given_up_before_or_after_its_grant_leaves_nothing() {
        let (pool, [a, b, _]) = (FairPool::new(100), names());
        let loan = pool.try_borrow(&a, 100);
        let mut waits = [&a, &b].map(|tenant| Box::pin(pool.borrow(tenant, 50)));
        assert!(waits.iter_mut().all(|wait| wait.now_or_never().is_none()));
        let [before, after] = waits;
        drop((before, loan, after));
        let state = pool.state.lock();
        assert!(state.lent_bytes == 0 && state.accounts.is_empty() && state.queue.is_empty());
    }
}
