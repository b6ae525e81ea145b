//! Buffers for answers. Each thread reuses the one that it sent last, which is still in the
//! processor's cache and need not be cleared.

use std::cell::RefCell;

use bytes::Bytes;
use tidewell_protocol::wire::Pages;
use tidewell_types::{Generation, IMAGE_KIND, PackedPageWriter, pack_coarsely, packed_page_bytes};

/// Answers of up to this many pages are reused.
const MOST_PAGES: usize = 16;
/// How many pages a thread keeps in the buffers of each size.
const SPARE_PAGES: usize = 48;

thread_local!(static SPARE: RefCell<[Vec<Vec<u8>>; MOST_PAGES + 1]> = RefCell::default());

/// The frame that answers a read.
pub struct Answer {
    pub frame: Bytes,
    /// The size of the buffer that the frame lies in.
    pub kept_bytes: usize,
}

/// Room for the frame of an answer. It may hold an earlier answer, so every byte that is sent must have
/// been written.
pub struct Buffer(Vec<u8>);

impl Buffer {
    pub fn of_slots(pages: usize) -> Buffer {
        let spare = SPARE.with_borrow_mut(|spare| spare.get_mut(pages)?.pop());
        Buffer(
            spare.unwrap_or_else(|| vec![0; Pages::FRAME_START_BYTES + pages * Pages::SLOT_BYTES]),
        )
    }

    pub fn slots(&mut self) -> &mut [[u8; Pages::SLOT_BYTES]] {
        self.0[Pages::FRAME_START_BYTES..].as_chunks_mut().0
    }

    /// Closes the gaps that packed pages leave in their slots, and returns the frame that answers `id`.
    pub fn into_frame(mut self, id: u64, generation: Generation) -> Answer {
        let mut end = Pages::FRAME_START_BYTES;
        for at in 0..self.slots().len() {
            let [flags, page @ ..] = &self.slots()[at];
            let is_packed = flags & Pages::PACKED != 0;
            let bytes = if is_packed { 1 + packed_page_bytes(page) } else { Pages::SLOT_BYTES };
            let start = Pages::FRAME_START_BYTES + at * Pages::SLOT_BYTES;
            if start != end {
                self.0.copy_within(start..start + bytes, end);
            }
            end += bytes;
        }
        Pages::finish_frame(id, generation, &mut self.0[..end]);
        let kept_bytes = self.0.len();
        let mut frame = Bytes::from_owner(self);
        frame.truncate(end);
        Answer { frame, kept_bytes }
    }
}

/// Leaves the runs of zeros out of a slot's plain page, and tells whether that made it shorter. LZ4
/// would cost more than the rest of the read. The slot's flags are overwritten.
pub fn pack_slot(slot: &mut [u8; Pages::SLOT_BYTES]) -> bool {
    thread_local!(static PACKED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    // A page behind this byte is the record of its image.
    slot[0] = IMAGE_KIND;
    PACKED.with_borrow_mut(|base| {
        base.clear();
        pack_coarsely(slot, base);
        let [_, page @ ..] = slot;
        PackedPageWriter::write_base(base, page).is_ok()
    })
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
