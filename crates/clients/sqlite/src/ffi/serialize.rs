//! Recognizes `sqlite3_serialize`, which copies zeros for a page that it cannot read, and succeeds.
//!
//! It fails only if its `PRAGMA page_count` does, so the whole file must be fetched by the time that this
//! has run. Within a transaction the file hears only of the pragma's name, as it would of the program's
//! own. So the caller is looked for on the stack.

use std::ffi::{c_int, c_void};

use libsqlite3_sys::sqlite3_api_routines;

use super::library::{Library, PerLibrary};

// These are of the C++ ABI's unwinder, which Rust's standard library links.
unsafe extern "C" {
    fn _Unwind_Backtrace(
        visit: unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int,
        state: *mut c_void,
    ) -> c_int;
    fn _Unwind_GetRegionStart(frame: *mut c_void) -> usize;
}

/// More frames than lie between `sqlite3_serialize` and the extension, also in a build for debugging.
const MOST_FRAMES: usize = 48;

/// Unset for a SQLite that was built without the call.
static ADDRESS: PerLibrary<usize> = PerLibrary::new();

/// # Safety
///
/// `api` is the table of SQLite 3.39 or later.
pub unsafe fn remember(library: Library, api: *const sqlite3_api_routines) {
    // SAFETY: that table has this field.
    if let Some(serialize) = unsafe { (*api).serialize } {
        ADDRESS.get_or_set(library, serialize as usize);
    }
}

/// Whether this thread is within `sqlite3_serialize`.
pub fn is_calling(library: Library) -> bool {
    unsafe extern "C" fn visit(frame: *mut c_void, functions: *mut c_void) -> c_int {
        // SAFETY: the unwinder passes a frame, and the list below. Any answer but 0 ends the walk.
        unsafe {
            let functions = &mut *functions.cast::<Vec<usize>>();
            functions.push(_Unwind_GetRegionStart(frame));
            (functions.len() == MOST_FRAMES).into()
        }
    }
    let mut functions = Vec::<usize>::with_capacity(MOST_FRAMES);
    // SAFETY: the list outlives the walk.
    unsafe { _Unwind_Backtrace(visit, (&raw mut functions).cast()) };
    ADDRESS.get(library).is_some_and(|address| functions.contains(address))
}
