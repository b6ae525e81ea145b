//! Makes an image stratum from the one before it and the deltas between them.
//!
//! A layer of the earlier stratum whose pages have not changed is shared, not written again.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewell_layer::{Layer, Stratum, Version};
use tidewell_types::{PAGE_BYTES, PageNo, Record};

use super::scan::{Scan, ScanInput, layers_from};
use super::turn::{Turn, Unreadable};
use crate::write::run_writer::RunWriter;

/// Writes the pages from `from` on. If the turn is over first, it returns the page to go on with.
pub async fn write_images(
    turn: &Turn<'_>,
    output: &mut RunWriter<'_>,
    base: Option<&Stratum>,
    deltas: &[Stratum],
    from: PageNo,
) -> Result<Option<PageNo>, Unreadable> {
    let redo = &*turn.attachment.context.redo;
    let lsn = deltas.last().expect("an image is planned above deltas").end();
    let layers = deltas.iter().map(|it| layers_from(it, from)).collect();
    let mut changes = Scan::open(turn, layers, from, turn.buffers.windows_bytes).await?;
    let mut contents = Box::new([0; PAGE_BYTES]);
    // No layer has been begun at `page` yet, so the next turn can begin one there.
    let stops_at = |output: &RunWriter, page, after| page > after && turn.ends_before(output, page);

    for (pages, old_layer) in spans_of(base).into_iter().filter(|(it, _)| *it.end() >= from) {
        let first = from.max(*pages.start());
        let changed = changes.next_page().is_some_and(|page| pages.contains(&page));
        // An earlier turn may have rewritten the start of this stretch.
        if let Some(layer) = old_layer.filter(|_| !changed && first == *pages.start()) {
            output.share(first, layer).await;
            continue;
        }
        if stops_at(output, first, from) {
            return Ok(Some(first));
        }
        output.reach(first).await;
        let end = base.map_or(lsn, Stratum::end);
        let layers = vec![ScanInput { layers: old_layer.into_iter().cloned().collect(), end }];
        let mut old = Scan::open(turn, layers, from, turn.buffers.beneath_bytes).await?;
        while let Some(page) = old.next_page().into_iter().chain(changes.next_page()).min()
            && pages.contains(&page)
        {
            if stops_at(output, page, first) {
                return Ok(Some(page));
            }
            turn.note_page();
            if changes.next_page() != Some(page) {
                output.reach(page).await;
                while let Some((unchanged, _)) = old.next_of(page).await? {
                    output.add(Version { lsn, ..unchanged });
                }
                output.drain().await;
                continue;
            }
            contents.fill(0);
            for scan in [&mut old, &mut changes] {
                while let Some((version, layer)) = scan.next_of(page).await? {
                    (version.record.apply(redo, &mut contents))
                        .map_err(|why| Unreadable::corrupt(layer, why))?;
                }
            }
            if *contents != [0; PAGE_BYTES] {
                output.reach(page).await;
                output.add(Version { page, lsn, record: Record::Plain(&redo.base_of(&contents)) });
                output.drain().await;
            }
        }
    }
    Ok(None)
}

/// Each stretch of pages with the layer of `base` that covers it. With no base there is one, of all pages.
fn spans_of(base: Option<&Stratum>) -> Vec<(RangeInclusive<PageNo>, Option<&Arc<Layer>>)> {
    match base {
        Some(base) => base.spans().map(|(pages, layer)| (pages, Some(layer))).collect(),
        None => vec![(PageNo(0)..=PageNo(u64::MAX), None)],
    }
}
