//! Deletes objects in batches.

use tidewell_types::TenantName;

use crate::bucket::Failure;
use crate::client::Store;
use crate::link::{Request, Tries};
use crate::metrics::Operation;

/// The most keys that one request may delete.
pub const DELETE_BATCH_KEYS: usize = 1000;
/// The store may also fail one key of a batch by chance.
const DELETE_ATTEMPTS: u32 = 4;

impl Store {
    /// Deletes objects that no index can name, however long the store takes to answer. Returns the keys
    /// that it refused several times, as it does for a locked object, so that those hold up no others.
    pub async fn delete(&self, tenant: Option<&TenantName>, keys: &[String]) -> Vec<String> {
        self.delete_counted(tenant, &[], keys).await
    }

    /// As [`Store::delete`], for a batch that several tenants share. Each attempt counts for each of them.
    pub async fn delete_shared(&self, sharers: &[TenantName], keys: &[String]) -> Vec<String> {
        self.delete_counted(None, sharers, keys).await
    }

    async fn delete_counted(
        &self,
        tenant: Option<&TenantName>,
        sharers: &[TenantName],
        keys: &[String],
    ) -> Vec<String> {
        let mut refused = Vec::new();
        for batch in keys.chunks(DELETE_BATCH_KEYS) {
            let Err(why) = self.delete_batch(tenant, sharers, batch).await else { continue };
            let left = if let Failure::NotDeleted { keys, .. } = &why { keys } else { batch };
            if refused.is_empty() {
                tracing::warn!(key = left.first(), %why, "the store refuses to delete some objects");
            }
            refused.extend_from_slice(left);
        }
        refused
    }

    /// Deletes a batch that is not empty, and asks again for the keys that the store refuses.
    pub(crate) async fn delete_batch(
        &self,
        tenant: Option<&TenantName>,
        sharers: &[TenantName],
        batch: &[String],
    ) -> Result<(), Failure> {
        let mut outcome = self.send_deletion(tenant, sharers, batch).await;
        for failures in 1..DELETE_ATTEMPTS {
            let Err(Failure::NotDeleted { keys, .. }) = &outcome else { break };
            self.pause(failures).await;
            outcome = self.send_deletion(tenant, sharers, keys).await;
        }
        outcome
    }

    async fn send_deletion(
        &self,
        tenant: Option<&TenantName>,
        sharers: &[TenantName],
        batch: &[String],
    ) -> Result<(), Failure> {
        let request = Request::chore(Operation::Delete, tenant, &batch[0], Tries::UntilDenied);
        // The store does a piece of work for each key, so a batch is given time like a transfer.
        let request = Request { bytes: 4096 * batch.len() as u64, ..request };
        let attempt = || {
            sharers.iter().for_each(|sharer| self.count_attempt(sharer));
            self.bucket().delete(batch)
        };
        self.send(request, attempt).await
    }
}
