//! The allocators that the arena is compared with.

#![expect(unsafe_code, clippy::undocumented_unsafe_blocks, reason = "a benchmark of allocators")]

use std::alloc::Layout;
use std::ops::Deref;
use std::ptr::{NonNull, null_mut};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use tidewell_resources::PrefetchBatch;

use crate::{Allocator, Line};

#[global_allocator]
static HEAP: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The server's options.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &b"narenas:1,bin_shards:1-14336:8,oversize_threshold:262144,\
    cache_oblivious:false,thp:always,background_thread:true,max_background_threads:1\0"[0];

/// Vectors on jemalloc. They double, or else grow to its next size class.
pub struct Vecs {
    pub is_exact: bool,
}

impl Allocator for Vecs {
    type Buffer = Vec<u8>;

    fn copy_of(&self, bytes: &[u8]) -> Vec<u8> {
        bytes.to_vec()
    }

    fn append(&self, buffer: &mut Option<Vec<u8>>, bytes: &[u8]) {
        let buffer = buffer.get_or_insert_default();
        let needed = buffer.len() + bytes.len();
        if self.is_exact && needed > buffer.capacity() {
            let class = unsafe { tikv_jemalloc_sys::nallocx(needed.next_multiple_of(128), 0) };
            buffer.reserve_exact(class - buffer.len());
        }
        buffer.extend_from_slice(bytes);
    }

    fn prefetch_append(buffer: &Vec<u8>, bytes: usize, batch: &mut PrefetchBatch) {
        prefetch(buffer, buffer.capacity(), bytes, batch);
    }

    fn trim(&self) {
        trim_heap();
    }
}

pub fn trim_heap() {
    for name in [c"thread.tcache.flush", c"arena.4096.purge"] {
        let (old, new) = (null_mut(), null_mut());
        assert_eq!(
            unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), old, null_mut(), new, 0) },
            0
        );
    }
}

const SHARDS: usize = 12;
const SHARD_BYTES: usize = 2 << 30;

type Shard = Line<rlsf::Tlsf<'static, u32, u32, 27, 32>>;

static TLSF: LazyLock<[Shard; SHARDS]> = LazyLock::new(|| {
    std::array::from_fn(|_| unsafe {
        let (access, mut shard) = (ProtFlags::READ | ProtFlags::WRITE, rlsf::Tlsf::new());
        let start = mmap_anonymous(null_mut(), SHARD_BYTES, access, MapFlags::PRIVATE).unwrap();
        madvise(start, SHARD_BYTES, Advice::LinuxHugepage).unwrap();
        let start = NonNull::new(start.cast()).unwrap();
        shard.insert_free_block_ptr(NonNull::slice_from_raw_parts(start, SHARD_BYTES));
        Line(Mutex::new(shard))
    })
});

thread_local! {
    static TURN: std::cell::Cell<usize> = {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        THREADS.fetch_add(1, Relaxed).into()
    };
}

/// Shards of `rlsf`, which are used in turn since memory cannot pass between them.
pub struct Tlsf;

pub struct Block {
    start: NonNull<u8>,
    len: u16,
    capacity: u16,
    shard: u8,
}

unsafe impl Send for Block {}

impl Block {
    /// With its header of 16 bytes, the block is one of the library's classes. Otherwise its hole would
    /// not be reused for the same size.
    fn new(bytes: usize) -> Block {
        let step = ((bytes + 16).next_power_of_two() / 64).max(32);
        let capacity = (bytes + 16).next_multiple_of(step) - 16;
        let layout = Layout::from_size_align(capacity, 8).unwrap();
        loop {
            let shard = TURN.replace(TURN.get() + 1) % SHARDS;
            if let Some(mut blocks) = TLSF[shard].0.try_lock() {
                let start = blocks.allocate(layout).unwrap();
                return Block { start, len: 0, capacity: capacity as u16, shard: shard as u8 };
            }
        }
    }

    fn extend(&mut self, bytes: &[u8]) {
        let end = unsafe { self.start.as_ptr().add(self.len.into()) };
        unsafe { end.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        self.len += bytes.len() as u16;
    }
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len.into()) }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        unsafe { TLSF[usize::from(self.shard)].0.lock().deallocate(self.start, 8) };
    }
}

impl Allocator for Tlsf {
    type Buffer = Block;

    fn copy_of(&self, bytes: &[u8]) -> Block {
        let mut block = Block::new(bytes.len());
        block.extend(bytes);
        block
    }

    fn prefetch_append(buffer: &Block, bytes: usize, batch: &mut PrefetchBatch) {
        prefetch(buffer, buffer.capacity.into(), bytes, batch);
    }

    fn append(&self, buffer: &mut Option<Block>, bytes: &[u8]) {
        let head = buffer.as_deref().unwrap_or_default();
        let needed = head.len() + bytes.len();
        if buffer.as_ref().is_none_or(|block| needed > block.capacity.into()) {
            let mut block = Block::new(needed + needed / 8 + 64);
            block.extend(head);
            *buffer = Some(block);
        }
        buffer.as_mut().unwrap().extend(bytes);
    }
}

fn prefetch(buffer: &[u8], capacity: usize, bytes: usize, batch: &mut PrefetchBatch) {
    if buffer.len() + bytes <= capacity {
        batch.add_at(buffer.as_ptr_range().end.addr(), bytes);
    } else {
        batch.add(buffer);
    }
}
