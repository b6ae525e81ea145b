//! The allocator, which charges the memory account of the process.

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;
use tidewell_memory::PROCESS_MEMORY;

#[global_allocator]
static ALLOCATOR: Charging = Charging;

/// Charges each allocation before it is made, so that no user of the heap can be overlooked.
struct Charging;

#[expect(unsafe_code, reason = "an allocator's interface is unsafe")]
// SAFETY: every call is passed on unchanged, and a charge neither allocates nor unwinds.
unsafe impl GlobalAlloc for Charging {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PROCESS_MEMORY.charge(layout.size());
        // SAFETY: the caller gives the same guarantees.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        PROCESS_MEMORY.charge(layout.size());
        // SAFETY: the caller gives the same guarantees.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        PROCESS_MEMORY.charge(new_bytes);
        // SAFETY: the caller gives the same guarantees.
        unsafe { MiMalloc.realloc(block, layout, new_bytes) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives the same guarantees.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

/// Huge pages spare the walks of page tables that otherwise dominate a read, but round what each
/// thread touches up to megabytes, which a small budget cannot afford.
const HUGE_PAGES_FROM_MB: u32 = 5000;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name. It is in ms.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

/// Sets up a server that may use this much memory. The server calls [`trim_heap`] often, so that no
/// other thread has to give memory back.
#[expect(unsafe_code, reason = "the allocator is configured through its C interface")]
pub fn fit_to(memory_mb: u32) {
    if memory_mb < HUGE_PAGES_FROM_MB {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    // SAFETY: this only stores a number, and a server calls it before it starts its threads.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, 10_000) }
}

/// Gives the memory that has been freed back to the system now.
#[expect(unsafe_code, reason = "the allocator is reached through its C interface")]
pub fn trim_heap() {
    // SAFETY: any thread may call these at any time. Without the first, the second might do nothing.
    unsafe {
        libmimalloc_sys::mi_thread_init();
        libmimalloc_sys::mi_collect(true);
    }
}

/// The benchmark's writers hold log until it is durable, and then free gigabytes that they will
/// need again within seconds. Giving that back costs page faults, and interrupts the readers.
#[expect(unsafe_code, reason = "the allocator is reached through its C interface")]
pub fn keep_freed_memory() {
    // SAFETY: this only stores a number, and the benchmark calls it before it starts its threads.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, 30_000) }
}
