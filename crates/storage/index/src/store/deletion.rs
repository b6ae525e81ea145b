//! Deletes objects in batches.

use tidewell_types::TenantName;

use super::client::{Request, Store, Tries};
use super::metrics::Operation;

/// The most keys that one request may delete.
pub(crate) const DELETE_BATCH_KEYS: usize = 1000;
/// The store may also fail one key of a batch by chance.
const DELETE_ATTEMPTS: u32 = 4;

impl Store {
    /// Deletes objects that no index can name, however long the store takes to answer. Returns the keys
    /// that it refused several times, as it does for a locked object, so that those hold up no others.
    pub(crate) async fn delete(&self, tenant: Option<&TenantName>, keys: &[String]) -> Vec<String> {
        let mut refused = Vec::new();
        for batch in keys.chunks(DELETE_BATCH_KEYS) {
            let mut left = self.delete_batch(tenant, batch).await;
            for failures in 1..DELETE_ATTEMPTS {
                if !left.is_empty() {
                    self.pause(failures).await;
                    left = self.delete_batch(tenant, &left).await;
                }
            }
            refused.append(&mut left);
        }
        if let Some(key) = refused.first() {
            tracing::warn!(key, keys = refused.len(), "the store refuses to delete some objects");
        }
        refused
    }

    /// Returns the refused keys. `batch` is not empty.
    async fn delete_batch(&self, tenant: Option<&TenantName>, batch: &[String]) -> Vec<String> {
        let request = Request::chore(Operation::Delete, tenant, &batch[0], Tries::UntilDenied);
        // The store does a piece of work for each key, so a batch is given time like a transfer.
        let request = Request { bytes: 4096 * batch.len() as u64, ..request };
        self.send(request, || self.bucket().delete(batch)).await.unwrap_or_else(|_| batch.to_vec())
    }
}
