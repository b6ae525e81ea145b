//! What an attached index takes in memory, in a form that is known from its root alone.
//!
//! So an attach can be refused before it has fenced anybody or read a chunk, and an index counts for
//! the same after a restart as it did before.

use tidewell_layer::Stratum;
use tidewell_resources::{Charge, Meter};
use tidewell_types::{Error, NO_ROOM_FOR_TENANT};

use super::map::ChunkRef;

/// The header of the index, and the attachment with its standing jobs.
const TENANT_BYTES: u64 = 17 << 10;
/// A tile that is a stratum of its own, with its layer.
const TILE_BYTES: u64 = 184;
/// Such a tile is stored in 36 bytes or more. One of a wide stratum takes a third less memory. One that
/// images share takes far less, but not until the attach has read every chunk.
const BYTES_PER_STORED_BYTE: u64 = TILE_BYTES / 36;
/// More than any server has, and little enough that no sum overflows.
const MOST_BYTES: u64 = 1 << 44;

pub(crate) fn memory_bytes<'a>(chunks: impl Iterator<Item = &'a ChunkRef>, top: &[Stratum]) -> u64 {
    let stored_bytes = chunks.map(|chunk| chunk.bytes).fold(0, u64::saturating_add);
    let top_tiles: u64 = top.iter().map(|stratum| stratum.tiles().len() as u64).sum();
    TENANT_BYTES + top_tiles * TILE_BYTES + stored_bytes.min(MOST_BYTES) * BYTES_PER_STORED_BYTE
}

/// The memory that all of a process's indexes share.
#[derive(Clone, Copy)]
pub struct IndexBudget<'a> {
    /// What they take now.
    pub used: &'a Meter,
    /// No index is read that would take them past this.
    pub limit_bytes: u64,
}

/// An index that does not fit beside the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{NO_ROOM_FOR_TENANT}: its index takes {bytes} bytes, and {free_bytes} are free")]
pub struct NoRoom {
    /// What it would take.
    pub bytes: u64,
    /// What is left of the budget.
    pub free_bytes: u64,
}

impl NoRoom {
    /// What a client or the controller is told.
    pub fn refusal(self) -> Error {
        Error::unavailable(self)
    }
}

impl IndexBudget<'_> {
    /// Takes `bytes` from the budget until the result is dropped.
    pub fn reserve(self, bytes: u64) -> Result<Charge, NoRoom> {
        let free_bytes = self.limit_bytes.saturating_sub(self.used.bytes());
        self.used.try_charge(bytes, self.limit_bytes).ok_or(NoRoom { bytes, free_bytes })
    }
}
