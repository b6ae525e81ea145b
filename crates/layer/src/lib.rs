//! Layers: the immutable files that hold a tenant's history. `docs/formats.md` has the bytes.

mod name;
mod stratum;

pub use name::{Layer, LayerId, Namespace, ObjectName, PageMask};
pub use stratum::{Stratum, StratumKind, Tile};
