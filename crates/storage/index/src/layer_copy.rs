//! Streams one layer from a store to an object of its own, in the same store or in another.
//!
//! The copy exists only if the bytes that arrived have the checksum in the layer's reference.

use std::sync::Arc;

use tidewell_layer::{Layer, LayerPlace, ObjectName};
use tidewell_store::{Priority, ReadError, Store};

use crate::errors::{Corruption, IndexError, MISSING, WRONG_CHECKSUM};
use crate::ledger::NewObject;
use crate::upload::{Upload, UploadError};

/// How many objects of one tenant are copied at once, if memory allows.
pub(crate) const COPIES_IN_FLIGHT: usize = 64;
const PIECE_BYTES: u64 = 1 << 20;
/// With the pauses between them, these outlast an outage of about 20 s.
const ATTEMPTS: u32 = 16;

/// Copies `layer` to the key `name`. The copy keeps the layer's id, which seeds its checksums.
pub(crate) async fn copy_layer(
    from: &Store,
    to: &Store,
    layer: &Layer,
    name: ObjectName,
) -> Result<Arc<Layer>, IndexError> {
    let copy = Arc::new(Layer { object: name, place: LayerPlace::default(), ..layer.clone() });
    // An upload holds one part that is being sent, and one that is being filled.
    let held_bytes = layer.bytes.min(2 * to.options().part_bytes as u64 + PIECE_BYTES);
    let _memory = to.reserve_for_copy(held_bytes).await;
    let mut failures = 0;
    let mut evidence = from.evidence_against(layer, Priority::Background);
    loop {
        failures += 1;
        match transfer(from, to, layer, &copy).await {
            Ok(None) => return Ok(copy),
            Ok(Some(wrong)) => match evidence.weigh(wrong, WRONG_CHECKSUM).await? {
                Some(why) => return Err(Corruption { key: layer.key(), why }.into()),
                None => from.pause(failures.min(3)).await,
            },
            Err(ReadError::Missing { key }) => return Err(Corruption { key, why: MISSING }.into()),
            Err(error) if failures >= ATTEMPTS => return Err(error.into()),
            Err(_) => from.pause(failures).await,
        }
    }
}

/// Makes one attempt, and returns the checksum of the bytes if that was wrong.
async fn transfer(
    from: &Store,
    to: &Store,
    layer: &Layer,
    copy: &Arc<Layer>,
) -> Result<Option<u32>, ReadError> {
    let mut download = from.download(layer, 0..layer.bytes, Priority::Background);
    let mut upload =
        Upload::new(to, NewObject::unclaimed(copy.object.clone(), copy.id)).sending_at_most(0);
    for start in (0..layer.bytes).step_by(PIECE_BYTES as usize) {
        upload.push(download.next(PIECE_BYTES.min(layer.bytes - start) as usize).await?).await;
    }
    match upload.finish(copy.clone()).await {
        Ok(_) => {
            to.pins().forget(std::slice::from_ref(copy));
            Ok(None)
        }
        Err(UploadError::WrongLayer(_, checksum)) => Ok(Some(checksum)),
        Err(lost @ UploadError::PartsLost(_)) => Err(ReadError::unavailable(&layer.key(), lost)),
    }
}
