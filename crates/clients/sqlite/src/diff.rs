//! The changes that turn one page into another: patches, unless an image is no larger.

use std::ops::Range;

use tidewell_types::{Change, PAGE_BYTES, PATCH_OVERHEAD_BYTES, Page, differing_ranges};

/// Without the `old` page, only an image will do.
pub fn changes<'a>(old: Option<&Page>, new: &'a Page) -> Vec<Change<&'a [u8]>> {
    let patches = old.map(|old| differing_ranges(old, new)).filter(|runs| {
        runs.iter().map(|run| run.len() + PATCH_OVERHEAD_BYTES).sum::<usize>() < PAGE_BYTES
    });
    let patch = |run: Range<usize>| Change::Patch { offset: run.start as u16, data: &new[run] };
    match patches {
        Some(runs) => runs.into_iter().map(patch).collect(),
        None => vec![Change::Image { data: new }],
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use tidewell_types::{Redo, SyntheticRedo};

    use super::*;

    #[test]
    fn a_small_edit_is_a_patch_and_a_rewrite_is_an_image() {
        let (old, mut new) = ([0; PAGE_BYTES], [0; PAGE_BYTES]);
        assert_eq!(changes(Some(&old), &new), []);
        (new[100], new[103]) = (1, 2);
        assert_eq!(
            changes(Some(&old), &new),
            [Change::Patch { offset: 100, data: &new[100..104] }]
        );
        assert_eq!(changes(None, &new), [Change::Image { data: &new[..] }]);
        new.fill(9);
        assert_eq!(changes(Some(&old), &new), [Change::Image { data: &new[..] }]);
    }

    proptest::proptest! {
        #[test]
        fn the_changes_give_the_new_page(edits in vec((0..PAGE_BYTES, 1..300_usize, 0..3_u8), 0..60)) {
            let (mut page, mut new) = ([0; PAGE_BYTES], [0; PAGE_BYTES]);
            for (at, length, byte) in edits {
                new[at..PAGE_BYTES.min(at + length)].fill(byte);
            }
            let changes = changes(Some(&page), &new);
            assert!(changes.len() <= 8);
            for change in changes {
                let mut record = Vec::new();
                change.encode(&mut record);
                SyntheticRedo.apply(&record, &mut page).unwrap();
            }
            assert_eq!(page, new);
        }
    }
}
