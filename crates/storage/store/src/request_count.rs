//! Counts the requests for each attached tenant's objects.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::HashMap;
use parking_lot::RwLock;
use tidewell_types::TenantName;

/// The one counter of each name that is being counted.
#[derive(Clone, Default)]
pub(crate) struct RequestCounts(Arc<RwLock<HashMap<TenantName, Arc<AtomicU64>>>>);

/// Counts a tenant's requests until it is dropped, or another count begins for the name.
pub struct RequestCount {
    all: RequestCounts,
    tenant: TenantName,
    count: Arc<AtomicU64>,
}

impl RequestCounts {
    pub(crate) fn begin(&self, tenant: &TenantName) -> RequestCount {
        let count = Arc::<AtomicU64>::default();
        self.0.write().insert(tenant.clone(), count.clone());
        RequestCount { all: self.clone(), tenant: tenant.clone(), count }
    }

    pub(crate) fn record(&self, tenant: &TenantName) {
        if let Some(count) = self.0.read().get(tenant) {
            count.fetch_add(1, Relaxed);
        }
    }
}

impl RequestCount {
    /// How many attempts have been sent.
    pub fn get(&self) -> u64 {
        self.count.load(Relaxed)
    }
}

impl Drop for RequestCount {
    fn drop(&mut self) {
        let mut all = self.all.0.write();
        if all.get(&self.tenant).is_some_and(|count| Arc::ptr_eq(count, &self.count)) {
            all.remove(&self.tenant);
        }
    }
}
