//! Copies of one index's chunks, for a server that reads that index again and again without owning it.
//!
//! A chunk is immutable, and a copy is used only if a root names its key, size and checksum. It is decoded
//! and verified like a download. The copies are the stored bytes, so they pin no layer.

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tidewell_resources::{Charge, Meter};

use crate::index::ChunkRef;

/// See the module's description.
pub struct KeptChunks {
    bodies: Mutex<HashMap<ChunkRef, (Bytes, Charge)>>,
    memory: Meter,
    limit_bytes: u64,
}

impl KeptChunks {
    /// Keeps no chunk that would take `memory` past `limit_bytes`.
    pub fn new(memory: Meter, limit_bytes: u64) -> KeptChunks {
        KeptChunks { bodies: Mutex::default(), memory, limit_bytes }
    }

    pub(crate) fn get(&self, chunk: &ChunkRef) -> Option<Bytes> {
        self.bodies.lock().get(chunk).map(|(body, _)| body.clone())
    }

    pub(crate) fn keep(&self, chunk: &ChunkRef, body: &[u8]) {
        if let Some(charge) = self.memory.try_charge(chunk.bytes, self.limit_bytes) {
            self.bodies.lock().insert(chunk.clone(), (Bytes::copy_from_slice(body), charge));
        }
    }

    /// Forgets the chunks that a new root no longer names.
    pub(crate) fn keep_only(&self, named: &[ChunkRef]) {
        let bodies = &mut *self.bodies.lock();
        *bodies = named.iter().filter_map(|chunk| bodies.remove_entry(chunk)).collect();
    }
}
