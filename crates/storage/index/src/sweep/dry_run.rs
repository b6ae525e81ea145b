//! Tells whether a tombstone has garbage again, as after a stale copy was laid over the bucket.
//!
//! Only an attachment may delete (rule 8), and each leaves an index for ever (rule 7). So the leader
//! attaches an old tombstone only once this dry run of its sweep has found something.

use std::sync::Arc;

use tidewell_store::{Store, Tries};
use tidewell_types::{IndexState, TenantName};

use super::{SweepError, Sweeper, borrowers_to_walk, is_abandoned};
use crate::errors::Corruption;
use crate::index::{Index, LayerMap};
use crate::ledger::Ledger;
use crate::stored::{Head, Indexes};

/// Whether the name's head is a tombstone whose purge would remove something. It writes nothing.
pub async fn needs_purge(store: &Store, tenant: &TenantName) -> Result<bool, SweepError> {
    let head = Indexes { store, tenant, tries: Tries::Few }.read_head(None).await?;
    let Some(Head { root, version, .. }) = head else { return Ok(false) };
    let header = root?.header;
    if header.state != IndexState::Tombstone {
        return Ok(false);
    }
    let key = header.key();
    let index = Index::new(header, LayerMap::default()).map_err(|why| Corruption { key, why })?;
    let ledger = Ledger::new(Arc::new(index), version, 0, store.options().index_deletion_delay);
    let sweeper = Sweeper { store: store.clone(), ledger };

    let needs = sweeper.ledger.needs();
    if sweeper.list_uploads().await.iter().flatten().any(|it| is_abandoned(&needs, it)) {
        return Ok(true);
    }
    let (mut candidates, _) = sweeper.list_unnamed().await?;
    let borrowers = borrowers_to_walk(needs.index.header(), &candidates);
    sweeper.spare_needed(&needs, &mut candidates).await?;
    let is_certain = sweeper.spare_borrowed(borrowers, &mut candidates).await.is_ok();
    Ok(is_certain && !candidates.is_empty())
}
