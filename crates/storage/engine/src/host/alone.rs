//! Attaches tenants for a host that is in no cluster, as in tests and benchmarks.
//!
//! It gives the orders that a leader would, and then a lease that never ends. Indexes still fence
//! an owner's commits, but nothing keeps a replaced owner from answering.

use std::sync::Arc;

use tidewell_protocol::control::{Attach, Change, Commit, Obstacle, Outcome, Purpose, Session};
use tidewell_types::{Error, Generation, TenantName, TenantSettings};

use super::Host;
use super::slot::Slot;
use crate::tenant::Tenant;

/// Why [`Host::attach_alone`] gave no tenant.
#[derive(Clone, Debug, thiserror::Error)]
pub enum AttachFailure {
    /// The index, or this server, already has this generation or a higher one.
    #[error("generation {0} has the tenant")]
    Superseded(Generation),
    /// The name has no tenant, and its index now has this generation.
    #[error("the tenant has been deleted")]
    Deleted(Generation),
    /// The index cannot be read or does not fit, or the attach was called off.
    #[error(transparent)]
    Failed(#[from] Error),
}

impl Host {
    /// Attaches a tenant and opens it. If the name has none, it is created with the settings in
    /// `create`. All of that goes on even if it is not waited for.
    pub fn attach_alone(
        self: &Arc<Self>,
        tenant: TenantName,
        generation: Generation,
        create: Option<TenantSettings>,
    ) -> impl Future<Output = Result<Tenant, AttachFailure>> + use<> {
        let order = Attach::new(tenant, generation, Session(0), Purpose::Serve);
        let slot = self.slot_for(&order);
        let attaching = self.attach(order);
        let host = self.clone();
        let opening = self.context.background.spawn(async move {
            match attaching.await? {
                Outcome::Attached { head, .. } if head.incarnation.is_some() => {}
                Outcome::Attached { .. } => host.create_alone(&slot, create).await?,
                failure => return Err(AttachFailure::of(failure)),
            }
            slot.lease.open_for_ever();
            slot.tenant.wait().await.clone().ok_or(AttachFailure::Superseded(generation))
        });
        async { opening.await.map_err(Error::unavailable)? }
    }

    async fn create_alone(
        &self,
        slot: &Slot,
        settings: Option<TenantSettings>,
    ) -> Result<(), AttachFailure> {
        let Some(settings) = settings else {
            self.end(slot);
            return Err(AttachFailure::Deleted(slot.generation));
        };
        let order = Commit {
            tenant: slot.name.clone(),
            generation: slot.generation,
            session: Session(0),
            change: Change::Create(settings),
            unix_ms: 0,
        };
        loop {
            match self.commit(order.clone()).await {
                Outcome::Running => {}
                Outcome::Committed(_) => return Ok(()),
                failure => return Err(AttachFailure::of(failure)),
            }
        }
    }
}

impl AttachFailure {
    fn of(outcome: Outcome) -> AttachFailure {
        AttachFailure::Failed(match outcome {
            Outcome::Superseded { stored } => return AttachFailure::Superseded(stored),
            Outcome::Blocked(Obstacle::NoRoom { why, .. } | Obstacle::Format { why }) => {
                Error::unavailable(why)
            }
            Outcome::Blocked(Obstacle::Corrupt { why, .. }) => Error::corrupt(why),
            Outcome::Refused { code, message } => Error { code, message },
            other => Error::unavailable(format!("the attach ended with {other:?}")),
        })
    }
}
