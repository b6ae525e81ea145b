//! The allocator, and how freed memory goes back to the system.
//!
//! Left to itself, the allocator gives back all that has been freed lately on whichever thread next
//! frees a block. After one large request that takes tens of milliseconds, during which the thread
//! serves no tenant. So a server has a thread that does this, and nothing else.

use std::ops::RangeInclusive;
use std::time::Duration;
use std::{io, thread};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Huge pages spare the walks of page tables that otherwise dominate a read, but round what each
/// thread touches up to megabytes, which a small budget cannot afford.
const HUGE_PAGES_FROM_MB: u32 = 5000;
/// Other threads give memory back themselves once it has been free for 1 s, which is the
/// allocator's default. The period must stay well below that.
const PURGE_PERIOD_MS: RangeInclusive<u32> = 5..=500;

/// Memory that is kept after it was freed saves page faults, but counts against the budget. A busy
/// server frees about a gigabyte a second, so it keeps a fiftieth of its budget.
pub fn fit_to(memory_mb: u32) -> io::Result<()> {
    if memory_mb < HUGE_PAGES_FROM_MB {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    let period_ms = (memory_mb / 50).clamp(*PURGE_PERIOD_MS.start(), *PURGE_PERIOD_MS.end());
    let purge = move || purge_every(Duration::from_millis(period_ms.into()));
    thread::Builder::new().name("purge".into()).spawn(purge).map(drop)
}

#[expect(unsafe_code, reason = "the allocator is reached through its C interface")]
fn purge_every(period: Duration) {
    // SAFETY: any thread may call this at any time. Without it, a collection would do nothing.
    unsafe { libmimalloc_sys::mi_thread_init() };
    loop {
        thread::sleep(period);
        // SAFETY: any thread may call this at any time.
        unsafe { libmimalloc_sys::mi_collect(true) };
    }
}

/// The benchmark's writers hold log until it is durable, and then free gigabytes that they will
/// need again within seconds. Giving that back costs page faults, and interrupts the readers.
#[expect(unsafe_code, reason = "the allocator is reached through its C interface")]
pub fn keep_freed_memory() {
    /// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name. It is in ms.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: this only stores a number, and the benchmark calls it before it starts its threads.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, 30_000) }
}
