//! Makes an image stratum from the one before it and the deltas between them.
//!
//! A layer of the earlier stratum whose pages have not changed is shared, not written again.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewell_layer::{Layer, Stratum, Version};
use tidewell_pages::{Base, BaseKind, Cursor};
use tidewell_types::{Lsn, Malformed, PAGE_BYTES, Page, PageNo, Record, Redo, pack};

use super::from_memory::{FromMemory, Stopped};
use super::imaging::Imaging;
use super::parts::Part;
use super::readahead::Readahead;
use super::scan::{Scan, ScanInput, layers_from};
use super::turn::{Halt, Turn, Unreadable};
use crate::audit::{Claim, Taken, planted};
use crate::shared::time_slice::RECORDS_PER_SLICE;
use crate::state::attachment::Attachment;
use crate::write::run_writer::{Destination, RunWriter};

/// Packing a page costs as much as applying this many records.
const PAGE_WORK: usize = 64;
/// Putting its base into the page table costs as much as this many.
const CACHING_WORK: usize = 8;
/// The packed base of a page of zeros is no longer than this.
const MOST_PACKED_ZEROS_BYTES: usize = 128;

/// Writes the pages from `from` on. If the turn is over first, it returns the page to go on with.
pub async fn write_images(
    turn: &Turn<'_>,
    claim: Option<Imaging<'_>>,
    output: &mut RunWriter<'_>,
    base: Option<&Stratum>,
    deltas: &[Stratum],
    mut from: PageNo,
) -> Result<Option<PageNo>, Halt> {
    let lsn = deltas.last().expect("an image is planned above deltas").end();
    let mut writer =
        ImageWriter { output, turn, lsn, work: 0, unaudited: Vec::new(), unaudited_bytes: 0 };
    // Only one job at a time can make images from the page table.
    if turn.part() == Part::WHOLE
        && let Some(memory) = FromMemory::begin(turn, claim, base, deltas).await
    {
        turn.attachment.context.metrics.images_from_tails.inc_by((from == PageNo(0)).into());
        match memory.write(&mut writer, from).await? {
            Stopped::Done => return writer.finish(None).await,
            Stopped::TurnOver(next) => return writer.finish(Some(next)).await,
            Stopped::TailsLost(next) => from = next,
        }
    }
    let next = write_from_layers(&mut writer, base, deltas, from).await?;
    writer.finish(next).await
}

async fn write_from_layers(
    writer: &mut ImageWriter<'_, '_>,
    base: Option<&Stratum>,
    deltas: &[Stratum],
    from: PageNo,
) -> Result<Option<PageNo>, Halt> {
    let (turn, lsn) = (writer.turn, writer.lsn);
    let redo = &*turn.attachment.context.redo;
    let layers = deltas.iter().map(|it| layers_from(it, from)).collect();
    let mut changes = Scan::open(turn, layers, from, turn.buffers.windows_bytes).await?;
    // No layer has been begun at `page` yet, so the next turn can begin one there.
    let stops_at = |output: &RunWriter, page, after| page > after && turn.ends_before(output, page);

    let (mut spans, mut readahead) = (spans_of(base), Readahead::default());
    spans.retain(|(pages, _)| turn.part().ends_after(*pages.start()));
    let mut spans = spans[spans.partition_point(|(it, _)| *it.end() < from)..].iter();
    while let Some(&(ref pages, old_layer)) = spans.next() {
        let first = from.max(*pages.start());
        let changed = changes.next_page().is_some_and(|page| pages.contains(&page));
        // An earlier turn may have rewritten the start of this stretch.
        if let Some(layer) = old_layer.filter(|_| !changed && first == *pages.start()) {
            readahead.skip();
            writer.output.share(first, layer).await;
            continue;
        }
        if stops_at(writer.output, first, from) {
            return Ok(Some(first));
        }
        writer.output.reach(first).await;
        let end = base.map_or(lsn, Stratum::end);
        let (ahead, bytes) = (turn.buffers.layers_ahead, turn.buffers.beneath_bytes);
        let following = Vec::from_iter(spans.clone().take(ahead).filter_map(|it| it.1));
        let loaded = match old_layer {
            Some(layer) => readahead.advance(turn, layer, following.into_iter(), bytes / 2).await,
            None => None,
        };
        let input = ScanInput { layers: old_layer.into_iter().cloned().collect(), end };
        let mut old = Scan::open_one(turn, input, loaded, from, bytes).await?;
        while let Some(page) = old.next_page().into_iter().chain(changes.next_page()).min()
            && pages.contains(&page)
            && turn.part().ends_after(page)
        {
            if stops_at(writer.output, page, first) {
                return Ok(Some(page));
            }
            turn.note_page();
            let mut image = PageImage::default();
            for scan in [&mut old, &mut changes] {
                while let Some((version, layer)) = scan.next_of(page).await? {
                    image.apply(redo, version).map_err(|why| Unreadable::corrupt(layer, why))?;
                }
            }
            let taken = Taken::All { versions: image.versions };
            writer.add(page, image, taken).await?;
        }
    }
    Ok(None)
}

/// A page that is being built. A packed base is unpacked only if a record follows it.
#[derive(Default)]
pub struct PageImage {
    /// The position of the last version that was applied.
    pub changed_at: Lsn,
    /// The last packed base, or nothing for a page of zeros.
    packed: Vec<u8>,
    /// The page, if records have followed that base.
    contents: Option<Box<Page>>,
    /// How many versions have been applied.
    versions: u64,
    /// The position of the last base, and how many records have followed it.
    base_at: Lsn,
    records: u32,
}

impl PageImage {
    pub fn apply(&mut self, redo: &dyn Redo, version: Version) -> Result<(), Malformed> {
        if planted::loses_record(version.page, version.lsn) {
            return Ok(());
        }
        self.changed_at = version.lsn;
        self.versions += 1;
        (self.base_at, self.records) = match version.record.is_base(redo) {
            true => (version.lsn, 0),
            false => (self.base_at, self.records.saturating_add(1)),
        };
        match (version.record, &mut self.contents) {
            (Record::PackedBase(packed), _) => {
                packed.clone_into(&mut self.packed);
                self.contents = None;
                Ok(())
            }
            (record, Some(contents)) => record.apply(redo, contents),
            (record, None) => {
                let contents = self.contents.insert(Box::new([0; PAGE_BYTES]));
                if !self.packed.is_empty() {
                    Record::PackedBase(&self.packed).apply(redo, contents)?;
                }
                record.apply(redo, contents)
            }
        }
    }

    /// What it has taken, if it has left out the versions below some base.
    pub fn taken_above_base(&self) -> Taken {
        Taken::Above { base: self.base_at, records: self.records }
    }

    /// The page as a packed base, unless it is all zeros.
    fn into_packed(mut self, redo: &dyn Redo) -> Option<Vec<u8>> {
        if let Some(contents) = self.contents {
            // Growing the old base's buffer would copy it.
            self.packed = Vec::new();
            if *contents != [0; PAGE_BYTES] {
                pack(&redo.base_of(&contents), &mut self.packed);
            }
        } else if self.packed.len() <= MOST_PACKED_ZEROS_BYTES {
            let mut contents = [0; PAGE_BYTES];
            let applied = Record::PackedBase(&self.packed).apply(redo, &mut contents);
            if applied.is_ok() && contents == [0; PAGE_BYTES] {
                return None;
            }
        }
        (!self.packed.is_empty()).then_some(self.packed)
    }
}

/// Adds pages to the new stratum, and puts them in the place of their cached bases once they have been audited.
pub struct ImageWriter<'a, 'b> {
    pub output: &'a mut RunWriter<'b>,
    turn: &'a Turn<'a>,
    lsn: Lsn,
    /// Since it last gave way, in records.
    work: usize,
    /// The bases that the page table is to get. They lie in its arena, and so count as cache already.
    unaudited: Vec<(PageNo, Base)>,
    unaudited_bytes: u64,
}

impl ImageWriter<'_, '_> {
    pub async fn add(&mut self, page: PageNo, image: PageImage, taken: Taken) -> Result<(), Halt> {
        let context = &self.turn.attachment.context;
        // Pages may pack so well that the output alone would never end a turn.
        self.count_work(PAGE_WORK + image.versions as usize).await;
        if self.output.is_audit_due() || self.unaudited_bytes >= self.turn.buffers.beneath_bytes {
            self.audit_below(Some(page)).await?;
        }
        let (changed_at, is_new) = (image.changed_at, image.contents.is_some());
        let packed = image.into_packed(&*context.redo);
        if let Some(packed) = &packed {
            self.keep_for_cache(page, packed, is_new);
            self.output.reach(page).await;
        }
        let claim = Claim { page, taken, newest: changed_at, is_stored: packed.is_some() };
        self.output.add_image(claim, self.lsn, &packed.unwrap_or_default());
        self.output.drain().await;
        Ok(())
    }

    /// Ends the turn before `next`, which it returns, or else at the end of its part.
    async fn finish(mut self, next: Option<PageNo>) -> Result<Option<PageNo>, Halt> {
        self.audit_below(next.or(self.turn.part().end)).await.map(|()| next)
    }

    /// Audits all pages so far, which lie below `next`, and then lets reads have them.
    async fn audit_below(&mut self, next: Option<PageNo>) -> Result<(), Halt> {
        self.output.audit_below(self.turn, next).await?;
        let attachment @ Attachment { context, reader, .. } = self.turn.attachment;
        self.unaudited_bytes = 0;
        for (page, base) in std::mem::take(&mut self.unaudited) {
            if reader.pages.put_base(page, self.lsn, BaseKind::Image, base).is_err() {
                attachment.abandon_as_damaged();
            }
            context.note_cached_base();
            self.count_work(CACHING_WORK).await;
        }
        Ok(())
    }

    async fn count_work(&mut self, records: usize) {
        self.work += records;
        if self.work >= RECORDS_PER_SLICE {
            self.work = 0;
            self.turn.give_way().await;
        }
    }

    /// If the disk does not get the images, every base that it lacks must pass through the table to be spilled.
    fn keep_for_cache(&mut self, page: PageNo, packed: &[u8], is_new: bool) {
        let Attachment { context, reader, .. } = self.turn.attachment;
        let is_cached = || reader.pages.lacks(page, Cursor::Base, self.lsn).is_none();
        let is_wanted = match self.output.destination() == Destination::AroundDisk {
            true if is_new => true,
            true => !is_cached() && reader.pages.spilled(page, Cursor::Base, self.lsn).is_none(),
            false => is_new && is_cached(),
        };
        if is_wanted {
            let base = context.page_pool.copy_base(packed);
            self.unaudited_bytes += base.memory_bytes() as u64;
            self.unaudited.push((page, base));
        }
    }
}

/// Each stretch of pages with the layer of `base` that covers it. With no base there is one, of all pages.
pub fn spans_of(base: Option<&Stratum>) -> Vec<(RangeInclusive<PageNo>, Option<&Arc<Layer>>)> {
    match base {
        Some(base) => base.spans().map(|(pages, layer)| (pages, Some(layer))).collect(),
        None => vec![(PageNo(0)..=PageNo(u64::MAX), None)],
    }
}
