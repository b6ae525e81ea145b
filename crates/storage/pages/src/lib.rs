//! The page table: one structure for each page, which is the memtable and the page cache at once.
//!
//! A page's entry holds its recent versions as *spans*. A span is a packed *base*, which is the whole
//! page, and a *tail* of the records that follow it. An append adds to a tail, a read copies a base and
//! a tail, and a flush copies the new versions into a layer. A base that the layers have may be evicted.
//!
//! Every answer rests on three invariants:
//!
//! 1. **An entry has no gaps.** It holds every change to its page above the start of its oldest span.
//! 2. **A page without an entry has not changed above the table's *floor*.**
//! 3. **The layers have whatever the table lacks.** Nothing above the *flushed* LSN is ever removed.
//!
//! So a [walk](PageTable::walk) either gives a page's versions, or names an LSN at which the layers
//! have the page and above which the table has all the rest.
//!
//! A server has one [`PagePool`], which owns the memory, and each tenant has a [`PageTable`] in it.
//! Nothing here waits or does I/O, and every call holds a lock for a bounded amount of work.

mod batch;
mod checksum;
mod clock;
mod entry;
mod footprint;
#[cfg(all(test, feature = "loom"))]
mod interleavings;
mod leaf;
mod new_records;
mod page_set;
mod pool;
mod prefetch;
mod span;
mod spill;
mod sync;
mod table;
#[cfg(all(test, not(feature = "loom")))]
mod tests;
mod upkeep;
mod walk;

pub use batch::{Batch, Inserted};
pub use entry::LONG_CHAIN;
pub use footprint::Footprint;
pub use leaf::LeafNo;
pub use page_set::{ChangedLeaf, ChangedPage, PageSet};
pub use pool::PagePool;
pub use prefetch::prefetch_pages;
pub use span::{Base, Damaged, MOST_TAIL_BYTES};
pub use spill::{PLACE_WANTED, Place, Spill};
pub use table::{BaseKind, PageTable};
pub use upkeep::LoadedTail;
pub use walk::{Cursor, Walk};
