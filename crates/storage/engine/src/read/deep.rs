//! Bounds what pages keep while they wait, if they lie under many layers.
//!
//! A page keeps one step for each layer that it needs, also while it waits for its loan. Its request's
//! reservation covers a few steps. A request whose position is deeper reserves for the rest, and has
//! only a few such pages under way at once, so that this never comes to much.

use tidewell_types::{Lsn, PageNo};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::file_step::FileStep;
use crate::state::depth_limits::deltas_below;
use crate::state::view::View;

/// A page with more steps than this is *deep*.
pub const SHALLOW_STEPS: usize = 16;
/// Those have more layers between them than one request may load from at once.
const DEEP_PAGES_AT_ONCE: usize = 16;
/// The list grows by doubling.
const STEP_BYTES: usize = 2 * size_of::<FileStep>();

/// How many steps beyond [`SHALLOW_STEPS`] a page of one request may have.
#[derive(Clone, Copy)]
pub struct Depth(usize);

impl Depth {
    pub fn at(view: &View, lsn: Lsn) -> Depth {
        let deltas = match lsn >= view.newest_image {
            true => view.deltas_above_image,
            false => deltas_below(&view.index, lsn),
        };
        Depth((view.unsaved.len() + deltas + 1).saturating_sub(SHALLOW_STEPS))
    }

    /// What those steps take for so many `pages`.
    pub fn memory_bytes(self, pages: usize) -> usize {
        pages.min(DEEP_PAGES_AT_ONCE) * self.0 * STEP_BYTES
    }

    /// What so many `pages` must take turns at, if anything.
    pub fn turns(self, pages: usize) -> Option<Box<Semaphore>> {
        let is_needed = self.0 > 0 && pages > DEEP_PAGES_AT_ONCE;
        is_needed.then(|| Box::new(Semaphore::new(DEEP_PAGES_AT_ONCE)))
    }
}

/// Waits for one of `turns`, unless the page cannot be deep. A page takes its turn before anything
/// else that it waits for.
pub async fn take_turn<'a>(
    turns: &'a Semaphore,
    view: &View,
    page: PageNo,
    lsn: Lsn,
) -> Option<SemaphorePermit<'a>> {
    view.sources(page, lsn).nth(SHALLOW_STEPS)?;
    // Trying first keeps the runtime's own budget from making a read of memory yield.
    match turns.try_acquire() {
        Ok(turn) => Some(turn),
        Err(_) => turns.acquire().await.ok(),
    }
}
