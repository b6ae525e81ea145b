//! What a tool that watches a bucket needs to know from the bytes of an index.

use serde::Serialize;
use tidewell_layer::{LayerId, ObjectName, Stratum, StratumKind};
use tidewell_types::{
    Generation, Incarnation, IndexState, Lsn, Malformed, Mark, Receipt, TenantName, TenantSettings,
    UsageCounts,
};

use super::format::{Root, decode_chunk, decode_root};
use super::header::{Ancestor, Borrower, Header, RestoredFrom, Retired, Source};
use super::map::ChunkRef;
use super::snapshot::Index;

/// A layer or a chunk that an index needs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct NamedObject {
    /// The key of the object that holds it, below the store's prefix.
    pub key: String,
    /// Its size.
    pub bytes: u64,
    /// For an inline layer, whose key is an index's, the layer's own name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inline: Option<String>,
    /// If it is a layer, the id by which its local copies are named.
    #[serde(skip)]
    pub layer: Option<LayerId>,
}

impl NamedObject {
    /// Whether an object of this size can be the one that is named.
    pub fn fits(&self, object_bytes: u64) -> bool {
        if self.inline.is_some() { object_bytes > self.bytes } else { object_bytes == self.bytes }
    }
}

/// The deltas above the newest image in a run of strata, which compaction has yet to cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TopDeltas {
    /// How many strata they are.
    pub depth: u64,
    /// The size of their layers.
    pub bytes: u64,
    /// Whether the run has an image. If not, the deltas may go on in the run below.
    pub is_on_image: bool,
}

impl TopDeltas {
    /// Reads a chunk.
    pub fn of_chunk(body: &[u8]) -> Result<TopDeltas, Malformed> {
        Ok(TopDeltas::of(&decode_chunk(body)?.0))
    }

    fn of(strata: &[Stratum]) -> TopDeltas {
        let each = strata.iter().rev().map(|stratum| match stratum.kind() {
            StratumKind::Delta => {
                TopDeltas { depth: 1, bytes: stratum.bytes(), is_on_image: false }
            }
            StratumKind::Image => TopDeltas { depth: 0, bytes: 0, is_on_image: true },
        });
        each.fold(TopDeltas::default(), TopDeltas::above)
    }

    /// Those of this run and the run `below` it together.
    pub fn above(self, below: TopDeltas) -> TopDeltas {
        if self.is_on_image {
            return self;
        }
        let bytes = self.bytes.saturating_add(below.bytes);
        TopDeltas { depth: self.depth + below.depth, bytes, ..below }
    }
}

/// The root of an index. The fields are those of [`Header`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RootSummary {
    /// The tenant's name.
    pub tenant: TenantName,
    /// The index's number.
    pub number: u64,
    /// Whether the name has a tenant.
    pub state: IndexState,
    /// Whether it is certain that no owner can still answer.
    pub released: bool,
    /// The process to which the owner has handed the tenant over with this index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub successor: Option<tidewell_types::SuccessorId>,
    /// The generation that created the namespace.
    pub created: Generation,
    /// Which history of the name this is, or `None` for a tombstone.
    pub incarnation: Option<Incarnation>,
    /// The attachment that wrote it.
    pub generation: Generation,
    /// The latest attachments, oldest first. The last is the index's own.
    pub ancestry: Vec<Ancestor>,
    /// The version that a change must name.
    pub version: u64,
    /// Receipts of lower generations are void.
    pub void_below: Generation,
    /// The end of the log that is saved.
    pub durable: Mark,
    /// The lowest position that can be read.
    pub horizon: Lsn,
    /// The tenant's settings, or the defaults if it is deleted.
    pub settings: TenantSettings,
    /// What the tenant has used.
    pub usage: UsageCounts,
    /// Earlier indexes whose objects are kept.
    pub retired: Vec<Retired>,
    /// What this incarnation was restored or undeleted from.
    pub restored_from: Option<RestoredFrom>,
    /// What the tenant was branched from.
    pub source: Option<Source>,
    /// The branches that may name its layers.
    pub borrowers: Vec<Borrower>,
    /// The chunks, which name the older layers: see [`summarize_chunk`].
    pub chunks: Vec<NamedObject>,
    /// The layers that the root itself names. A shared image layer may be here more than once.
    pub layers: Vec<NamedObject>,
    /// The deltas above the newest image among those layers.
    #[serde(skip)]
    pub top_deltas: TopDeltas,
}

impl RootSummary {
    fn new<'a>(
        header: &Header,
        chunks: impl Iterator<Item = &'a ChunkRef>,
        top: &[Stratum],
    ) -> Self {
        let chunk = |it: &ChunkRef| NamedObject {
            key: it.key(),
            bytes: it.bytes,
            inline: None,
            layer: None,
        };
        RootSummary {
            tenant: header.tenant().clone(),
            number: header.number,
            state: header.state,
            released: header.is_released,
            successor: header.successor,
            created: header.namespace.created,
            incarnation: (header.state != IndexState::Tombstone).then_some(header.incarnation),
            generation: header.generation,
            ancestry: header.ancestry.clone(),
            version: header.version,
            void_below: header.void_below,
            durable: header.durable(),
            horizon: header.horizon,
            settings: header.settings,
            usage: header.usage,
            retired: header.retired.clone(),
            restored_from: header.restored_from,
            source: header.source.clone(),
            borrowers: header.borrowers.clone(),
            chunks: chunks.map(chunk).collect(),
            layers: layers(top),
            top_deltas: TopDeltas::of(top),
        }
    }

    /// The index's receipt.
    pub fn receipt(&self) -> Receipt {
        let Ancestor { attach_number, nonce } = self.ancestry.last().copied().unwrap_or_default();
        Receipt { generation: self.generation, nonce, attach_number, number: self.number }
    }

    /// Whether this is the first index of its attachment.
    pub fn is_attach_index(&self) -> bool {
        self.receipt().attach_number == self.number
    }
}

impl Index {
    /// Describes its root.
    pub fn summary(&self) -> RootSummary {
        RootSummary::new(self.header(), self.map().chunks(), self.map().top())
    }
}

/// Reads an index object, or any part of its end that holds the whole root.
pub fn summarize_root(object: &[u8]) -> Result<RootSummary, Malformed> {
    let Root { header, chunks, top } = decode_root(object)?;
    Ok(RootSummary::new(&header, chunks.iter(), &top))
}

/// The layers that a chunk names.
pub fn summarize_chunk(body: &[u8]) -> Result<Vec<NamedObject>, Malformed> {
    Ok(layers(&decode_chunk(body)?.0))
}

fn layers(strata: &[Stratum]) -> Vec<NamedObject> {
    let layers = strata.iter().flat_map(Stratum::tiles).map(|tile| &tile.layer);
    layers
        .map(|layer| NamedObject {
            key: layer.key(),
            bytes: layer.bytes,
            inline: layer.is_inline().then(|| ObjectName::to_string(&layer.object)),
            layer: Some(layer.id),
        })
        .collect()
}
