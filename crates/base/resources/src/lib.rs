//! The building blocks with which a server manages its own memory. Nothing here does any I/O.
//!
//! Memtables and the cache draw fixed-size chunks from one [`ChunkPool`], so that memory moves
//! between them without fragmentation. An [`Arena`] cuts chunks into buffers of any size.
//! A [`Meter`] counts the bytes that some kind of work holds.
//! A [`Pool`] shares a budget fairly, and the [`MemoryAccount`] keeps the whole process within its budget.
//! A [`Debt`] says how far compaction is behind.
//! A [`ReadQueue`] orders a backlog of reads, and a [`SuspendDetector`] tells when the machine itself has stood still.

mod account;
mod arena;
mod borrowed_cores;
mod chunk_pool;
mod cpu_prefetch;
mod debt;
mod meter;
mod pool;
mod read_queue;
mod suspend;
mod token_bucket;

pub use account::{Expected, MemoryAccount, PROCESS_MEMORY};
pub use arena::{Arena, Buffer};
pub use borrowed_cores::{borrow_cores, yield_borrowed_core};
pub use chunk_pool::{CHUNK_BYTES, Chunk, ChunkPool};
pub use cpu_prefetch::{PrefetchBatch, prefetch_for_writing, prefetch_memory, prefetch_memory_at};
pub use debt::{Debt, DebtGauge};
pub use meter::{Charge, Meter};
pub use pool::{Holder, Pool, Reservation};
pub use read_queue::{Next, ReadQueue};
pub use suspend::{Clock, Clocks, SuspendDetector};
pub use token_bucket::TokenBucket;
