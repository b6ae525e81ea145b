//! Limits how much of one tenant's use of the store runs before other tasks get the thread.
//!
//! One read of 256 pages can start hundreds of requests, whose replies bring megabytes at once.
//! Each request is a few tasks on the background threads. Another tenant's request needs about six
//! turns of those threads, and in each turn it would queue behind all of them. Likewise, one flush
//! can have thousands of layers to upload.
//!
//! This limits neither the requests in flight nor their rate. On an idle thread a turn passes at once.

use tidewell_types::TenantName;
use tokio::sync::Semaphore;

use crate::client::Store;
use crate::link::{SHARES, share_of};

/// Receiving this much takes about half a millisecond, most of it in page faults.
const BYTES_PER_TURN: usize = 512 << 10;
/// Signing and sending a request costs about as much as receiving this many bytes.
pub(crate) const REQUEST_BYTES: usize = 64 << 10;

/// An allowance of bytes for each share of the tenants.
pub(crate) struct Turns(Vec<Semaphore>);

impl Default for Turns {
    fn default() -> Turns {
        Turns((0..SHARES).map(|_| Semaphore::new(BYTES_PER_TURN)).collect())
    }
}

impl Store {
    /// Waits for the turn in which an upload may check and send its last `bytes`.
    pub async fn wait_to_upload(&self, tenant: &TenantName, bytes: u64) {
        self.0.upload_turns.wait_to_request(Some(tenant), bytes).await;
    }
}

impl Turns {
    /// Waits for the turn of a request for `reply_bytes`. Those count already, because the connection's
    /// own task receives up to 400 KB at a time before anybody asks for them.
    pub(crate) async fn wait_to_request(&self, tenant: Option<&TenantName>, reply_bytes: u64) {
        self.wait(tenant, REQUEST_BYTES.max(reply_bytes as usize)).await;
    }

    /// Waits for a turn in which the tenant's allowance has room for `bytes`.
    pub(crate) async fn wait(&self, tenant: Option<&TenantName>, bytes: usize) {
        let _held = self.0[share_of(tenant)].acquire_many(bytes.min(BYTES_PER_TURN) as u32).await;
        // The bytes are held across a yield, so whoever gets them next runs after the other tasks.
        tokio::task::yield_now().await;
    }
}
