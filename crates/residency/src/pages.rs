//! A finished page, as it is kept in memory.

use std::sync::Arc;

use tidewell_types::{Cursor, Lsn, PAGE_BYTES, Page, Redo};

/// Past this, applying a page's pending records at every read costs more than compressing it anew.
const MAX_PENDING_BYTES: usize = 640;
/// An `Arc`'s two counts.
const ARC_BYTES: usize = 2 * size_of::<usize>();

/// A whole page, compressed, and perhaps a few records that came after. Cloning is cheap.
///
/// Most pages get one or two records between flushes. Noting those is ten times cheaper than
/// unpacking the page and compressing it again.
#[derive(Clone, Debug)]
pub struct KeptPage {
    changed_at: Lsn,
    /// As much of the compressed page as fills one of the allocator's sizes exactly. Rounding the
    /// whole of it up would waste up to a fifth of the cache.
    head: Arc<[u8]>,
    /// The other `overflow_bytes` of it, and then each pending record after its length.
    rest: Arc<[u8]>,
    overflow_bytes: u16,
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
        let (head, rest) = packed.split_at(fitting(packed.len()));
        KeptPage {
            changed_at,
            head: head.into(),
            rest: rest.into(),
            overflow_bytes: rest.len() as u16,
        }
    }

    /// The position of the last change that it reflects.
    pub fn changed_at(&self) -> Lsn {
        self.changed_at
    }

    /// Writes the page to `out`.
    pub fn unpack(&self, redo: &dyn Redo, out: &mut Page) {
        const INTACT: &str = "it has never left memory";
        // Copying first also lets the cache misses overlap, which decompression would take singly.
        let (overflow, pending) = self.rest.split_at(self.overflow_bytes.into());
        let mut packed = [0; PAGE_BYTES];
        let packed = &mut packed[..self.head.len() + overflow.len()];
        packed[..self.head.len()].copy_from_slice(&self.head);
        packed[self.head.len()..].copy_from_slice(overflow);
        if packed.len() == PAGE_BYTES {
            out.copy_from_slice(packed);
        } else {
            lz4_flex::decompress_into(packed, out).expect(INTACT);
        }
        let mut pending = Cursor::new(pending);
        while let Ok(length) = pending.u16() {
            redo.apply(pending.take(length.into()).expect(INTACT), out).expect(INTACT);
        }
    }

    /// This page with the records that `add` gives it, unless they do not fit.
    pub fn extended(&self, add: impl FnOnce(&mut Pending) -> Option<()>) -> Option<KeptPage> {
        let (overflow, earlier) = self.rest.split_at(self.overflow_bytes.into());
        let (bytes, changed_at) = ([0; MAX_PENDING_BYTES], self.changed_at);
        let mut pending = Pending { bytes, length: 0, changed_at };
        pending.put(earlier)?;
        add(&mut pending)?;
        let rest = [overflow, &pending.bytes[..pending.length]].concat().into();
        let KeptPage { head, overflow_bytes, .. } = self;
        Some(KeptPage {
            changed_at: pending.changed_at,
            head: head.clone(),
            rest,
            overflow_bytes: *overflow_bytes,
        })
    }

    /// The memory that it takes.
    pub(crate) fn memory_bytes(&self) -> usize {
        allocated(self.head.len()) + allocated(self.rest.len())
    }
}

/// The memory that an `Arc<[u8]>` of this length takes.
pub(crate) fn allocated(length: usize) -> usize {
    let wanted = length + ARC_BYTES;
    wanted.next_multiple_of(size_step(wanted))
}

/// The longest `Arc<[u8]>`, up to `length`, that wastes nothing.
fn fitting(length: usize) -> usize {
    let wanted = length + ARC_BYTES;
    wanted - wanted % size_step(wanted) - ARC_BYTES
}

/// Allocators have four sizes to each doubling.
fn size_step(bytes: usize) -> usize {
    1 << (bytes.ilog2() - 2)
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
