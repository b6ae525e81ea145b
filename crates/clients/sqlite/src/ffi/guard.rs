//! Turns failures and panics into SQLite's result codes.
//!
//! A panic must not unwind into C, nor end the program that loaded us. The state that it leaves is
//! not trusted again: every later call fails, and closing writes nothing.

use std::ffi::c_int;
use std::panic::{AssertUnwindSafe, catch_unwind};

use libsqlite3_sys::*;
use tidewell_types::ErrorCode;

use super::host;
use super::library::Library;
use crate::connection::Connection;
use crate::failure::{Failure, is_full};

#[cfg(panic = "abort")]
compile_error!("the extension must be able to catch its panics");

/// Returns `on_panic` if `call` panics.
pub fn shield(on_panic: c_int, call: impl FnOnce() -> c_int) -> c_int {
    catch_unwind(AssertUnwindSafe(call)).unwrap_or(on_panic)
}

/// Returns the failure's code, which is `otherwise` unless SQLite has a better one, and logs it.
pub fn report(library: Library, tenant: &str, failure: &Failure, otherwise: c_int) -> c_int {
    // After most codes SQLite leaves the transaction open, with whatever the statement has changed.
    let is_amid_statement =
        matches!(otherwise, SQLITE_IOERR_READ | SQLITE_IOERR_WRITE | SQLITE_IOERR_FSTAT);
    let code = match failure {
        Failure::Locked | Failure::Overtaken => return SQLITE_BUSY,
        Failure::Storeless => SQLITE_BUSY,
        Failure::TooLarge(_) => SQLITE_FULL,
        Failure::Cluster(error) if error.code == ErrorCode::Full => SQLITE_FULL,
        Failure::TemporaryFile(kind, _) if is_full(*kind) => SQLITE_FULL,
        _ if is_amid_statement => otherwise,
        Failure::NotADatabase => SQLITE_NOTADB,
        Failure::ReadOnly => SQLITE_READONLY,
        Failure::ForeignToken => SQLITE_AUTH,
        Failure::Cluster(error) if error.code == ErrorCode::Unauthorized => SQLITE_AUTH,
        _ => otherwise,
    };
    host::log(library, code, &format!("tidewell: {tenant}: {failure}"));
    code
}

/// What a [`Guarded`] state learns of each failure that SQLite is told.
pub trait Observer {
    fn note_reported(&mut self, failure: &Failure);
}

impl Observer for Connection {
    fn note_reported(&mut self, failure: &Failure) {
        if failure.is_gone() {
            self.set_told_of_end(true);
        }
    }
}

/// An open database, and the last thing that went wrong with it.
pub struct Guarded<T> {
    library: Library,
    tenant: String,
    /// `None` before the start, and after a failure that nothing can follow.
    state: Option<T>,
    /// The code of every call, if the opening has failed too late for SQLite to hear of it.
    pub refusal: Option<c_int>,
    pub last_failure: Option<Failure>,
}

impl<T: Observer> Guarded<T> {
    pub fn new(library: Library, tenant: String, state: Option<T>) -> Self {
        Guarded { library, tenant, state, refusal: None, last_failure: None }
    }

    pub fn is_unstarted(&self) -> bool {
        self.state.is_none() && self.last_failure.is_none()
    }

    /// Replaces the state by the outcome of its opening.
    pub fn start(&mut self, opened: Result<T, Failure>) {
        self.last_failure = opened.as_ref().err().cloned();
        let code = |failure| report(self.library, &self.tenant, failure, SQLITE_CANTOPEN);
        self.refusal = self.last_failure.as_ref().map(code);
        self.state = opened.ok();
    }

    /// Runs `call`, unless the connection has failed for good. See [`report`] for `otherwise`.
    pub fn call<R>(
        &mut self,
        otherwise: c_int,
        call: impl FnOnce(&mut T) -> Result<R, Failure>,
    ) -> Result<R, c_int> {
        let state = self.state.as_mut().ok_or(self.refusal.unwrap_or(otherwise))?;
        let outcome = catch_unwind(AssertUnwindSafe(|| call(state)));
        outcome.unwrap_or(Err(Failure::Panicked)).map_err(|failure| {
            if failure == Failure::Panicked {
                let state = self.state.take();
                _ = catch_unwind(AssertUnwindSafe(|| drop(state)));
            }
            self.state.iter_mut().for_each(|state| state.note_reported(&failure));
            let code = report(self.library, &self.tenant, &failure, otherwise);
            // That only repeats that an earlier one happened, which is the one to keep.
            if !matches!(failure, Failure::Doomed | Failure::Committed) {
                self.last_failure = Some(failure);
            }
            code
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Observer for () {
        fn note_reported(&mut self, _: &Failure) {}
    }

    #[test]
    fn a_panic_becomes_an_error_and_the_state_is_never_used_again() {
        let mut guarded = Guarded::new(Library(0), "shop".into(), Some(()));
        assert_eq!(
            guarded.call(SQLITE_IOERR, |()| Err::<(), _>(Failure::Locked)),
            Err(SQLITE_BUSY)
        );
        assert_eq!(guarded.call(SQLITE_IOERR, |()| Ok(7)), Ok(7));
        assert_eq!(guarded.call::<()>(SQLITE_IOERR, |()| panic!("a bug")), Err(SQLITE_IOERR));
        assert_eq!(guarded.call(SQLITE_IOERR, |()| Ok(7)), Err(SQLITE_IOERR));
        assert_eq!(guarded.last_failure, Some(Failure::Panicked));
        assert_eq!(shield(SQLITE_CANTOPEN, || panic!("another")), SQLITE_CANTOPEN);
    }
}
