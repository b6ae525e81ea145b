//! Extents: the slices of a layer that are downloaded, kept and evicted as one, each in a file.
//!
//! A small layer is a single extent. A larger one has its blocks cut every [`EXTENT_BYTES`] and its
//! table as a last extent of its own, so that the table can stay when the blocks go.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use tidewell_layer::{Layer, LayerId};
use tidewell_types::TenantName;

/// The most bytes of blocks in one extent. It is also the size of an upload's parts.
pub const EXTENT_BYTES: u64 = 8 << 20;
/// Transferring this much takes about half as long as a request's first byte does.
pub const SMALL_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ExtentKey {
    pub layer: LayerId,
    pub number: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    pub key: ExtentKey,
    /// Where it is in its layer.
    pub range: Range<u64>,
}

impl Extent {
    /// The extent that holds the byte at `offset`.
    pub fn at(layer: &Layer, offset: u64) -> Extent {
        let tail = layer.tail();
        let (number, range) = if layer.bytes <= SMALL_BYTES {
            (0, 0..layer.bytes)
        } else if offset >= tail.start {
            (tail.start.div_ceil(EXTENT_BYTES), tail)
        } else {
            let number = offset / EXTENT_BYTES;
            (number, number * EXTENT_BYTES..tail.start.min((number + 1) * EXTENT_BYTES))
        };
        Extent { key: ExtentKey { layer: layer.id, number: number as u32 }, range }
    }

    /// The extents that hold `range`, in order.
    pub fn covering(layer: &Layer, range: Range<u64>) -> impl Iterator<Item = Extent> {
        let from = move |offset| (offset < range.end).then(|| Extent::at(layer, offset));
        std::iter::successors(from(range.start), move |extent| from(extent.range.end))
    }

    pub fn all(layer: &Layer) -> impl Iterator<Item = Extent> {
        Self::covering(layer, 0..layer.bytes)
    }

    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// Turns a range of the layer into a range of this extent.
    pub fn within(&self, range: &Range<u64>) -> Range<u64> {
        range.start - self.range.start..range.end - self.range.start
    }

    /// A range of the layer, out of all the `data` of this extent.
    pub fn slice(&self, data: &Bytes, range: &Range<u64>) -> Bytes {
        let Range { start, end } = self.within(range);
        data.slice(start as usize..end as usize)
    }
}

/// An extent's file. Its name says everything that a restart needs, so none has to be opened.
#[derive(Debug, PartialEq, Eq)]
pub struct ExtentFile {
    pub(crate) tenant: TenantName,
    pub(crate) key: ExtentKey,
    pub(crate) bytes: u64,
}

impl ExtentFile {
    /// The inverse of `Display`.
    pub fn parse(name: &str) -> Option<ExtentFile> {
        let mut fields = name.split('.');
        let tenant = fields.next()?.parse().ok()?;
        let layer = LayerId(u128::from_str_radix(fields.next()?, 16).ok()?.to_be_bytes());
        let key = ExtentKey { layer, number: fields.next()?.parse().ok()? };
        let file = ExtentFile { tenant, key, bytes: fields.next()?.parse::<u32>().ok()?.into() };
        (file.to_string() == name).then_some(file)
    }
}

impl fmt::Display for ExtentFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let layer = u128::from_be_bytes(self.key.layer.0);
        write!(f, "{}.{layer:032x}.{}.{}", self.tenant, self.key.number, self.bytes)
    }
}

/// The room that a file takes: whole blocks, and its share of a directory.
pub fn footprint(bytes: u64) -> u64 {
    bytes.next_multiple_of(4096) + 256
}
