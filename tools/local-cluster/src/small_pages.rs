//! Keeps this process's new memory off huge pages for a while, without passing that on to its children.
//!
//! In a virtual machine, the first touch of a huge page can stop a thread for 5 ms, while the host finds
//! memory for it. A program that times requests would count that against the server.

use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// Whether a [`SmallPages`] has turned huge pages off.
static IS_ACTIVE: Mutex<bool> = Mutex::new(false);

/// This process gets no new huge pages until this is dropped.
pub struct SmallPages(());

impl SmallPages {
    /// Returns `None` if huge pages are off already, or cannot be turned off.
    pub fn begin() -> Option<SmallPages> {
        let mut is_active = lock();
        if transparent_huge_pages_are_disabled().ok()? {
            return None;
        }
        disable_transparent_huge_pages(true).ok()?;
        *is_active = true;
        Some(SmallPages(()))
    }
}

impl Drop for SmallPages {
    fn drop(&mut self) {
        let mut is_active = lock();
        let _ = disable_transparent_huge_pages(false);
        *is_active = false;
    }
}

/// Runs `spawn` with the setting that this process began with, which a child inherits.
pub(crate) fn with_usual_pages<T>(spawn: impl FnOnce() -> T) -> T {
    let is_active = lock();
    if !*is_active {
        drop(is_active);
        return spawn();
    }
    let _ = disable_transparent_huge_pages(false);
    let child = spawn();
    let _ = disable_transparent_huge_pages(true);
    child
}

fn lock() -> MutexGuard<'static, bool> {
    IS_ACTIVE.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_child_keeps_the_setting_that_this_process_began_with() {
        let mut grep = Command::new("grep");
        grep.args(["THP_enabled", "/proc/self/status"]);
        let usual = grep.output().unwrap().stdout;
        let small_pages = SmallPages::begin();
        assert_eq!(with_usual_pages(|| grep.output()).unwrap().stdout, usual);
        assert!(transparent_huge_pages_are_disabled().unwrap());
        drop(small_pages);
        assert_eq!(grep.output().unwrap().stdout, usual);
    }
}
