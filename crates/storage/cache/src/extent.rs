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
/// A layer this small may share a file with others of its tenant.
pub const TINY_LAYER_BYTES: u64 = 16 << 10;
/// A name's share of its directory.
pub const NAME_BYTES: u64 = 256;

/// The number of a spare, which no extent has.
const SPARE_NUMBER: u32 = u32::MAX;
const SPARE_NAME: &str = "spare";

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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExtentFile {
    pub(crate) tenant: TenantName,
    pub(crate) key: ExtentKey,
    pub(crate) bytes: u64,
    pub(crate) slot: Option<Slot>,
}

/// A place in a [bundle](crate::disk::bundle).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    pub bundle: u64,
    pub bundle_bytes: u64,
    pub offset: u64,
}

impl Slot {
    fn parse(text: &str) -> Option<Slot> {
        let mut fields = text.split('-');
        let bundle = u64::from_str_radix(fields.next()?, 16).ok()?;
        let mut number = || fields.next()?.parse::<u32>().ok().map(u64::from);
        Some(Slot { bundle, bundle_bytes: number()?, offset: number()? })
    }
}

impl ExtentFile {
    /// A file that holds nothing else.
    pub(crate) fn alone(tenant: TenantName, key: ExtentKey, bytes: u64) -> ExtentFile {
        ExtentFile { tenant, key, bytes, slot: None }
    }

    /// A file that holds nothing, and waits to be written over by an extent of about `bytes`.
    pub(crate) fn spare(id: LayerId, bytes: u64) -> ExtentFile {
        let tenant = SPARE_NAME.parse().expect("it is a valid name");
        ExtentFile::alone(tenant, ExtentKey { layer: id, number: SPARE_NUMBER }, bytes)
    }

    pub(crate) fn is_spare(&self) -> bool {
        self.key.number == SPARE_NUMBER
    }

    /// Whether it is worth keeping as a spare. A tiny file costs little to make and to remove.
    pub(crate) fn is_reusable(&self) -> bool {
        self.slot.is_none() && self.bytes > TINY_LAYER_BYTES && !self.is_spare()
    }

    /// Where in the file the extent begins.
    pub(crate) fn offset(&self) -> u64 {
        self.slot.map_or(0, |slot| slot.offset)
    }

    /// The inverse of `Display`.
    pub fn parse(name: &str) -> Option<ExtentFile> {
        let is_named = |file: &ExtentFile| file.to_string() == name;
        let mut fields = name.split('.');
        let tenant = fields.next()?.parse().ok()?;
        let layer = LayerId(u128::from_str_radix(fields.next()?, 16).ok()?.to_be_bytes());
        let number = fields.next()?.parse().ok()?;
        if fields.clone().eq(["tmp"]) {
            return Some(ExtentFile::spare(layer, u64::from(number))).filter(is_named);
        }
        let (key, bytes) =
            (ExtentKey { layer, number }, fields.next()?.parse::<u32>().ok()?.into());
        let holds_it = |slot: &Slot| slot.offset + bytes <= slot.bundle_bytes.min(SMALL_BYTES);
        let slot = fields.next().and_then(Slot::parse).filter(holds_it);
        Some(ExtentFile { tenant, key, bytes, slot }).filter(is_named)
    }
}

impl fmt::Display for ExtentFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let layer = u128::from_be_bytes(self.key.layer.0);
        if self.is_spare() {
            return write!(f, "{SPARE_NAME}.{layer:032x}.{}.tmp", self.bytes);
        }
        write!(f, "{}.{layer:032x}.{}.{}", self.tenant, self.key.number, self.bytes)?;
        self.slot.map_or(Ok(()), |Slot { bundle, bundle_bytes, offset }| {
            write!(f, ".{bundle:x}-{bundle_bytes}-{offset}")
        })
    }
}

/// The room that the file of an extent of `bytes` takes, with its share of a directory.
pub fn footprint(bytes: u64) -> u64 {
    size_class(bytes) + NAME_BYTES
}

/// The most that the file of an extent of `bytes` may be long. There are eight such lengths in each
/// doubling, and a file is reused only within its own, so every name that it has had says what room it takes.
pub fn size_class(bytes: u64) -> u64 {
    padded(bytes.next_multiple_of((bytes.next_power_of_two() / 16).max(1)))
}

pub fn padded(bytes: u64) -> u64 {
    bytes.next_multiple_of(4096)
}
