//! What is known about a layer without reading it.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use tidewell_types::{Generation, PageNo, TenantName};

use crate::Table;

/// The directory of a tenant's objects. It lasts through restores and undeletes, each of which
/// gives the tenant a new incarnation, so it does not tell which incarnation is current.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Namespace {
    /// The tenant's name.
    pub tenant: TenantName,
    /// The generation that created the tenant, which tells it from others that had the name.
    pub created: Generation,
}

/// The name of an immutable object. It is never used twice.
///
/// `Display` gives its key under `objects/`. An inline layer is not stored there: see [`Layer::key`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ObjectName {
    /// Whose object it is. A whole name leaves room for branches, which read their parent's.
    pub namespace: Arc<Namespace>,
    /// The attachment that wrote it.
    pub generation: Generation,
    /// Counts the objects of that attachment.
    pub counter: u64,
}

impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Namespace { tenant, created } = &*self.namespace;
        write!(f, "objects/{tenant}/{created}/{}-{}", self.generation, self.counter)
    }
}

/// Identifies a layer's bytes everywhere: it keys their cached copies and seeds their checksums.
///
/// It is a hash of the object's name and of its attachment's nonce, so that not even a disk left
/// over from another bucket can pass one layer off as another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LayerId(pub [u8; 16]);

/// Which pages a layer may hold, as one bit for each page number modulo 64.
///
/// A tenant that trickles leaves many layers of a few pages each. The mask lets a read pass over
/// most of them without loading their tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PageMask(pub u64);

impl PageMask {
    /// Notes that the layer holds `page`.
    pub fn insert(&mut self, page: PageNo) {
        self.0 |= 1 << (page.0 % 64);
    }

    /// False only if the layer does not hold `page`.
    pub fn may_hold(self, page: PageNo) -> bool {
        self.0 & 1 << (page.0 % 64) != 0
    }
}

/// The key of a tenant's index with this number. Higher numbers sort first.
pub fn index_key(tenant: &TenantName, number: u64) -> String {
    format!("index/{tenant}/{:016x}", u64::MAX - number)
}

/// Where a layer's bytes are: in an object of its own, which is the default, or *inline* at the
/// start of an index object.
///
/// Readers share a layer before it is committed, and only the commit knows its index's number. So
/// the committer sets the place through the shared reference.
#[derive(Debug, Default)]
pub struct LayerPlace(AtomicU64);

impl LayerPlace {
    /// The number of the index that holds the layer, if it is inline. Numbers start at 1.
    pub fn index_number(&self) -> Option<u64> {
        Some(self.0.load(Ordering::Acquire)).filter(|&number| number != 0)
    }

    /// Records that the layer is inline in this index. Only the committer may call this.
    pub fn set_index_number(&self, number: u64) {
        self.0.store(number, Ordering::Release);
    }
}

impl From<Option<u64>> for LayerPlace {
    fn from(index_number: Option<u64>) -> LayerPlace {
        LayerPlace(AtomicU64::new(index_number.unwrap_or(0)))
    }
}

impl Clone for LayerPlace {
    fn clone(&self) -> LayerPlace {
        self.index_number().into()
    }
}

impl PartialEq for LayerPlace {
    fn eq(&self, other: &LayerPlace) -> bool {
        self.index_number() == other.index_number()
    }
}

impl Eq for LayerPlace {}

/// A bound on the runs that any one page has in a layer's table, or 0 while that is unknown.
///
/// It is not stored, and no part of the layer's identity, so any two are equal.
#[derive(Debug, Default)]
pub struct PageRuns(AtomicU32);

impl PageRuns {
    /// The bound.
    pub fn get(&self) -> u32 {
        self.0.load(Ordering::Relaxed)
    }

    /// Takes the bound from the layer's `table`.
    pub fn learn_from(&self, table: &Table) {
        if self.get() == 0 {
            self.0.store(table.most_runs_of_a_page() as u32, Ordering::Relaxed);
        }
    }
}

impl Clone for PageRuns {
    fn clone(&self) -> PageRuns {
        PageRuns(self.get().into())
    }
}

impl PartialEq for PageRuns {
    fn eq(&self, _: &PageRuns) -> bool {
        true
    }
}

impl Eq for PageRuns {}

/// A finished layer file, as the remote index describes it.
///
/// A process has one `Arc<Layer>` for each layer of an attachment. Holding it keeps the object
/// from being deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layer {
    /// Its name.
    pub object: ObjectName,
    /// Where its bytes are.
    pub place: LayerPlace,
    /// The identity of its bytes.
    pub id: LayerId,
    /// The size of the file.
    pub bytes: u64,
    /// The size of the table and footer that end the file, so that one request can fetch them.
    pub tail_bytes: u32,
    /// The CRC-32C of the whole file.
    pub checksum: u32,
    /// Which pages it may hold.
    pub mask: PageMask,
    /// What this process knows of the runs of its busiest page.
    pub page_runs: PageRuns,
}

impl Layer {
    /// The key of the object that begins with the layer's bytes.
    pub fn key(&self) -> String {
        match self.place.index_number() {
            Some(number) => index_key(&self.object.namespace.tenant, number),
            None => self.object.to_string(),
        }
    }

    /// Whether it is stored at the start of an index object.
    pub fn is_inline(&self) -> bool {
        self.place.index_number().is_some()
    }

    /// Where the table and the footer are.
    pub fn tail(&self) -> Range<u64> {
        self.bytes.saturating_sub(self.tail_bytes.into())..self.bytes
    }
}
