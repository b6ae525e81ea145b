//! Tests the converted roots against the floors that a server of an old version noted on its disk.
//!
//! Such a floor may be the only proof of a rollback, and the upgrade cannot read other machines' disks.
//! So each server judges its own note once, and hands on what it finds as receipts (rule 14).

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{ReadError, Store, Tries};
use tidewell_types::{IndexState, Nonce, Receipt, TenantName};

use super::frozen_root::read_old_root;
use super::markers::{FLOORS, Marker, READS_IN_FLIGHT, exists, has_origin};
use crate::label::{Fields, LabelError, read_label, read_old_label};
use crate::stored::Indexes;

/// A server's note from before indexes had numbers.
pub struct OldNote {
    /// The id in the old label of the server's bucket.
    bucket_id: String,
    floors: Vec<Floor>,
}

#[derive(Clone)]
struct Floor {
    tenant: TenantName,
    marker: Marker,
    origin: Option<u64>,
}

impl OldNote {
    /// The text has the bucket's URL and id, and then the key of each marker, after that of its origin.
    /// `None` for any other text.
    pub fn decode(text: &str) -> Option<OldNote> {
        let mut lines = Fields::verify(text.as_bytes()).ok()?.lines();
        lines.next().filter(|url| url.starts_with("s3://"))?;
        let bucket_id = lines.next()?.to_owned();
        let (mut floors, mut origin) = (Vec::new(), None);
        for key in lines {
            let (tenant, rest) = key.strip_prefix(FLOORS)?.split_once('/')?;
            let tenant = tenant.parse().ok()?;
            if let Some(number) = rest.strip_prefix("0-origin-") {
                origin = Some(number.parse().ok()?);
            } else {
                let marker = Marker::parse(key, &tenant)?;
                floors.push(Floor { tenant, marker, origin: origin.take() });
            }
        }
        Some(OldNote { bucket_id, floors })
    }

    /// For each name that was converted from a rolled-back root, a receipt from which no index
    /// descends. It fails until the bucket at `url` has been converted.
    pub async fn find_rollbacks(
        &self,
        store: &Store,
        url: &str,
    ) -> Result<Vec<(TenantName, Receipt)>, LabelError> {
        read_label(store, url).await?;
        let is_same_bucket = read_old_label(store, "id").await?.as_ref() == Some(&self.bucket_id);
        let judge = |floor: Floor| async move {
            let generation = floor.marker.generation;
            let receipt = Receipt { generation, nonce: Nonce(0), attach_number: 1, number: 1 };
            let was_missed = floor.was_missed(store, is_same_bucket).await?;
            Ok::<_, ReadError>(was_missed.then_some((floor.tenant, receipt)))
        };
        let verdicts = stream::iter(self.floors.clone()).map(judge).buffered(READS_IN_FLIGHT);
        Ok(verdicts.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }
}

impl Floor {
    /// Whether it shows a rollback that the upgrade has not seen.
    async fn was_missed(&self, store: &Store, is_same_bucket: bool) -> Result<bool, ReadError> {
        let indexes = Indexes { store, tenant: &self.tenant, tries: Tries::Many };
        if exists(indexes, &self.marker.key(&self.tenant)).await?
            || read_old_root(indexes).await?.is_none_or(|old| self.marker.is_explained_by(&old))
        {
            return Ok(false);
        }
        let is_binding = match self.origin {
            Some(origin) => has_origin(indexes, origin).await?,
            None => is_same_bucket,
        };
        // A name that is marked as damaged can still be repaired, which a receipt would prevent.
        let head = Box::pin(indexes.read_head(None)).await?.and_then(|head| head.root.ok());
        Ok(is_binding && head.is_some_and(|root| root.header.state != IndexState::Damaged))
    }
}
