//! Remembers which of a tenant's newest image layers have changed pages, since new images share the rest.
//!
//! This only sets the price of a job. The records decide what the job really shares.

use parking_lot::Mutex;
use tidewell_layer::StratumKind;
use tidewell_types::{Lsn, PageNo};

use crate::state::view::View;

/// The pages of one image layer, up to the next range.
struct PageRange {
    first_page: PageNo,
    layer_bytes: u64,
    /// None of its pages has a flushed change above this position.
    changed_at: Lsn,
}

struct Ranges {
    /// The position of the images whose layers these are.
    images: Lsn,
    /// In order, from page 0 on.
    ranges: Vec<PageRange>,
    /// The layers that have not changed above `images`.
    unchanged_bytes: u64,
}

/// See the module's description.
pub struct ChangedRanges(Mutex<Ranges>);

impl ChangedRanges {
    /// Any page may have changed up to `lsn`.
    pub fn new(lsn: Lsn) -> ChangedRanges {
        ChangedRanges(Mutex::new(Ranges::all_changed_at(lsn)))
    }

    /// Notes that any page may have changed in the log that ends at `lsn`, which is the newest.
    pub fn note_all(&self, lsn: Lsn) {
        *self.0.lock() = Ranges::all_changed_at(lsn);
    }

    /// Notes that `pages`, which ascend, have changed in the flush that ends at `lsn`.
    pub async fn note(&self, pages: impl Iterator<Item = PageNo>, lsn: Lsn) {
        let mut next_range = PageNo(0);
        for page in pages {
            if page >= next_range {
                let Some(next) = self.0.lock().note(page, lsn) else { return };
                next_range = next;
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    /// How much of the newest images in `view` the next ones would share.
    pub fn unchanged_bytes(&self, view: &View) -> u64 {
        let mut ranges = self.0.lock();
        ranges.follow(view);
        ranges.unchanged_bytes
    }
}

impl Ranges {
    fn all_changed_at(changed_at: Lsn) -> Ranges {
        let all = PageRange { first_page: PageNo(0), layer_bytes: 0, changed_at };
        Ranges { images: Lsn(0), ranges: vec![all], unchanged_bytes: 0 }
    }

    fn position_of(&self, page: PageNo) -> usize {
        self.ranges.partition_point(|range| range.first_page <= page) - 1
    }

    /// Returns the first page of the next range, if there is one.
    fn note(&mut self, page: PageNo, lsn: Lsn) -> Option<PageNo> {
        let at = self.position_of(page);
        let range = &mut self.ranges[at];
        if (range.changed_at..lsn).contains(&self.images) {
            self.unchanged_bytes -= range.layer_bytes;
        }
        range.changed_at = range.changed_at.max(lsn);
        self.ranges.get(at + 1).map(|next| next.first_page)
    }

    /// Divides the pages as the newest images do. Each range inherits from those that it overlaps.
    fn follow(&mut self, view: &View) {
        if view.newest_image <= self.images {
            return;
        }
        let mut downward = view.index.map().iter().rev();
        let Some(images) = downward.find(|it| it.kind() == StratumKind::Image) else { return };
        let ranges = Vec::from_iter(images.spans().map(|(pages, layer)| {
            let (first_page, last_page) = pages.into_inner();
            let overlapped =
                &self.ranges[self.position_of(first_page)..=self.position_of(last_page)];
            let changed_at = overlapped.iter().map(|it| it.changed_at).fold(Lsn(0), Lsn::max);
            PageRange { first_page, layer_bytes: layer.bytes, changed_at }
        }));
        let unchanged = ranges.iter().filter(|range| range.changed_at <= images.end());
        let unchanged_bytes = unchanged.map(|range| range.layer_bytes).sum();
        *self = Ranges { images: images.end(), ranges, unchanged_bytes };
    }
}
