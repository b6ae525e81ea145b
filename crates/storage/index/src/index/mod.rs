//! What an index says, how an edit changes it, and its bytes. Nothing here does I/O.

mod edit;
mod footprint;
mod format;
mod layout;
mod map;
mod snapshot;
mod summary;
mod timeline;

pub use edit::Rejection;
pub(crate) use edit::{Change, ImageUses, Plan, plan};
pub use footprint::{IndexBudget, NoRoom};
pub(crate) use format::{Decoded, Root, decode_chunk, decode_root, encode_root, encode_tombstone};
pub use map::LayerMap;
pub(crate) use map::{Chunk, ChunkRef};
pub(crate) use snapshot::Head;
pub use snapshot::Index;
pub use summary::{NamedObject, RootSummary, summarize_chunk, summarize_root};
pub(crate) use timeline::{Stamp, Timeline};
