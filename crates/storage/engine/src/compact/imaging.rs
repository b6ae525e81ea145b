//! Has a tenant's page table keep the versions from which its next images will be made.
//!
//! Images cover committed deltas only, but the table frees a version soon after the *flush* of the one
//! that replaces it. A busy tenant always has a flush on its way to the store. So by the time that a
//! delta is committed, thousands of its pages may have left the table, and each would be read from the
//! store. A job therefore claims the flushed LSN first, and is planned once that has been committed.

use tidewell_types::Lsn;

use crate::state::reader::Reader;

/// The claim of one job. While it lives, the table keeps the versions at its LSN unless memory is short,
/// and the table's floor does not fall.
pub struct Imaging<'a>(&'a Reader);

impl<'a> Imaging<'a> {
    /// Claims the flushed LSN, for images of the deltas above `start`. `None` if the table lacks some of
    /// their changes, or if another job has a claim.
    pub fn claim(reader: &'a Reader, start: Lsn) -> Option<Imaging<'a>> {
        let mut is_imaging = reader.is_imaging.lock();
        if *is_imaging || reader.pages.floor() > start {
            return None;
        }
        *is_imaging = true;
        reader.pages.note_imaging(Some(reader.pages.flushed()));
        Some(Imaging(reader))
    }

    /// Moves the claim to the LSN of the images.
    pub fn move_to(&self, lsn: Lsn) {
        self.0.pages.note_imaging(Some(lsn));
    }
}

impl Drop for Imaging<'_> {
    fn drop(&mut self) {
        self.0.pages.note_imaging(None);
        *self.0.is_imaging.lock() = false;
    }
}
