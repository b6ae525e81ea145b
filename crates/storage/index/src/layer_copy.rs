//! Streams one layer from a store to an object of its own, in the same store or in another.
//!
//! The copy exists only if the bytes that arrived have the checksum in the layer's reference.

use std::sync::Arc;

use tidewell_layer::{Layer, LayerPlace, ObjectName};
use tidewell_store::{Condition, Payload, Priority, ReadError, Store};

use crate::errors::{Corruption, IndexError, MISSING, WRONG_CHECKSUM};
use crate::ledger::NewObject;
use crate::upload::{Upload, UploadError};

/// How many objects of one tenant are copied at once, if memory allows.
pub(crate) const COPIES_IN_FLIGHT: usize = 64;
/// How many whole layers or indexes of one tenant are read at once, outside any budget of memory.
pub(crate) const READS_IN_FLIGHT: usize = 16;
const PIECE_BYTES: u64 = 1 << 20;
/// With the pauses between them, these outlast an outage of about 20 s.
const ATTEMPTS: u32 = 16;
/// A restore keeps its tenant stopped, and each attempt has already repeated a denied request.
const DENIED_ATTEMPTS_OF_A_RESTORE: u32 = 1;

/// Copies `layer` to the key `name`, for a restore. The copy keeps the layer's id, which seeds its checksums.
pub(crate) async fn copy_layer(
    from: &Store,
    to: &Store,
    layer: &Layer,
    name: ObjectName,
) -> Result<Arc<Layer>, IndexError> {
    let copy = Arc::new(Layer { object: name, place: LayerPlace::default(), ..layer.clone() });
    let copied =
        store_copy(from, to, layer, &copy, &Condition::None, DENIED_ATTEMPTS_OF_A_RESTORE).await;
    copied.map(|_| copy)
}

/// Stores the bytes of `layer` as `copy`. False means that `condition` did not hold, though that may be
/// because an earlier attempt has landed.
pub(crate) async fn copy_layer_if(
    from: &Store,
    to: &Store,
    layer: &Layer,
    copy: &Arc<Layer>,
    condition: &Condition,
) -> Result<bool, IndexError> {
    store_copy(from, to, layer, copy, condition, ATTEMPTS).await
}

async fn store_copy(
    from: &Store,
    to: &Store,
    layer: &Layer,
    copy: &Arc<Layer>,
    condition: &Condition,
    denied_attempts: u32,
) -> Result<bool, IndexError> {
    // An upload holds one part that is being sent, and one that is being filled.
    let held_bytes = layer.bytes.min(2 * to.options().part_bytes as u64 + PIECE_BYTES);
    let _memory = to.reserve_for_copy(held_bytes).await;
    until_settled(from, layer, denied_attempts, || transfer(from, to, layer, copy, condition)).await
}

/// Reads `layer` as a copy would, and fails as that would, but writes nothing.
pub(crate) async fn verify_layer(from: &Store, layer: &Layer) -> Result<(), IndexError> {
    let read = || async {
        let checksum = checksum_of_stored(from, layer).await?;
        Ok(if checksum == layer.checksum {
            Transfer::Whole
        } else {
            Transfer::WrongChecksum(checksum)
        })
    };
    until_settled(from, layer, ATTEMPTS, read).await.map(drop)
}

/// Repeats `attempt` until the layer has arrived whole, or is known to be damaged. Returns false if
/// the copy's key is taken.
async fn until_settled<F: Future<Output = Result<Transfer, ReadError>>>(
    from: &Store,
    layer: &Layer,
    denied_attempts: u32,
    attempt: impl Fn() -> F,
) -> Result<bool, IndexError> {
    let mut failures = 0;
    let mut evidence = from.evidence_against(layer, Priority::Background);
    loop {
        failures += 1;
        match attempt().await {
            Ok(Transfer::Whole) => return Ok(true),
            Ok(Transfer::KeyTaken) => return Ok(false),
            Ok(Transfer::WrongChecksum(wrong)) => {
                match evidence.weigh(wrong, WRONG_CHECKSUM).await? {
                    Some(why) => return Err(Corruption { key: layer.key(), why }.into()),
                    None => from.pause(failures.min(3)).await,
                }
            }
            Err(ReadError::Missing { key }) => return Err(Corruption { key, why: MISSING }.into()),
            Err(error @ ReadError::Unavailable { is_denied: true, .. })
                if failures >= denied_attempts =>
            {
                return Err(error.into());
            }
            Err(error) if failures >= ATTEMPTS => return Err(error.into()),
            Err(_) => from.pause(failures).await,
        }
    }
}

/// Downloads a layer to find its checksum, for a store that does not tell it.
pub(crate) async fn checksum_of_stored(store: &Store, layer: &Layer) -> Result<u32, ReadError> {
    let _memory = store.reserve_for_copy(layer.bytes.min(PIECE_BYTES)).await;
    let mut download = store.download(layer, 0..layer.bytes, Priority::Background);
    let mut checksum = 0;
    for start in (0..layer.bytes).step_by(PIECE_BYTES as usize) {
        let piece = download.next(PIECE_BYTES.min(layer.bytes - start) as usize).await?;
        checksum = Payload::from(piece).checksum_after(checksum);
    }
    Ok(checksum)
}

enum Transfer {
    Whole,
    KeyTaken,
    WrongChecksum(u32),
}

/// Makes one attempt.
async fn transfer(
    from: &Store,
    to: &Store,
    layer: &Layer,
    copy: &Arc<Layer>,
    condition: &Condition,
) -> Result<Transfer, ReadError> {
    let mut download = from.download(layer, 0..layer.bytes, Priority::Background);
    let mut upload = Upload::new(to, NewObject::unclaimed(copy.object.clone(), copy.id))
        .sending_at_most(0)
        .only_if(condition.clone());
    for start in (0..layer.bytes).step_by(PIECE_BYTES as usize) {
        upload.push(download.next(PIECE_BYTES.min(layer.bytes - start) as usize).await?).await;
    }
    match upload.finish(copy.clone()).await {
        Ok(_) => {
            to.pins().forget(std::slice::from_ref(copy));
            Ok(Transfer::Whole)
        }
        Err(UploadError::KeyTaken(_)) => Ok(Transfer::KeyTaken),
        Err(UploadError::WrongLayer(_, checksum)) => Ok(Transfer::WrongChecksum(checksum)),
        Err(lost @ UploadError::PartsLost(_)) => Err(ReadError::unavailable(&layer.key(), lost)),
    }
}
