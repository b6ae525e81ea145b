//! Merges adjacent strata of deltas into one, cutting the chains that this shows to be long.
//!
//! Ingest cuts the chains of busy pages. A page that gets a few records in each of many flushes
//! grows one unnoticed, until they are brought together here. A chain that reaches down into a damaged
//! layer stays uncut: the merge needs only its own inputs.

use tidewell_cache::Error;
use tidewell_layer::{ObjectName, Stratum, Version};
use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo, Record};

use super::scan::{Reading, Scan, layers_of};
use crate::memtable::LONG_CHAIN;
use crate::read::{Read, read_from_layers};
use crate::shared::context::Context;
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::view::{Source, View};
use crate::write::run_writer::{Destination, RunWriter, Written};

/// A little longer than ingest allows, so that a chain is not cut just before its next base.
const MAX_CHAIN: u32 = LONG_CHAIN as u32 + 8;

pub async fn write_merged(
    attachment: &Attachment,
    view: &View,
    reading: Reading<'_>,
    destination: Destination,
    deltas: &[&Stratum],
) -> Result<Written, Error> {
    let (start, end) = (deltas[0].start(), deltas[deltas.len() - 1].end());
    let mut scan = Scan::open(reading, layers_of(deltas.iter().copied())).await?;
    let mut output =
        RunWriter::new(attachment, destination, deltas.iter().map(|it| it.bytes()).sum());
    let mut beneath = Beneath {
        context: &attachment.context,
        view,
        start,
        damaged: Vec::new(),
        slice: TimeSlice::default(),
    };
    output.reach(PageNo(0)).await;
    while let Some(page) = scan.next_page() {
        output.reach(page).await;
        merge_page(&mut beneath, page, &mut scan, &mut output).await?;
    }
    Ok(output.finish(start, end).await)
}

async fn merge_page(
    beneath: &mut Beneath<'_>,
    page: PageNo,
    scan: &mut Scan<'_>,
    output: &mut RunWriter<'_>,
) -> Result<(), Error> {
    let redo = &*beneath.context.redo;
    // The records since the last base, and how many more lie beneath the merge if there was none.
    let (mut chain, mut below) = (Records::default(), None);
    while let Some((version, layer)) = scan.next_of(page).await? {
        if version.record.is_base(redo) {
            (chain, below) = (chain.cleared(), None);
        } else if chain.ends.is_empty() {
            below = Some(beneath.records(page).await?);
        }
        chain.push(version.record);
        let base = match below {
            _ if below.unwrap_or(0) + chain.ends.len() as u32 <= MAX_CHAIN => None,
            Some(_) => beneath.contents(page).await?,
            None => Some(Box::new([0; PAGE_BYTES])),
        };
        if let Some(mut contents) = base {
            (chain.iter().try_for_each(|record| record.apply(redo, &mut contents)))
                .map_err(|why| Error::Corrupt(layer.object.clone(), why))?;
            let base = redo.base_of(&contents);
            let record = Record::Plain(&base);
            output.add(Version { record, ..version });
            (chain, below) = (chain.cleared(), None);
            chain.push(record);
        } else {
            output.add(version);
        }
        output.drain().await;
    }
    Ok(())
}

/// The pages as of the start of a merge, as far as they can be read.
struct Beneath<'a> {
    context: &'a Context,
    view: &'a View,
    start: Lsn,
    /// Each is asked for once, and not again for every page above it.
    damaged: Vec<ObjectName>,
    slice: TimeSlice,
}

impl Beneath<'_> {
    /// How long the page's chain is, or 0 if that cannot be found out.
    async fn records(&mut self, page: PageNo) -> Result<u32, Error> {
        if self.may_need_damaged(page) {
            return Ok(0);
        }
        let read = Read::locate(self.context, self.view, page, self.start, &self.slice).await;
        let records = read.map(|read| read.records());
        Ok(self.unless_damaged(records)?.unwrap_or(0))
    }

    async fn contents(&mut self, page: PageNo) -> Result<Option<Box<Page>>, Error> {
        if self.may_need_damaged(page) {
            return Ok(None);
        }
        let mut contents = Box::new([0; PAGE_BYTES]);
        let read =
            read_from_layers(self.context, self.view, page, self.start, &mut contents, &self.slice)
                .await;
        Ok(self.unless_damaged(read)?.map(|_| contents))
    }

    fn may_need_damaged(&self, page: PageNo) -> bool {
        let is_damaged =
            |source| matches!(source, Source::File(layer) if self.damaged.contains(&layer.object));
        !self.damaged.is_empty() && self.view.sources(page, self.start).any(is_damaged)
    }

    fn unless_damaged<T>(&mut self, read: Result<T, Error>) -> Result<Option<T>, Error> {
        let Some(object) = read.as_ref().err().and_then(Error::unreadable) else {
            return read.map(Some);
        };
        self.damaged.push(object.clone());
        Ok(None)
    }
}

/// Records, end to end in one buffer. Only the first can be a base.
#[derive(Default)]
struct Records {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    is_first_packed: bool,
}

impl Records {
    fn push(&mut self, record: Record) {
        self.is_first_packed |= matches!(record, Record::PackedBase(_));
        self.bytes.extend_from_slice(record.stored());
        self.ends.push(self.bytes.len());
    }

    fn cleared(mut self) -> Self {
        self.bytes.clear();
        self.ends.clear();
        self.is_first_packed = false;
        self
    }

    fn iter(&self) -> impl Iterator<Item = Record<'_>> {
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        starts.zip(&self.ends).map(|(start, &end)| match start == 0 && self.is_first_packed {
            true => Record::PackedBase(&self.bytes[start..end]),
            false => Record::Plain(&self.bytes[start..end]),
        })
    }
}
