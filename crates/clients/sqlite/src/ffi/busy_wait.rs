//! Lets a refusal for an outage of the object store reach the program at once.
//!
//! SQLite retries a busy lock for its `busy_timeout`, which is meant for waits behind other writers. In an
//! outage that would tie up every worker of a web application. SQLite adds up the sleeps that it has asked of
//! the main database's VFS, and reads no clock. So it gives up at once if those take no time.

use std::cell::Cell;
use std::ffi::c_int;

use libsqlite3_sys::sqlite3_vfs;

use super::Vfs;

thread_local! {
    static IS_FUTILE: Cell<bool> = const { Cell::new(false) };
}

/// Skips this thread's next sleep.
pub fn cut_short() {
    IS_FUTILE.set(true);
}

pub unsafe extern "C" fn sleep(vfs: *mut sqlite3_vfs, microseconds: c_int) -> c_int {
    // SAFETY: `vfs` is the one that we registered, and SQLite never frees the default one.
    unsafe {
        let default = (*vfs.cast::<Vfs>()).default;
        let sleep = (*default).xSleep.filter(|_| !IS_FUTILE.take());
        sleep.map_or(microseconds, |sleep| sleep(default, microseconds))
    }
}
