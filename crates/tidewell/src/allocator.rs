//! The allocator, which charges the memory account of the process.
//!
//! It is jemalloc because that gives back free memory page by page. With mimalloc, the blocks of each
//! size and thread kept 300 MB resident that held nothing: see `journal/charging-memory.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{CStr, CString};
use std::ptr::{from_mut, null_mut};

use tidewell_resources::PROCESS_MEMORY;
use tidewell_server::Heap;
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Charging = Charging;

/// Giving memory back interrupts every core, and costs page faults later. So freed memory is kept for
/// reuse, on huge pages. A server [trims the heap](HEAP) when it has kept too much for a while, from a
/// thread that serves no tenant. Other commands leave that to the allocator's own thread.
///
/// Every arena would keep free memory for its own peak, so there is one, with several locks for each
/// size of small block. Large buffers are short-lived and have another, where they leave no holes
/// between long-lived blocks. `journal/reusing-the-heap.md` has the numbers.
#[expect(unsafe_code, reason = "jemalloc reads its options from this symbol")]
// SAFETY: the symbol is a pointer to a string that ends in a zero, as jemalloc declares it.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &b"narenas:1,bin_shards:1-14336:8,oversize_threshold:262144,\
    cache_oblivious:false,thp:always,background_thread:true,max_background_threads:1\0"[0];

/// Charges each allocation before it is made, so that no user of the heap can be overlooked.
struct Charging;

#[expect(unsafe_code, reason = "an allocator's interface is unsafe")]
// SAFETY: every call is passed on unchanged, and a charge neither allocates nor unwinds.
unsafe impl GlobalAlloc for Charging {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PROCESS_MEMORY.charge(layout.size());
        // SAFETY: the caller gives the same guarantees.
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        PROCESS_MEMORY.charge(layout.size());
        // SAFETY: the caller gives the same guarantees.
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        PROCESS_MEMORY.charge(new_bytes);
        // SAFETY: the caller gives the same guarantees.
        unsafe { Jemalloc.realloc(block, layout, new_bytes) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives the same guarantees.
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

/// Huge pages spare the walks of page tables that otherwise dominate a read.
/// But they round memory up to megabytes, which a small budget cannot afford.
const HUGE_PAGES_FROM_MB: u32 = 5000;

/// The heap, for a server's reclaimer.
pub const HEAP: Heap = Heap { free_bytes, trim };

/// Sets up a server that may use this much memory. From now on only [`HEAP`] gives any back.
pub fn fit_to(memory_mb: u32) {
    if memory_mb < HUGE_PAGES_FROM_MB {
        do_without_huge_pages();
    }
    keep_freed_memory();
}

/// Stops the allocator from giving memory back by itself.
pub fn keep_freed_memory() {
    // The first is for the arenas that do not exist yet.
    let arenas = control::<u32>(c"arenas.narenas", None);
    let existing = (0..arenas).map(|arena| format!("arena.{arena}.dirty_decay_ms"));
    for name in ["arenas.dirty_decay_ms".to_owned()].into_iter().chain(existing) {
        control::<isize>(&CString::new(name).expect("it has no zero"), Some(-1));
    }
    control(c"background_thread", Some(0_u8));
}

/// For a process that should stay small.
pub fn do_without_huge_pages() {
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// A trim splits huge pages, and the small blocks include what every read looks at. So their arena is
/// left alone while it has little of the free memory.
fn trim() {
    let all_bytes = free_bytes();
    let small_bytes = control::<usize>(c"stats.arenas.0.pdirty", None) * rustix::param::page_size();
    let is_much = small_bytes as u64 > all_bytes / 3;
    control::<()>(if is_much { c"arena.4096.purge" } else { c"arena.1.purge" }, None);
}

/// The number in the name is `MALLCTL_ARENAS_ALL`.
fn free_bytes() -> u64 {
    control(c"epoch", Some(1_u64));
    (control::<usize>(c"stats.arenas.4096.pdirty", None) * rustix::param::page_size()) as u64
}

/// Reads one of the allocator's integers, and then sets it to `new`. With `()` it gives a command.
#[expect(unsafe_code, reason = "the allocator is reached through its C interface")]
fn control<T: Default>(name: &CStr, mut new: Option<T>) -> T {
    let (mut old, mut old_bytes) = (T::default(), size_of::<T>());
    let (old_at, old_bytes_at) = match old_bytes {
        0 => (null_mut(), null_mut()),
        _ => ((&raw mut old).cast(), &raw mut old_bytes),
    };
    let (new_at, new_bytes) =
        new.as_mut().map_or((null_mut(), 0), |new| (from_mut(new).cast(), size_of::<T>()));
    // SAFETY: the allocator keeps to the lengths that it is given, and any bits are a valid integer.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), old_at, old_bytes_at, new_at, new_bytes) };
    old
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_keeps_freed_buffers_until_it_trims_the_heap() {
        const BYTES: u64 = 256 << 20;
        assert_eq!(control::<usize>(c"opt.max_background_threads", None), 1);
        fit_to(u32::MAX);
        drop(std::hint::black_box(Vec::<u8>::with_capacity(BYTES as usize)));
        assert!((HEAP.free_bytes)() >= BYTES / 2);
        (HEAP.trim)();
        assert!((HEAP.free_bytes)() < BYTES / 2);
    }
}
