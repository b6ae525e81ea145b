//! Limits how many tables one tenant decodes before other tasks get the thread.
//!
//! One read of 256 pages can need hundreds of tables. Each is loaded by a task of its own and takes
//! up to 4 ms to decode, so those whose bytes arrive together would run back to back, ahead of every
//! other tenant's task. The stored size of a table does not bound that cost, because tables compress.
//!
//! Nor does it bound the memory that decoding takes, for which a read has borrowed only the stored size.
//! So each thread decodes one ordinary table at a time, and the whole process one of the larger ones.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewell_resources::PROCESS_MEMORY;
use tidewell_types::TenantName;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::error::Error;

/// Decoding a table of this uncompressed size costs about as much as reading it.
const UNLIMITED_BYTES: usize = 4 << 10;
/// A larger table takes over a millisecond, and is not decoded on a thread that answers reads.
const INLINE_BYTES: usize = 128 << 10;
/// A table counts for at most this size, which is the least that one with the most runs can have.
const LARGE_BYTES: usize = 384 << 10;
/// A tenant decodes one large table at a time for every two background threads, up to this many.
/// The other threads stay free for other tenants, whose reads from the store need several turns.
const MOST_LARGE_TABLES: usize = 4;
/// A layer ends before its table is this large, unless one page has very many versions.
const ORDINARY_BYTES: usize = 3 << 20;

pub struct DecodeLimiter {
    background: Handle,
    /// Held while a table of more than [`ORDINARY_BYTES`] is decoded.
    oversized_turn: Arc<Semaphore>,
    /// The allowance, in bytes, of each tenant that is decoding tables.
    allowances: Mutex<HashMap<TenantName, Weak<Semaphore>>>,
}

impl DecodeLimiter {
    pub fn new(background: Handle) -> DecodeLimiter {
        DecodeLimiter {
            background,
            oversized_turn: Arc::new(Semaphore::new(1)),
            allowances: Mutex::default(),
        }
    }

    /// Runs `decode`, for a table of `plain_bytes`, once the tenant's allowance has room for it.
    ///
    /// It gives up if it has to queue and is `abandoned`, since no reader's loan covers its bytes any more.
    pub async fn run<T: Send + 'static>(
        &self,
        tenant: &TenantName,
        plain_bytes: usize,
        abandoned: impl Future<Output = ()>,
        decode: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        if plain_bytes <= UNLIMITED_BYTES {
            return Ok(decode());
        }
        let allowance = self.allowance_of(tenant);
        let _share = tokio::select! {
            biased;
            share = allowance.acquire_many(plain_bytes.min(LARGE_BYTES) as u32) => share,
            () = abandoned => return Err(Error::interrupted()),
        };
        let turn = match plain_bytes > ORDINARY_BYTES {
            true => self.oversized_turn.clone().acquire_owned().await.ok(),
            false => None,
        };
        // The share is held across a yield, so the next to get it runs after the other tasks.
        tokio::task::yield_now().await;
        PROCESS_MEMORY.wait_for_room().await;
        if plain_bytes <= INLINE_BYTES {
            return Ok(decode());
        }
        let decode = async move {
            let _turn = turn;
            decode()
        };
        self.background.spawn(decode).await.map_err(|_| Error::interrupted())
    }

    fn allowance_of(&self, tenant: &TenantName) -> Arc<Semaphore> {
        let mut allowances = self.allowances.lock();
        allowances.get(tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            let tables = (self.background.metrics().num_workers() / 2).clamp(1, MOST_LARGE_TABLES);
            let allowance = Arc::new(Semaphore::new(tables * LARGE_BYTES));
            allowances.retain(|_, other| other.strong_count() > 0);
            allowances.insert(tenant.clone(), Arc::downgrade(&allowance));
            allowance
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn an_oversized_table_waits_for_that_of_another_tenant_and_an_ordinary_one_does_not() {
        let limiter = DecodeLimiter::new(Handle::current());
        let tenants = ["a", "b", "c"].map(|name| name.parse().unwrap());
        let [mut first, mut second] = [0, 1].map(|at| {
            Box::pin(limiter.run(&tenants[at], ORDINARY_BYTES + 1, std::future::pending(), || ()))
        });
        assert!((&mut first).now_or_never().is_none());
        for _ in 0..10 {
            assert!((&mut second).now_or_never().is_none());
            limiter.run(&tenants[2], ORDINARY_BYTES, std::future::pending(), || ()).await.unwrap();
        }
        tokio::try_join!(first, second).unwrap();
    }

    #[tokio::test]
    async fn a_burst_of_one_tenants_tables_leaves_the_thread_to_others_after_each_allowance() {
        for plain_bytes in [INLINE_BYTES, 4 * LARGE_BYTES] {
            let limiter = Arc::new(DecodeLimiter::new(Handle::current()));
            let decoded = Arc::new(AtomicUsize::new(0));
            for _ in 0..40 {
                let (limiter, decoded) = (limiter.clone(), decoded.clone());
                let decode = move || decoded.fetch_add(1, Relaxed);
                let tenant = "burst".parse().unwrap();
                tokio::spawn(async move {
                    limiter.run(&tenant, plain_bytes, std::future::pending(), decode).await
                });
            }
            while let before @ ..40 = decoded.load(Relaxed) {
                tokio::task::yield_now().await;
                let in_one_turn = decoded.load(Relaxed) - before;
                assert!(in_one_turn <= LARGE_BYTES.div_ceil(plain_bytes), "{in_one_turn} at once");
            }
        }
    }
}
