//! Tells apart the SQLite libraries of one process, such as Python's and APSW's.
//!
//! They share one copy of the extension, but each has its own allocator and its own layout of a
//! connection. So a library's routines may be called only on what that library has made,
//! and only during a call from it, since a program can unload it.

use std::sync::OnceLock;

use libsqlite3_sys::sqlite3_api_routines;

pub const MAX_LIBRARIES: usize = 8;

/// A library's place in the order of loading, which is below [`MAX_LIBRARIES`].
#[derive(Clone, Copy)]
pub struct Library(pub usize);

/// A value that is set once for each library.
pub struct PerLibrary<T>([OnceLock<T>; MAX_LIBRARIES]);

impl<T> PerLibrary<T> {
    pub const fn new() -> Self {
        PerLibrary([const { OnceLock::new() }; MAX_LIBRARIES])
    }

    pub fn get(&self, library: Library) -> Option<&T> {
        self.0[library.0].get()
    }

    pub fn get_or_set(&self, library: Library, value: T) -> &T {
        self.0[library.0].get_or_init(|| value)
    }
}

impl Library {
    /// `None` if every place is taken by another library.
    ///
    /// # Safety
    ///
    /// `api` is the table of SQLite 3.39 or later.
    pub unsafe fn of(api: *const sqlite3_api_routines) -> Option<Library> {
        static ADDRESSES: PerLibrary<usize> = PerLibrary::new();
        // SAFETY: that table has this field.
        let address = unsafe { (*api).vfs_find }? as usize;
        (0..MAX_LIBRARIES).map(Library).find(|&it| *ADDRESSES.get_or_set(it, address) == address)
    }
}

/// A library's own instance of a callback to which SQLite passes nothing that names the library.
macro_rules! instance {
    ($call:ident, $library:expr) => {{
        let all: [_; $crate::ffi::library::MAX_LIBRARIES] = [
            $call::<0>, $call::<1>, $call::<2>, $call::<3>, $call::<4>, $call::<5>, $call::<6>,
            $call::<7>,
        ];
        all[$library.0]
    }};
}
pub(super) use instance;
