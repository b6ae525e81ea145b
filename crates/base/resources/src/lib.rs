//! The building blocks with which a server manages its own memory. Nothing here does any I/O.
//!
//! Memtables and the cache draw fixed-size chunks from one [`ChunkPool`], so that memory moves
//! between them without fragmentation. A [`Meter`] counts the bytes that some kind of work holds.
//! A [`Pool`] shares a budget fairly, and the [`MemoryAccount`] keeps the whole process within its budget.

mod account;
mod chunk_pool;
mod cpu_prefetch;
mod meter;
mod pool;
pub mod sync;
mod token_bucket;

pub use account::{MemoryAccount, PROCESS_MEMORY};
pub use chunk_pool::{CHUNK_BYTES, Chunk, ChunkPool};
pub use cpu_prefetch::{PrefetchBatch, prefetch_for_writing, prefetch_memory, prefetch_memory_at};
pub use meter::{Charge, Meter};
pub use pool::{Holder, Pool, Reservation};
pub use token_bucket::TokenBucket;

#[allow(missing_docs, unsafe_code)]
pub mod x {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    #[repr(align(128))] struct P(AtomicU64);
    static S: P = P(AtomicU64::new(0));
    static C: [AtomicU64; 50] = [const { AtomicU64::new(0) }; 50];
    thread_local!(static L: [std::cell::Cell<u64>; 50] = const { [const { std::cell::Cell::new(0) }; 50] });
    #[inline] pub fn on(bit: u32) -> bool { S.0.load(Relaxed) >> bit & 1 == 1 }
    #[inline] pub fn add(at: usize, n: u64) { if on(15) { L.with(|l| { l[at].set(l[at].get() + n); if l[0].get() > 300 { for i in 0..50 { C[i].fetch_add(l[i].take(), Relaxed); } } }) } }
    pub struct T(usize, Option<std::time::Instant>);
    impl T { #[inline] pub fn new(at: usize) -> T { T(at, on(15).then(std::time::Instant::now)) } }
    impl Drop for T { #[inline] fn drop(&mut self) { if let Some(t) = self.1 { add(self.0, t.elapsed().as_nanos() as u64) } } }
    pub fn start() { let Ok(f) = std::env::var("SWITCH") else { return }; std::thread::spawn(move || loop {
        std::thread::sleep(std::time::Duration::from_millis(5));
        if let Some(v) = std::fs::read_to_string(&f).ok().and_then(|s| s.trim().parse().ok()) { let old = S.0.load(Relaxed); if old != v { S.0.store(v, Relaxed);
          if old >> 15 == 1 { let _ = std::fs::write(format!("{f}.out"), format!("{:?}", C)); } } }
    }); }
}
