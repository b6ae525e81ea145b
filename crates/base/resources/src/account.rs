//! Charges all new memory against the process's budget before that memory is used.
//!
//! The global allocator and the chunk pool report every allocation here first. Whenever the charges
//! add up to an eighth of the *margin*, the charging thread asks the kernel for the resident size,
//! which takes a few microseconds. So the account is never off by more than that eighth, it includes
//! what the allocator wastes, and it costs nothing in an idle process.
//!
//! A reply cannot be paused once it has been asked for. So its memory is [expected](MemoryAccount::expect)
//! from then on, and counts as if it were resident.
//!
//! The rest follows the watermarks of Linux's page allocator. With less than the margin free, the
//! *reclaimer* thread is woken to shrink the cache. With less than half of it free, memory is *short*,
//! and work that allocates in bulk [waits](MemoryAccount::wait_for_room) for the reclaimer.
//!
//! A charge never blocks, because the thread may be answering reads or holding a lock that readers
//! need. Since the allocator calls it, it must not allocate or take a lock either.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, Thread};
use std::time::Duration;

use crate::chunk_pool::CHUNK_BYTES;

/// The account of this process. It does nothing until [`MemoryAccount::enforce`] is called, which
/// only a real server does. So the simulation does not depend on the state of its host.
pub static PROCESS_MEMORY: MemoryAccount = MemoryAccount::new();

thread_local! {
    /// What this thread has allocated and not charged yet. This is always less than a chunk.
    static UNCHARGED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// See the module's description.
pub struct MemoryAccount {
    budget: OnceLock<Budget>,
    /// The charges since the last measurement.
    unmeasured_bytes: PaddedCounter,
    expected_bytes: PaddedCounter,
    is_short: AtomicBool,
    /// See [`MemoryAccount::report_reclaim`].
    is_exhausted: AtomicBool,
    cut_percent: AtomicU64,
    waits: AtomicU64,
}

/// Every thread writes this counter, so it shares no cache line with the flags that every request reads.
#[repr(align(128))]
struct PaddedCounter(AtomicU64);

struct Budget {
    limit_bytes: u64,
    margin_bytes: u64,
    resident_bytes: fn() -> u64,
    reclaimer: Thread,
}

/// Memory that counts as resident until this is dropped.
#[must_use]
pub struct Expected<'a> {
    account: &'a MemoryAccount,
    bytes: u64,
}

impl Drop for Expected<'_> {
    fn drop(&mut self) {
        self.account.expected_bytes.0.fetch_sub(self.bytes, Relaxed);
    }
}

impl MemoryAccount {
    const fn new() -> MemoryAccount {
        MemoryAccount {
            budget: OnceLock::new(),
            unmeasured_bytes: PaddedCounter(AtomicU64::new(0)),
            expected_bytes: PaddedCounter(AtomicU64::new(0)),
            is_short: AtomicBool::new(false),
            is_exhausted: AtomicBool::new(false),
            cut_percent: AtomicU64::new(0),
            waits: AtomicU64::new(0),
        }
    }

    /// Sets the budget, and makes the calling thread the reclaimer, which is [unparked](thread::park)
    /// when less than the margin is free. `resident_bytes` must not allocate. Returns false if the
    /// account has a budget already.
    pub fn enforce(
        &self,
        limit_bytes: u64,
        margin_bytes: u64,
        resident_bytes: fn() -> u64,
    ) -> bool {
        let reclaimer = thread::current();
        self.budget.set(Budget { limit_bytes, margin_bytes, resident_bytes, reclaimer }).is_ok()
    }

    /// Accounts for `bytes` that are about to be allocated. A large buffer becomes resident only as
    /// it is filled, so whoever fills one slowly charges each piece again. Charging twice is harmless,
    /// since it only brings the next measurement forward.
    #[inline]
    pub fn charge(&self, bytes: usize) {
        let uncharged_bytes = UNCHARGED_BYTES.get() + bytes;
        if uncharged_bytes < CHUNK_BYTES {
            UNCHARGED_BYTES.set(uncharged_bytes);
        } else {
            UNCHARGED_BYTES.set(0);
            self.charge_batch(uncharged_bytes as u64);
        }
    }

    /// Accounts for `bytes` that will be allocated soon, whether or not there is room then.
    pub fn expect(&self, bytes: u64) -> Expected<'_> {
        self.expected_bytes.0.fetch_add(bytes, Relaxed);
        self.charge(bytes as usize);
        Expected { account: self, bytes }
    }

    /// All that is [expected](MemoryAccount::expect) now.
    pub fn expected_bytes(&self) -> u64 {
        self.expected_bytes.0.load(Relaxed)
    }

    #[cold]
    fn charge_batch(&self, bytes: u64) {
        let Some(budget) = self.budget.get() else { return };
        if self.unmeasured_bytes.0.fetch_add(bytes, Relaxed) + bytes >= budget.margin_bytes / 8
            && self.measure(bytes)
        {
            budget.reclaimer.unpark();
        }
    }

    /// Measures the process, and returns whether less than the margin would be free once
    /// `coming_bytes` more are resident.
    ///
    /// Several threads may measure at once. If one measured for all, nobody would while it had lost its core.
    pub fn measure(&self, coming_bytes: u64) -> bool {
        let Some(budget) = self.budget.get() else { return false };
        self.unmeasured_bytes.0.store(0, Relaxed);
        let used_bytes = (budget.resident_bytes)() + self.expected_bytes() + coming_bytes;
        let free_bytes = budget.limit_bytes.saturating_sub(used_bytes);
        self.is_short.store(free_bytes < budget.margin_bytes / 2, Relaxed);
        free_bytes < budget.margin_bytes
    }

    /// Whether less than half of the margin was free at the last measurement.
    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }

    /// Whether memory is short and the reclaimer can do something about it. That lasts milliseconds,
    /// during which nothing should grow.
    pub fn awaits_reclaim(&self) -> bool {
        self.is_short() && !self.is_exhausted.load(Relaxed)
    }

    /// Waits while [`MemoryAccount::awaits_reclaim`]. Work that allocates in bulk calls this before
    /// each piece.
    pub async fn wait_for_room(&self) {
        if self.awaits_reclaim() {
            self.waits.fetch_add(1, Relaxed);
            while self.awaits_reclaim() {
                // A timer in place would enlarge the future of every caller.
                Box::pin(tokio::time::sleep(Duration::from_millis(1))).await;
            }
        }
    }

    /// How many times work has had to wait.
    pub fn waits(&self) -> u64 {
        self.waits.load(Relaxed)
    }

    /// The reclaimer says how far it has come. If it `is_exhausted`, only work in progress can free
    /// memory, so that work must not wait. `cut_percent` is for [`MemoryAccount::allow`].
    pub fn report_reclaim(&self, is_exhausted: bool, cut_percent: u64) {
        self.cut_percent.store(cut_percent.min(100), Relaxed);
        self.is_exhausted.store(is_exhausted, Relaxed);
    }

    /// How much of a budget of `limit_bytes` may be used now. That is all of it, unless the cache has
    /// had little left to give lately. Every user of memory that can be held or refused asks this.
    pub fn allow(&self, limit_bytes: u64) -> u64 {
        limit_bytes - limit_bytes / 100 * self.cut_percent()
    }

    /// By how much [`MemoryAccount::allow`] cuts budgets.
    pub fn cut_percent(&self) -> u64 {
        self.cut_percent.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use tokio::time::timeout;

    use super::*;

    const MB: u64 = 1 << 20;

    thread_local!(static RESIDENT_BYTES: Cell<u64> = const { Cell::new(0) });

    /// A budget of 500 MB with a margin of 40.
    fn account_with(resident_mb: u64) -> MemoryAccount {
        RESIDENT_BYTES.set(resident_mb * MB);
        let account = MemoryAccount::new();
        assert!(account.enforce(500 * MB, 40 * MB, || RESIDENT_BYTES.get()));
        account
    }

    async fn has_to_wait(account: &MemoryAccount) -> bool {
        timeout(Duration::from_secs(1), account.wait_for_room()).await.is_err()
    }

    #[test]
    fn small_allocations_are_noticed_within_an_eighth_of_the_margin() {
        let account = account_with(400);
        while !account.is_short() && RESIDENT_BYTES.get() < 500 * MB {
            account.charge(1000);
            RESIDENT_BYTES.set(RESIDENT_BYTES.get() + 1000);
        }
        assert!((479..=485).contains(&(RESIDENT_BYTES.get() / MB)), "{}", RESIDENT_BYTES.get());
    }

    #[test]
    fn a_thread_that_loses_its_core_while_it_measures_hides_no_growth_from_the_others() {
        static STOPPED_OR_RESUMED: Barrier = Barrier::new(2);
        let resident_bytes = || {
            if RESIDENT_BYTES.get() == 0 {
                STOPPED_OR_RESUMED.wait();
                STOPPED_OR_RESUMED.wait();
            }
            RESIDENT_BYTES.get()
        };
        let account = MemoryAccount::new();
        assert!(account.enforce(500 * MB, 40 * MB, resident_bytes));
        RESIDENT_BYTES.set(490 * MB);
        thread::scope(|scope| {
            scope.spawn(|| account.measure(0));
            STOPPED_OR_RESUMED.wait();
            account.charge(8 * MB as usize);
            let is_short = account.is_short();
            STOPPED_OR_RESUMED.wait();
            assert!(is_short);
        });
    }

    #[test]
    fn a_large_allocation_counts_before_it_is_resident_and_reused_memory_does_not() {
        let account = account_with(450);
        (0..10_000).for_each(|_| account.charge(MB as usize));
        assert!(!account.is_short() && !account.measure(0));
        assert!(account.measure(20 * MB) && !account.is_short());
        account.charge(64 * MB as usize);
        assert!(account.is_short());
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_work_waits_until_memory_is_reclaimed_or_nothing_is_left_to_reclaim() {
        let account = account_with(490);
        account.measure(0);
        assert!(has_to_wait(&account).await);
        account.report_reclaim(true, 75);
        assert!(!has_to_wait(&account).await);
        assert_eq!(account.allow(1000), 250);
        account.report_reclaim(false, 0);
        RESIDENT_BYTES.set(470 * MB);
        account.measure(0);
        assert!(!has_to_wait(&account).await);
        assert_eq!(account.waits(), 1);
    }
}
