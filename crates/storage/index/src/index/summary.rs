//! What a tool that watches a bucket needs to know from the bytes of an index.

use serde::Serialize;
use tidewell_layer::{LayerId, Stratum};
use tidewell_types::{Generation, Incarnation, Lsn, Malformed, Mark, TenantName, TenantSettings};

use super::format::{Decoded, Root, decode_chunk, decode_root};

/// An object that an index needs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct NamedObject {
    /// Its key, below the store's prefix.
    pub key: String,
    /// The size that it must have.
    pub bytes: u64,
    /// If it is a layer, the id by which its local copies are named.
    #[serde(skip)]
    pub layer: Option<LayerId>,
}

/// The object at `indexes/TENANT`. A tombstone has no incarnation, and names nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RootSummary {
    /// The tenant's name.
    pub tenant: TenantName,
    /// Which tenant of that name, or `None` if it is deleted.
    pub incarnation: Option<Incarnation>,
    /// The attachment or the deletion that wrote it.
    pub generation: Generation,
    /// Rises with every attach and commit of one incarnation.
    pub sequence: u64,
    /// The end of the log that is saved.
    pub durable: Mark,
    /// The lowest position that can be read.
    pub horizon: Lsn,
    /// The tenant's settings, or the defaults if it is deleted.
    pub settings: TenantSettings,
    /// The chunks, which name the older layers: see [`summarize_chunk`].
    pub chunks: Vec<NamedObject>,
    /// The layers that the root itself names. A shared image layer may be here more than once.
    pub layers: Vec<NamedObject>,
}

/// Reads the object at `indexes/TENANT`.
pub fn summarize_root(body: &[u8]) -> Result<RootSummary, Malformed> {
    Ok(match decode_root(body)? {
        Decoded::Live(Root { head, chunks, top, .. }) => RootSummary {
            tenant: head.namespace.tenant.clone(),
            incarnation: Some(tidewell_types::Incarnation(head.namespace.created.0)),
            generation: head.generation,
            sequence: head.sequence,
            durable: head.durable(),
            horizon: head.horizon,
            settings: head.settings,
            chunks: chunks
                .iter()
                .map(|c| NamedObject { key: c.key(), bytes: c.bytes, layer: None })
                .collect(),
            layers: layers(&top),
        },
        Decoded::Tombstone { tenant, generation } => RootSummary {
            tenant,
            incarnation: None,
            generation,
            sequence: 0,
            durable: Mark::default(),
            horizon: Lsn(0),
            settings: TenantSettings::default(),
            chunks: Vec::new(),
            layers: Vec::new(),
        },
    })
}

/// The layers that a chunk names.
pub fn summarize_chunk(body: &[u8]) -> Result<Vec<NamedObject>, Malformed> {
    Ok(layers(&decode_chunk(body)?.0))
}

fn layers(strata: &[Stratum]) -> Vec<NamedObject> {
    let layers = strata.iter().flat_map(Stratum::tiles).map(|tile| &tile.layer);
    layers
        .map(|layer| NamedObject {
            key: layer.object.to_string(),
            bytes: layer.bytes,
            layer: Some(layer.id),
        })
        .collect()
}
