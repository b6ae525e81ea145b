//! What a running cluster knows of a head. The bucket alone cannot show that its newest index is gone.

use async_trait::async_trait;
use tidewell_types::{Error, Generation, Lsn, TenantName};

use crate::index::Header;

/// Tells a backup what the owners have confirmed.
#[async_trait]
pub trait Witness: Sync {
    /// The tenants that the cluster is known to have. The bucket may have lost every key of one.
    async fn tenants(&self) -> Vec<TenantName>;

    /// It is `None` if the cluster cannot tell, and an error if it knows the tenant to be corrupt.
    async fn confirmed_head(&self, tenant: &TenantName) -> Result<Option<ConfirmedHead>, Error>;
}

/// An owner's last confirmed index.
#[derive(Clone, Copy, Debug)]
pub struct ConfirmedHead {
    /// The owner's generation.
    pub generation: Generation,
    /// The tenant's version.
    pub version: u64,
    /// The end of its durable WAL.
    pub durable: Lsn,
}

impl ConfirmedHead {
    /// Whether a head that was read afterwards has gone back. One of a later generation has been
    /// tested against the receipts by its attach.
    pub(super) fn is_ahead_of(&self, head: &Header) -> bool {
        head.receipt().generation <= self.generation
            && (head.version, head.durable().lsn) < (self.version, self.durable)
    }
}
