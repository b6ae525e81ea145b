//! Admits the memory that reads take for the tables and blocks which they load, before they load them.
//!
//! A page can need a megabyte of blocks, which no request can know when it is admitted. So each page
//! borrows what it is about to load, and waits if there is no room.
//!
//! A page has one loan at a time, and whoever has one waits only for storage, so there is no deadlock.
//! Cuts and merges have a pool of their own, and so do loads that can do without the store.

use tidewell_resources::{Pool, Reservation};
use tidewell_types::TenantName;

/// Memory that a page has borrowed.
pub type Loan = Reservation<TenantName>;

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
    requests: Pool<TenantName>,
    background: Pool<TenantName>,
    /// For local loads that find no room in those, which may be full of loads from a silent store.
    local: Pool<TenantName>,
}

impl LoadMemory {
    /// Requests get `bytes`, and each of the other pools a quarter of that.
    pub fn new(bytes: u64) -> LoadMemory {
        let [requests, background, local] = [bytes, bytes / 4, bytes / 4].map(Pool::new);
        LoadMemory { requests, background, local }
    }

    /// The most that a page should borrow, if it has a choice.
    pub fn large_loan_bytes(&self) -> u64 {
        self.background.limit_bytes()
    }

    /// Lets `tenant` load `bytes`, if that takes no waiting.
    pub fn try_borrow(
        &self,
        (tenant, borrower): (&TenantName, Borrower),
        bytes: u64,
    ) -> Result<Option<Loan>, NoRoom> {
        if bytes <= UNCOUNTED_BYTES {
            return Ok(None);
        }
        self.pool_of(borrower).try_reserve(tenant, bytes).map(Some).ok_or(NoRoom)
    }

    /// Waits until `tenant` may load `bytes`. `is_local` tells whether they are all on this machine.
    pub async fn borrow(
        &self,
        (tenant, borrower): (&TenantName, Borrower),
        bytes: u64,
        is_local: impl FnOnce() -> bool,
    ) -> Option<Loan> {
        if let Ok(loan) = self.try_borrow((tenant, borrower), bytes) {
            return loan;
        }
        let pool = if is_local() { &self.local } else { self.pool_of(borrower) };
        Some(Box::pin(pool.reserve(tenant, bytes)).await)
    }

    fn pool_of(&self, borrower: Borrower) -> &Pool<TenantName> {
        match borrower {
            Borrower::Request => &self.requests,
            Borrower::Background => &self.background,
        }
    }
}

/// A loan would have to be waited for.
pub struct NoRoom;
