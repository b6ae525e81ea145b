//! What the controllers' records know of a bucket's heads.
//!
//! A new cluster id voids every receipt (rule 17). So a command that makes one first tests the heads
//! against the receipts, and writes each failure into the bucket as a damaged index.

use std::collections::BTreeMap;
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{Found, ReadError, Store, Tries};
use tidewell_types::{ClusterId, Generation, IndexState, Nonce, Receipt, TenantName};

use crate::errors::ROLLED_BACK;
use crate::index::{Ancestor, Root};
use crate::label::{LabelError, create};
use crate::lookup::Examined;
use crate::stored::{Head, Indexes};

const NAMES_IN_FLIGHT: usize = 128;

/// The receipts of each name.
pub type Receipts = BTreeMap<TenantName, Vec<Receipt>>;

/// The part of the controllers' records that concerns the bucket. They may be another bucket's.
#[derive(Clone, Debug, Default)]
pub struct Recorded {
    /// The receipts, by the cluster whose leader saved them.
    pub receipts: BTreeMap<ClusterId, Receipts>,
    /// What versions without numbered indexes kept instead, for every name that has a record. A floor
    /// is a generation, a sequence number, and perhaps an origin.
    pub floors: BTreeMap<TenantName, Vec<Vec<u64>>>,
}

impl Recorded {
    /// The receipts that the heads of this bucket's last era must descend from. `labelled` is the id
    /// in its label, if that can be read. It fails if an earlier era has gone on beyond those heads.
    pub(crate) async fn binding_receipts(
        &self,
        store: &Store,
        labelled: Option<ClusterId>,
    ) -> Result<Receipts, LabelError> {
        let all = self.receipts.values().flatten();
        let checks = all.flat_map(|(tenant, receipts)| {
            let indexes = Indexes { store, tenant, tries: Tries::Many };
            receipts.iter().map(move |&receipt| check_carried_over(indexes, receipt))
        });
        let checks = stream::iter(Vec::from_iter(checks)).buffer_unordered(NAMES_IN_FLIGHT);
        Box::pin(checks.try_collect::<()>()).await?;

        let known = [labelled, store.eras().last_cluster()];
        let mut binding = Receipts::new();
        for (&cluster, receipts) in &self.receipts {
            let current = receipts.iter().flat_map(|(tenant, receipts)| {
                let is_current = |it: &&Receipt| it.generation >= store.first_generation();
                receipts.iter().filter(is_current).map(move |receipt| (tenant, *receipt))
            });
            let current = Vec::from_iter(current);
            if known.contains(&Some(cluster)) || has_attached_any(store, &current).await? {
                for (tenant, receipt) in current {
                    binding.entry(tenant.clone()).or_default().push(receipt);
                }
            }
        }
        Ok(binding)
    }
}

/// Fails if `receipt` is of an earlier era of this bucket, and the last era does not continue it. The
/// bucket is then a copy that was adopted while its original went on, or before it was complete.
async fn check_carried_over(indexes: Indexes<'_>, receipt: Receipt) -> Result<(), LabelError> {
    let Indexes { store, tenant, .. } = indexes;
    let era = store.eras().0.into_iter().rfind(|era| era.first <= receipt.generation);
    // A cluster that is restored from a backup gives up what came after that.
    let is_restored_since = era.map_or(0, |it| it.restored_unix_ms) != store.restored_unix_ms();
    if receipt.generation >= store.first_generation() || is_restored_since {
        return Ok(());
    }
    let head = match indexes.read_head(None).await?.map(|head| head.root) {
        None => indexes.unused().header,
        Some(Ok(root)) if root.header.state != IndexState::Damaged => root.header,
        Some(_) => return Ok(()),
    };
    if indexes.check_receipts(&head, &[receipt]).await?.is_some()
        && let Found::Whole(_, attached) = indexes.read(receipt.attach_number).await?
        && attached.header.nonce() == receipt.nonce
    {
        return Err(LabelError::AdoptedTooEarly { tenant: tenant.clone() });
    }
    Ok(())
}

/// Whether a head descends from the attachment of one of these receipts. Its nonce is random, so the
/// cluster that saved the receipt has then run on this bucket, whichever id it had.
async fn has_attached_any(
    store: &Store,
    receipts: &[(&TenantName, Receipt)],
) -> Result<bool, ReadError> {
    let check = |&(tenant, Receipt { attach_number, nonce, .. }): &(_, _)| async move {
        let head = Indexes { store, tenant, tries: Tries::Many }.read_head(None).await?;
        let root = head.and_then(|head| head.root.ok());
        Ok(root.is_some_and(|it| it.header.ancestry.contains(&Ancestor { attach_number, nonce })))
    };
    let checks = stream::iter(Vec::from_iter(receipts.iter().map(check)));
    checks.buffered(NAMES_IN_FLIGHT).try_any(ready).await
}

/// Follows each head that has gone back by a damaged attach index. Returns the names of those heads.
pub(crate) async fn mark_rollbacks(
    store: &Store,
    receipts: &Receipts,
) -> Result<Vec<TenantName>, LabelError> {
    let marks = receipts.iter().map(|(tenant, receipts)| async move {
        let indexes = Indexes { store, tenant, tries: Tries::Many };
        Ok(Box::pin(mark_rollback(indexes, receipts)).await?.then(|| tenant.clone()))
    });
    let marks = stream::iter(Vec::from_iter(marks)).buffered(NAMES_IN_FLIGHT);
    marks.try_filter_map(|tenant| ready(Ok(tenant))).try_collect().await
}

async fn mark_rollback(indexes: Indexes<'_>, receipts: &[Receipt]) -> Result<bool, LabelError> {
    loop {
        let Examined { head, corruption } = indexes.examine(receipts).await?;
        let base = match head {
            _ if corruption.is_none_or(|it| it.why != ROLLED_BACK) => return Ok(false),
            Some(Head { root: Ok(root), .. }) => root,
            _ => indexes.unused(),
        };
        let lost = receipts.iter().map(|it| it.generation).fold(base.header.generation, Ord::max);
        let generation = Generation(lost.0.saturating_add(1));
        let mut header = base.header.attached(generation, Nonce(indexes.store.nonce()));
        header.state = IndexState::Damaged;
        let root = Root { header, ..base };
        if create(indexes.store, &root.header.key(), root.encode().into()).await? {
            return Ok(true);
        }
    }
}
