//! Buffers for answers. Each thread reuses the one that it sent last, which is still in the
//! processor's cache and need not be cleared.

use std::cell::RefCell;

use tidewell_protocol::wire::Pages;

/// Answers of up to this many pages are reused.
const MOST_PAGES: usize = 16;
/// How many pages a thread keeps in the buffers of each size.
const SPARE_PAGES: usize = 48;

thread_local!(static SPARE: RefCell<[Vec<Vec<u8>>; MOST_PAGES + 1]> = RefCell::default());

/// Slots that may hold an earlier answer, so every byte must be written before it is sent.
pub struct Buffer(Vec<u8>);

impl Buffer {
    pub fn of_slots(pages: usize) -> Buffer {
        let spare = SPARE.with_borrow_mut(|spare| spare.get_mut(pages)?.pop());
        Buffer(spare.unwrap_or_else(|| vec![0; pages * Pages::SLOT_BYTES]))
    }

    pub fn slots(&mut self) -> &mut [[u8; Pages::SLOT_BYTES]] {
        self.0.as_chunks_mut().0
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let pages = self.slots().len();
        // The thread may be ending.
        let _ = SPARE.try_with(|spare| match spare.borrow_mut().get_mut(pages) {
            Some(spare) if spare.len() * pages < SPARE_PAGES => {
                spare.push(std::mem::take(&mut self.0));
            }
            _ => {}
        });
    }
}
