//! A finished page, as it is kept in memory.

use std::sync::Arc;

use tidewell_types::{Lsn, PAGE_BYTES, Page};

/// A whole page, compressed. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct KeptPage {
    changed_at: Lsn,
    bytes: Arc<[u8]>,
}

impl KeptPage {
    /// Compresses `page`, whose last change was at `changed_at`.
    pub fn new(changed_at: Lsn, page: &Page) -> KeptPage {
        let mut packed = [0; lz4_flex::block::get_maximum_output_size(PAGE_BYTES)];
        let bytes = match lz4_flex::compress_into(page, &mut packed) {
            Ok(length) if length < PAGE_BYTES => &packed[..length],
            _ => page,
        };
        KeptPage { changed_at, bytes: bytes.into() }
    }

    /// The position of the last change that it reflects.
    pub fn changed_at(&self) -> Lsn {
        self.changed_at
    }

    /// Writes the page to `out`.
    pub fn unpack(&self, out: &mut Page) {
        if self.bytes.len() == PAGE_BYTES {
            out.copy_from_slice(&self.bytes);
        } else {
            lz4_flex::decompress_into(&self.bytes, out).expect("it has never left memory");
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes.len()
    }
}
