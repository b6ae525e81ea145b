//! Layers: the immutable files that hold a tenant's history. `docs/formats.md` has the bytes.
//!
//! A layer is a list of *versions* (a page, a position and a record) sorted by page and then by
//! position, cut into checksummed blocks and followed by a table of what each block holds. Delta
//! and image layers have this one format: an image layer has a single base for each page.
//! The first layer of a delta stratum also lists the times of its entries. Nothing here does I/O.

mod block;
mod frame;
mod name;
mod stratum;
mod table;
mod times;
mod verify;
mod writer;
mod zero_runs;

pub use block::{Block, Version, Versions};
pub use name::{Layer, LayerId, LayerPlace, Namespace, ObjectName, PageMask, PageRuns, index_key};
pub use stratum::{Stratum, StratumKind, Tile, TimeRange};
pub use table::{Chain, Footer, Run, Table};
pub use times::{LEAST_TIME_WINDOW_BYTES, TimeBlock, TimeWindow};
pub use verify::{checksum, verify, walk, walk_times};
pub use writer::{Finished, LayerWriter};
