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
/// The frame begins this far into its buffer, so that the base of its first page begins on a cache line,
/// as it does in the page table. A page that is built then also lies over 32 bytes further into its page of
/// memory than its unpacked image does. At less, an AMD Zen 3 copies about 20 times as slowly.
const LEAD_BYTES: usize = 64 - (Pages::FRAME_START_BYTES + 1 + 2 * size_of::<u16>());
const SLOTS_START: usize = LEAD_BYTES + Pages::FRAME_START_BYTES;
/// A plain page is sampled at this distance, to tell whether leaving out its zeros is worth three passes.
/// It is no power of two, since a page's contents may repeat at one.
const SAMPLE_STEP_BYTES: usize = 248;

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
        Buffer(spare.unwrap_or_else(|| vec![0; SLOTS_START + pages * Pages::SLOT_BYTES]))
    }

    pub fn slots(&mut self) -> &mut [[u8; Pages::SLOT_BYTES]] {
        self.0[SLOTS_START..].as_chunks_mut().0
    }

    /// Closes the gaps that packed pages leave in their slots, and returns the frame that answers `id`.
    pub fn into_frame(mut self, id: u64, generation: Generation) -> Answer {
        let mut end = SLOTS_START;
        for at in 0..self.slots().len() {
            let [flags, page @ ..] = &self.slots()[at];
            let is_packed = flags & Pages::PACKED != 0;
            let bytes = if is_packed { 1 + packed_page_bytes(page) } else { Pages::SLOT_BYTES };
            let start = SLOTS_START + at * Pages::SLOT_BYTES;
            if start != end {
                self.0.copy_within(start..start + bytes, end);
            }
            end += bytes;
        }
        Pages::finish_frame(id, generation, &mut self.0[LEAD_BYTES..end]);
        let kept_bytes = self.0.len();
        let mut frame = Bytes::from_owner(self);
        frame.truncate(end - LEAD_BYTES);
        Answer { frame, kept_bytes }
    }
}

/// Leaves the runs of zeros out of a slot's plain page, if they are about an eighth of it or more, and
/// tells whether it did. LZ4 would cost more than the rest of the read. The slot's flags may be overwritten.
pub fn pack_slot(slot: &mut [u8; Pages::SLOT_BYTES]) -> bool {
    thread_local!(static PACKED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    let samples = slot[1..].as_chunks::<SAMPLE_STEP_BYTES>().0;
    if 8 * samples.iter().filter(|it| it.ends_with(&[0; 32])).count() < samples.len() {
        return false;
    }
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
        &self.0[LEAD_BYTES..]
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

#[cfg(test)]
mod tests {
    use tidewell_types::{Cursor, PAGE_BYTES, SyntheticRedo, unpack_page};

    use super::*;

    /// Whether a page is packed if it has so many `zeros` in every `period` bytes. It must stay exact.
    fn is_packed(zeros: usize, period: usize) -> bool {
        let page = std::array::from_fn(|at| u8::from(at % period >= zeros));
        let mut slot = [0; Pages::SLOT_BYTES];
        slot[1..].copy_from_slice(&page);
        let is_packed = pack_slot(&mut slot);
        let [_, mut sent @ ..] = slot;
        if is_packed {
            unpack_page(&mut Cursor::new(&slot[1..]), &SyntheticRedo, &mut sent).unwrap();
        }
        assert!(sent == page);
        is_packed
    }

    #[test]
    fn a_built_page_is_packed_only_if_it_has_many_zeros_wherever_those_lie() {
        assert!(!is_packed(0, PAGE_BYTES) && !is_packed(512, PAGE_BYTES));
        assert!(is_packed(2048, PAGE_BYTES) && is_packed(PAGE_BYTES, PAGE_BYTES));
        assert!([256, 512, 1024, 4096].into_iter().all(|period| is_packed(period / 2, period)));
    }
}
