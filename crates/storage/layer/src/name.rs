//! What is known about a layer without reading it.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use tidewell_types::{Generation, Incarnation, PageNo, TenantName};

/// The part of the bucket that holds the objects of one incarnation of a tenant.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Namespace {
    /// The tenant's name.
    pub tenant: TenantName,
    /// Which tenant of that name.
    pub incarnation: Incarnation,
}

/// The name of an immutable object. It is never used twice; `Display` gives its key in the bucket.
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
        let Namespace { tenant, incarnation } = &*self.namespace;
        write!(f, "objects/{tenant}/{incarnation}/{}-{}", self.generation, self.counter)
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

/// A finished layer file, as the remote index describes it.
///
/// A process has one `Arc<Layer>` for each layer of an attachment. Holding it keeps the object
/// from being deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layer {
    /// Its object.
    pub object: ObjectName,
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
}

impl Layer {
    /// Where the table and the footer are.
    pub fn tail(&self) -> Range<u64> {
        self.bytes.saturating_sub(self.tail_bytes.into())..self.bytes
    }
}
