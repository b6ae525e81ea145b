//! Divides a large job by page number into *parts*, which run on several threads.
//!
//! Each part takes its own turns, and is audited by itself. The job joins their layers into one stratum,
//! which it commits when all have been uploaded.

use tidewell_layer::Stratum;
use tidewell_types::PageNo;

use super::plan::Plan;

/// The pages from `first` on, and below `end` if there is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub first: PageNo,
    pub end: Option<PageNo>,
}

impl Part {
    pub const WHOLE: Part = Part { first: PageNo(0), end: None };

    pub fn ends_after(self, page: PageNo) -> bool {
        self.end.is_none_or(|end| page < end)
    }
}

/// At most `count` parts of about equal size, in order. Those of images begin where an old image layer
/// does, so that an unchanged one can be shared.
pub fn divide(plan: &Plan, count: usize) -> Vec<Part> {
    let divided = match plan {
        Plan::Image { base: Some(base), .. } => Some(base),
        _ => plan.inputs().max_by_key(|it| it.tiles().len()),
    };
    let tiles = divided.map_or(&[][..], Stratum::tiles);
    let count = count.min(tiles.len());
    let starts = (1..count).map(|part| tiles[part * tiles.len() / count].first_page);
    let ends = starts.clone().map(Some).chain([None]);
    [PageNo(0)]
        .into_iter()
        .chain(starts)
        .zip(ends)
        .map(|(first, end)| Part { first, end })
        .collect()
}
