//! Makes jobs lose something on purpose, so that tests can see the audit refuse them.
//!
//! Without the feature `testing` nothing can be planted, and the checks here are compiled away.

use std::cell::Cell;

use tidewell_types::{Lsn, PageNo};

/// What every job on one thread leaves out of its output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "testing"), expect(dead_code, reason = "only tests plant one"))]
pub enum Loss {
    /// All versions of a page.
    Page(PageNo),
    /// The records of a page at one position.
    Record(PageNo, Lsn),
    /// All pages from this one on.
    EarlyEnd(PageNo),
}

thread_local!(static PLANTED: Cell<Option<Loss>> = const { Cell::new(None) });

/// Replaces this thread's loss.
#[cfg(feature = "testing")]
pub fn plant(loss: Option<Loss>) {
    PLANTED.set(loss);
}

#[inline]
pub fn loses_page(page: PageNo) -> bool {
    match planted() {
        Some(Loss::Page(lost)) => page == lost,
        Some(Loss::EarlyEnd(first)) => page >= first,
        _ => false,
    }
}

#[inline]
pub fn loses_record(page: PageNo, lsn: Lsn) -> bool {
    planted() == Some(Loss::Record(page, lsn))
}

#[inline]
fn planted() -> Option<Loss> {
    if cfg!(feature = "testing") { PLANTED.get() } else { None }
}
