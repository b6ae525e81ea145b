//! The allocator, and how soon it gives freed memory back to the system.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

/// Huge pages spare the walks of page tables that otherwise dominate a read, but round what each
/// thread touches up to megabytes, which a small budget cannot afford.
const HUGE_PAGES_FROM_MB: u32 = 5000;

/// Memory that is kept after it was freed saves page faults, but counts against the budget. A busy
/// server frees about a gigabyte a second, so it keeps a fiftieth of its budget.
#[expect(unsafe_code, reason = "the allocator is configured through its C interface")]
pub fn fit_to(memory_mb: u32) {
    if memory_mb < HUGE_PAGES_FROM_MB {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    let delay_ms = memory_mb / 50;
    // SAFETY: this only stores a number, and a server calls it before it starts its threads.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, delay_ms.into()) }
}
