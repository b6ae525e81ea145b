//! A finished page, as it is kept in memory.

use std::sync::Arc;

use tidewell_types::{Cursor, Lsn, PAGE_BYTES, Page, Redo};

/// Past this, applying a page's pending records at every read costs more than compressing it anew.
const MAX_PENDING_BYTES: usize = 640;

/// A whole page, compressed, and perhaps a few records that came after. Cloning is cheap.
///
/// Most pages get one or two records between flushes. Noting those is ten times cheaper than
/// unpacking the page and compressing it again.
#[derive(Clone, Debug)]
pub struct KeptPage {
    changed_at: Lsn,
    packed: Arc<[u8]>,
    /// Each record after its length.
    pending: Option<Arc<[u8]>>,
}

/// Records on their way to a [`KeptPage`].
pub struct Pending {
    bytes: [u8; MAX_PENDING_BYTES],
    length: usize,
    changed_at: Lsn,
}

impl KeptPage {
    /// Compresses `page`, whose last change was at `changed_at`.
    pub fn new(changed_at: Lsn, page: &Page) -> KeptPage {
        let mut packed = [0; lz4_flex::block::get_maximum_output_size(PAGE_BYTES)];
        let packed = match lz4_flex::compress_into(page, &mut packed) {
            Ok(length) if length < PAGE_BYTES => &packed[..length],
            _ => page,
        };
        KeptPage { changed_at, packed: packed.into(), pending: None }
    }

    /// The position of the last change that it reflects.
    pub fn changed_at(&self) -> Lsn {
        self.changed_at
    }

    /// Writes the page to `out`.
    pub fn unpack(&self, redo: &dyn Redo, out: &mut Page) {
        const INTACT: &str = "it has never left memory";
        // Decompression takes its cache misses one at a time. These overlap.
        std::hint::black_box(self.packed.iter().step_by(64).fold(0, |all, byte| all | byte));
        if self.packed.len() == PAGE_BYTES {
            out.copy_from_slice(&self.packed);
        } else {
            lz4_flex::decompress_into(&self.packed, out).expect(INTACT);
        }
        let mut pending = Cursor::new(self.pending.as_deref().unwrap_or_default());
        while let Ok(length) = pending.u16() {
            redo.apply(pending.take(length.into()).expect(INTACT), out).expect(INTACT);
        }
    }

    /// This page with the records that `add` gives it, unless they do not fit.
    pub fn extended(&self, add: impl FnOnce(&mut Pending) -> Option<()>) -> Option<KeptPage> {
        let (bytes, changed_at) = ([0; MAX_PENDING_BYTES], self.changed_at);
        let mut pending = Pending { bytes, length: 0, changed_at };
        pending.put(self.pending.as_deref().unwrap_or_default())?;
        add(&mut pending)?;
        let Pending { bytes, length, changed_at } = pending;
        let pending = Some(bytes[..length].into());
        Some(KeptPage { changed_at, packed: self.packed.clone(), pending })
    }

    /// The sizes of its allocations.
    pub(crate) fn allocations(&self) -> impl Iterator<Item = usize> {
        [&self.packed].into_iter().chain(&self.pending).map(|bytes| bytes.len())
    }
}

impl Pending {
    /// Adds a record that has been checked, unless it does not fit.
    pub fn push(&mut self, lsn: Lsn, record: &[u8]) -> Option<()> {
        self.changed_at = lsn;
        self.put(&u16::try_from(record.len()).ok()?.to_le_bytes())?;
        self.put(record)
    }

    fn put(&mut self, bytes: &[u8]) -> Option<()> {
        self.bytes.get_mut(self.length..self.length + bytes.len())?.copy_from_slice(bytes);
        self.length += bytes.len();
        Some(())
    }
}
