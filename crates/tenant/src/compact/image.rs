//! Makes an image stratum from the one before it and the deltas between them.
//!
//! A layer of the earlier stratum whose pages have not changed is shared, not written again.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewell_cache::Error;
use tidewell_layer::{Layer, Stratum, Version};
use tidewell_types::{PAGE_BYTES, PageNo, Record};

use super::scan::{Reading, Scan, layers_of};
use crate::state::attachment::Attachment;
use crate::write::run_writer::{Destination, RunWriter, Written};

pub async fn write_images(
    attachment: &Attachment,
    reading: Reading<'_>,
    destination: Destination,
    base: Option<&Stratum>,
    deltas: &[Stratum],
) -> Result<Written, Error> {
    let redo = &*attachment.context.redo;
    let lsn = deltas.last().expect("an image is planned above deltas").end();
    let mut changes = Scan::open(reading, layers_of(deltas)).await?;
    let mut output = RunWriter::new(attachment, destination, base.unwrap_or(&deltas[0]).bytes());
    let mut contents = Box::new([0; PAGE_BYTES]);

    for (pages, old_layer) in spans_of(base) {
        let changed = changes.next_page().is_some_and(|page| pages.contains(&page));
        if let Some(layer) = old_layer.filter(|_| !changed) {
            output.share(*pages.start(), layer).await;
            continue;
        }
        output.reach(*pages.start()).await;
        let mut old = Scan::open(reading, vec![old_layer.into_iter().cloned().collect()]).await?;
        while let Some(page) = old.next_page().into_iter().chain(changes.next_page()).min()
            && pages.contains(&page)
        {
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
                        .map_err(|why| Error::Corrupt(layer.object.clone(), why))?;
                }
            }
            if *contents != [0; PAGE_BYTES] {
                output.reach(page).await;
                output.add(Version { page, lsn, record: Record::Plain(&redo.base_of(&contents)) });
                output.drain().await;
            }
        }
    }
    Ok(output.finish(lsn, lsn).await)
}

/// Each stretch of pages with the layer of `base` that covers it. With no base there is one, of all pages.
fn spans_of(base: Option<&Stratum>) -> Vec<(RangeInclusive<PageNo>, Option<&Arc<Layer>>)> {
    match base {
        Some(base) => base.spans().map(|(pages, layer)| (pages, Some(layer))).collect(),
        None => vec![(PageNo(0)..=PageNo(u64::MAX), None)],
    }
}
