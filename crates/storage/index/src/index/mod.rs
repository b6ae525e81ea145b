//! What an index says, how an edit changes it, and its bytes. Nothing here does I/O.

mod edit;
pub(crate) mod fields;
mod footprint;
mod format;
mod header;
mod layout;
mod map;
mod moment;
mod snapshot;
mod strata_format;
mod succession;
mod summary;
mod timeline;

pub use edit::Rejection;
pub(crate) use edit::{Change, ImageUses, Plan, lay_out, plan};
pub use footprint::{IndexBudget, NoRoom};
pub(crate) use format::{Root, decode_chunk, decode_root, encode_root, marks, settings};
pub(crate) use header::first_number_after_loss;
pub use header::{
    Ancestor, Borrower, Header, MOST_BORROWERS, MOST_RETIRED, RestoredFrom, Retired, RetiredFor,
    Source, TooManyRetired,
};
pub use map::LayerMap;
pub(crate) use map::{Chunk, ChunkRef};
pub(crate) use moment::Moment;
pub use snapshot::Index;
pub(crate) use strata_format::{StrataLayout, strata};
pub use succession::Succession;
pub use summary::{NamedObject, RootSummary, TopDeltas, summarize_chunk, summarize_root};
pub(crate) use timeline::{Stamp, Timeline};
