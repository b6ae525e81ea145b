//! Finds the [`Process`], and has the child of a `fork` start one of its own.
//!
//! A child has none of its parent's threads, and must not use its sockets. No lock guards the
//! pointer, because a `fork` could leave one held.

use std::ptr::null_mut;
use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError};

use tidewell_types::Error;

use crate::process::Process;

/// Empty until a start has succeeded. Threads that open their first databases together wait here.
type Slot = Mutex<Option<&'static Process>>;

/// Null, or a box that is never freed.
static CURRENT: AtomicPtr<Slot> = AtomicPtr::new(null_mut());

/// To be called as the extension is loaded. It fails only for lack of memory.
pub fn forget_at_fork() -> Option<()> {
    extern "C" fn forget() {
        CURRENT.store(null_mut(), SeqCst);
    }
    // SAFETY: the handler only stores to an atomic, and the extension is never unloaded.
    (unsafe { libc::pthread_atfork(None, None, Some(forget)) } == 0).then_some(())
}

/// Starts the extension's thread at the first call.
pub fn current() -> Result<&'static Process, Error> {
    if CURRENT.load(SeqCst).is_null() {
        // A thread that loses this race leaks its empty slot.
        _ = CURRENT.compare_exchange(null_mut(), Box::into_raw(Box::default()), SeqCst, SeqCst);
    }
    // SAFETY: the pointer is not null now, and only the sole thread of a new child clears it.
    let slot = unsafe { &*CURRENT.load(SeqCst) };
    let mut slot = slot.lock().unwrap_or_else(PoisonError::into_inner);
    match *slot {
        Some(process) => Ok(process),
        None => Ok(*slot.insert(Box::leak(Box::new(Process::start(block_sigpipe)?)))),
    }
}

/// A Rust program ignores this signal, but the one that loaded us may die of it. HTTP and TLS raise
/// it when they write to a server that has gone.
fn block_sigpipe() {
    // SAFETY: the set is initialised before it is used, and only this thread's mask changes.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, null_mut());
    }
}
