//! Expires the retired indexes of live tenants. The leader orders the same for tombstones.
//!
//! Expiry is a commit, and deletion only follows it, so no clock can make an undelete find layers
//! missing. The leader's clock and this server's must both find the grace to be over.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidewell_index::Edit;
use tokio::time::sleep;

use super::Host;
use crate::tenant::Tenant;

const EXPIRY_PERIOD: Duration = Duration::from_secs(60);
const CONCURRENT_EXPIRIES: usize = 16;

impl Host {
    /// Notes the leader's clock, in Unix milliseconds.
    pub fn note_leader_clock(&self, unix_ms: u64) {
        self.leader_clock_ms.store(unix_ms, Relaxed);
    }

    pub(super) async fn keep_expiring_retired_indexes(self: Arc<Self>) {
        let options = self.context.store.options();
        loop {
            sleep(EXPIRY_PERIOD.min(options.index_deletion_delay)).await;
            let leader_seconds = self.leader_clock_ms.load(Relaxed) / 1000;
            let agreed_seconds = leader_seconds.min((options.wall_clock)().as_secs());
            let mut due = self.tenants();
            due.retain(|tenant| {
                let index = tenant.index();
                index.header().retired.iter().any(|it| it.expires_seconds <= agreed_seconds)
            });
            let expire = |tenant: Tenant| tenant.expire_retired_indexes(leader_seconds);
            stream::iter(due).for_each_concurrent(CONCURRENT_EXPIRIES, expire).await;
        }
    }
}

impl Tenant {
    async fn expire_retired_indexes(self, leader_seconds: u64) {
        let edit = Edit { expire_by_seconds: Some(leader_seconds), ..Edit::default() };
        if self.0.spawn(|attachment| async move { attachment.commit(edit).await }).await.is_ok() {
            self.purge_in_background();
        }
    }

    /// Sweeps until all that earlier tenants of the name and expired indexes have left is gone.
    pub(super) fn purge_in_background(&self) {
        drop(self.0.spawn(|attachment| async move {
            if let Err(error) = Box::pin(attachment.writer.sweeper.purge()).await {
                tracing::warn!(tenant = %attachment.namespace.tenant, %error, "a purge has stopped");
            }
            Ok(())
        }));
    }
}
