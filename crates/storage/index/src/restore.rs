//! Prepares the index of a restore, by copying the layers of another index to new keys.
//!
//! No deletion that is still on its way can reach the new keys. A restore that fails or is dropped
//! leaves the old tenant as it was, and its copies are orphans for the next sweep.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt};
use tidewell_layer::{Layer, LayerPlace, ObjectName, Stratum, Tile};
use tidewell_types::{Digest, Error, IndexState, Lsn, Malformed, Mark};

use crate::attach::Attached;
use crate::change::ChangeError;
use crate::commit::CommitError;
use crate::errors::{Corruption, MISSING};
use crate::index::{Header, Index, LayerMap, Rejection, RetiredFor, lay_out};
use crate::ledger::NewObject;
use crate::store::{Priority, ReadError, Store};
use crate::upload::UploadError;

const LAYERS_IN_FLIGHT: usize = 8;
const PIECE_BYTES: u64 = 1 << 20;
/// A copy with the wrong checksum may have been garbled on its way, but not this many times.
const COPY_ATTEMPTS: u32 = 4;

impl Attached {
    /// The header of the index that restores `source`.
    pub(crate) fn restored(
        &self,
        source: &Header,
        grace: Option<Duration>,
    ) -> Result<Header, Error> {
        let mut next = self.changed(IndexState::Live, source);
        self.retire_in(&mut next, RetiredFor::Restore, grace)?;
        if self.header().state != IndexState::Live {
            next.namespace = self.new_namespace();
        }
        // With a fresh digest, no writer of the source's later history can continue here.
        let lsn = source.durable().lsn;
        let digest =
            if lsn == Lsn(0) { Digest::default() } else { Digest(self.store.nonce() as u64) };
        next.marks = vec![Mark { lsn, digest }];
        next.source = None;
        next.restored_from = Some(source.as_restore_source());
        Ok(next)
    }

    /// Copies the layers of `source` into the namespace of `header`, and writes the chunks that name them.
    pub(crate) async fn copy_layers(
        &self,
        from: &Store,
        source: &Index,
        header: &Header,
        names_used: &mut u64,
    ) -> Result<LayerMap, ChangeError> {
        let mut next_name = || ObjectName {
            namespace: header.namespace.clone(),
            generation: header.generation,
            counter: std::mem::replace(names_used, *names_used + 1),
        };
        let mut seen = HashSet::default();
        let mut jobs = Vec::new();
        for Tile { layer, .. } in source.map().iter().flat_map(Stratum::tiles) {
            if seen.insert(&layer.object) {
                jobs.push((layer.clone(), next_name()));
            }
        }
        let copy = |(layer, name): (Arc<Layer>, ObjectName)| async move {
            let copy = copy_layer(from, &self.store, &layer, name).await?;
            Ok::<_, ChangeError>((layer.object.clone(), copy))
        };
        let copies = futures::stream::iter(jobs).map(copy).buffer_unordered(LAYERS_IN_FLIGHT);
        let copies: HashMap<_, _> = copies.try_collect().await?;
        let laid_out = with_copies(source, &copies).and_then(|strata| lay_out(strata, next_name));
        let (map, chunks) = laid_out.map_err(CommitError::Rejected)?;
        self.indexes().write_chunks(chunks).await;
        Ok(map)
    }
}

fn with_copies(
    source: &Index,
    copies: &HashMap<ObjectName, Arc<Layer>>,
) -> Result<Vec<Stratum>, Rejection> {
    let copy = |tile: &Tile| Tile {
        first_page: tile.first_page,
        layer: copies[&tile.layer.object].clone(),
    };
    let strata = source.map().iter().map(|it| it.with_tiles(it.tiles().iter().map(copy).collect()));
    Ok(strata.collect::<Result<_, _>>()?)
}

/// The copy keeps the layer's id, which seeds the checksums inside it.
async fn copy_layer(
    from: &Store,
    to: &Store,
    layer: &Layer,
    name: ObjectName,
) -> Result<Arc<Layer>, ChangeError> {
    let copy = Arc::new(Layer { object: name, place: LayerPlace::default(), ..layer.clone() });
    let mut wrong_copies = 0;
    while wrong_copies < COPY_ATTEMPTS {
        let mut download = from.download(layer, 0..layer.bytes, Priority::Background);
        let mut upload =
            to.upload(NewObject::unclaimed(copy.object.clone(), copy.id)).sending_at_most(0);
        for start in (0..layer.bytes).step_by(PIECE_BYTES as usize) {
            match download.next(PIECE_BYTES.min(layer.bytes - start) as usize).await {
                Ok(piece) => upload.push(piece).await,
                Err(ReadError::Missing { key }) => {
                    return Err(Corruption { key, why: MISSING }.into());
                }
                Err(error) => return Err(ChangeError::Unavailable(error)),
            }
        }
        match upload.finish(copy.clone()).await {
            Ok(_) => return Ok(copy),
            Err(UploadError::WrongLayer(_)) => wrong_copies += 1,
            Err(lost @ UploadError::PartsLost(_)) => {
                return Err(ChangeError::Unavailable(ReadError::unavailable(&layer.key(), lost)));
            }
        }
    }
    let why = Malformed("it does not have the checksum that its index gives");
    Err(Corruption { key: layer.key(), why }.into())
}
