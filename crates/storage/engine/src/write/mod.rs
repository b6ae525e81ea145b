//! The write path after an append: memtables become layer files, and the page table frees what those replace.

pub mod admission;
pub mod backpressure;
pub mod commit;
pub mod flush;
mod flush_memory;
pub mod inline_image;
pub mod last_flush;
pub mod limits;
pub mod prefetch;
pub mod retire;
pub mod run_writer;
pub mod verify;
pub mod write_through;
