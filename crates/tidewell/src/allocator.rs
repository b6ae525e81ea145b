//! The allocator, which charges the memory account of the process.
//!
//! It is jemalloc because that gives back free memory page by page. With mimalloc, the blocks of each
//! size and thread kept 300 MB resident that held nothing: see `journal/charging-memory.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;

use tidewell_resources::PROCESS_MEMORY;
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Charging = Charging;

/// Giving memory back takes the thread that does it milliseconds, and costs page faults later. So
/// freed memory is kept for 30 s, even that of large blocks. A server calls [`trim_heap`] far sooner,
/// from a thread that serves no tenant. The heap has no huge pages, which could not be trimmed.
///
/// By default there are four arenas for each core, and each keeps its own partly used slabs and
/// free extents. Four in all leave more memory to the cache: see `journal/cost-of-a-request.md`.
#[expect(unsafe_code, reason = "jemalloc reads its options from this symbol")]
// SAFETY: the symbol is a pointer to a string that ends in a zero, as jemalloc declares it.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 62] = b"narenas:4,dirty_decay_ms:30000,oversize_threshold:0,thp:never\0";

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

/// Huge pages in the pool of chunks spare the walks of page tables that otherwise dominate a read.
/// But they round memory up to megabytes, which a small budget cannot afford.
const HUGE_PAGES_FROM_MB: u32 = 5000;

/// Sets up a server that may use this much memory.
pub fn fit_to(memory_mb: u32) {
    if memory_mb < HUGE_PAGES_FROM_MB {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
}

/// Gives the memory that has been freed back to the system now.
#[expect(unsafe_code, reason = "the allocator is reached through its C interface")]
pub fn trim_heap() {
    // The number is `MALLCTL_ARENAS_ALL`.
    let command = c"arena.4096.purge".as_ptr();
    // SAFETY: any thread may give this command at any time, and it takes no arguments.
    unsafe { tikv_jemalloc_sys::mallctl(command, null_mut(), null_mut(), null_mut(), 0) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[expect(unsafe_code, reason = "the allocator is reached through its C interface")]
    fn the_allocator_has_read_its_options() {
        let (mut decay_ms, mut length) = (0_isize, size_of::<isize>());
        let (name, value) = (c"opt.dirty_decay_ms".as_ptr(), (&raw mut decay_ms).cast());
        // SAFETY: the option is an `ssize_t`, and `length` says so.
        unsafe { tikv_jemalloc_sys::mallctl(name, value, &raw mut length, null_mut(), 0) };
        assert_eq!(decay_ms, 30_000);
    }
}
