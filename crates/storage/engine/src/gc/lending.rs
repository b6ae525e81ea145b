//! What a parent's owner does for a branch: it finds the branch point, and lends its layers.

use std::sync::Arc;
use std::time::Duration;

use tidewell_index::{Borrower, Edit, MOST_BORROWERS, write_borrower_key};
use tidewell_layer::{Layer, Namespace};
use tidewell_protocol::http::{BranchSource, Point};
use tidewell_types::{Error, Generation, Lsn, Receipt, TenantName};
use tokio::time::Instant;

use crate::shared::context::Context;
use crate::state::attachment::Attachment;
use crate::tenant::Tenant;
use crate::write::flush::flush_through;

impl Tenant {
    /// The position that `point` means. It waits up to `wait` for that to become durable, since only
    /// a durable position means the same to every owner.
    pub async fn locate(&self, point: Point, wait: Duration) -> Result<Lsn, Error> {
        let lsn = match point {
            Point::Newest => self.progress().ingested.lsn,
            Point::Lsn(lsn) => lsn,
            Point::UnixMs(unix_ms) => self.lsn_at(unix_ms).await?.lsn,
        };
        let end = self.progress().ingested.lsn;
        if lsn > end {
            let name = &self.namespace().tenant;
            return Err(Error::invalid(format!("the log of {name} ends at {end}, before {lsn}")));
        }
        flush_through(&self.0, lsn, Instant::now() + wait).await?;
        let index = self.index();
        let lsn = if point == Point::Newest { index.header().or_end_if_expired(lsn) } else { lsn };
        index.header().check_covers(lsn).map(|()| lsn)
    }

    /// Lists the branch that this generation of `child` is to make as a borrower, and returns the
    /// receipt of an index that does so (rule B2).
    pub async fn lend(&self, child: TenantName, generation: Generation) -> Result<Receipt, Error> {
        let child = Arc::new(Namespace { tenant: child, created: generation });
        let borrower = Borrower { lender: self.0.namespace.clone(), child };
        let lend = async move |attachment: Arc<Attachment>| {
            let key = write_borrower_key(&attachment.context.store, &borrower);
            let (receipt, ()) = tokio::join!(biased; list(&attachment, &borrower), key);
            // A forced change looks for the key only once this lease is over (rule B7).
            attachment.confirm_lease().await?;
            attachment.wake.sweeper.notify_one();
            receipt
        };
        self.0.spawn(lend).await
    }

    /// What it was branched from, if it is a branch.
    pub fn source(&self) -> Option<BranchSource> {
        self.index().header().source.as_ref().map(|source| BranchSource {
            tenant: source.namespace.tenant.clone(),
            incarnation: source.incarnation,
            lsn: source.branch_point,
        })
    }
}

impl Context {
    /// Whether `tenant` has borrowed `layer` from a tenant of this server. The two share its cached
    /// copies, so the end or the compaction of a branch must not make its parent cold.
    pub fn is_lent_here(&self, layer: &Layer, tenant: &TenantName) -> bool {
        let writer = &layer.object.namespace.tenant;
        writer != tenant && self.residents.names.lock().contains(writer)
    }
}

/// It commits even for a borrower that is listed, so that the index is fresh when the branch reads it.
async fn list(attachment: &Attachment, borrower: &Borrower) -> Result<Receipt, Error> {
    let mut committer = attachment.writer.committer.lock().await;
    if !committer.index().header().can_lend_to(borrower) {
        return Err(Error::conflict(format!(
            "{} already lends to {MOST_BORROWERS} branches; purge some, and then sweep it",
            attachment.namespace.tenant
        )));
    }
    let edit = Edit { lend: Some(Box::new(borrower.clone())), ..Edit::default() };
    attachment.commit_with(&mut committer, edit, || ()).await?;
    Ok(committer.index().header().receipt())
}
