//! Merges adjacent strata of deltas into one, cutting the chains that this shows to be long.
//!
//! Ingest cuts the chains of busy pages. A page that gets a few records in each of many flushes
//! grows one unnoticed, until they are brought together here.

use tidewell_layer::{Stratum, Version};
use tidewell_residency::Error;
use tidewell_types::{Lsn, PAGE_BYTES, PageNo};

use super::scan::{Reading, Scan, layers_of};
use crate::attachment::Attachment;
use crate::open::LONG_CHAIN;
use crate::output::{Destination, Output, Written};
use crate::read::{Read, apply_record, read_page};
use crate::view::View;

/// A little longer than ingest allows, so that a chain is not cut just before its next base.
const MAX_CHAIN: u32 = LONG_CHAIN + 8;

pub async fn write_merged(
    attachment: &Attachment,
    view: &View,
    reading: Reading<'_>,
    destination: Destination,
    deltas: &[&Stratum],
) -> Result<Written, Error> {
    let (start, end) = (deltas[0].start(), deltas[deltas.len() - 1].end());
    let mut scan = Scan::open(reading, layers_of(deltas.iter().copied())).await?;
    let mut output = Output::new(attachment, destination);
    output.reach(PageNo(0)).await;
    while let Some(page) = scan.next_page() {
        output.reach(page).await;
        merge_page(attachment, view, start, page, &mut scan, &mut output).await?;
    }
    Ok(output.finish(start, end).await)
}

async fn merge_page(
    Attachment { context, .. }: &Attachment,
    view: &View,
    start: Lsn,
    page: PageNo,
    scan: &mut Scan<'_>,
    output: &mut Output<'_>,
) -> Result<(), Error> {
    let redo = &*context.redo;
    // The records since the last base, and how many more lie below `start` if there was none.
    let (mut chain, mut below) = (Records::default(), None);
    while let Some((version, layer)) = scan.next_of(page).await? {
        if redo.is_base(version.record) {
            (chain, below) = (chain.cleared(), None);
        } else if chain.ends.is_empty() {
            below = Some(Read::locate(context, view, page, start).await?.records());
        }
        chain.push(version.record);
        if below.unwrap_or(0) + chain.ends.len() as u32 <= MAX_CHAIN {
            output.add(version);
        } else {
            let mut contents = Box::new([0; PAGE_BYTES]);
            if below.is_some() {
                read_page(context, view, page, start, &mut contents).await?;
            }
            (chain.iter().try_for_each(|record| apply_record(redo, record, &mut contents)))
                .map_err(|why| Error::Corrupt(layer.object.clone(), why))?;
            let record = &redo.base_of(&contents);
            output.add(Version { record, ..version });
            (chain, below) = (chain.cleared(), None);
            chain.push(record);
        }
        output.drain().await;
    }
    Ok(())
}

/// Records, end to end in one buffer.
#[derive(Default)]
struct Records {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Records {
    fn push(&mut self, record: &[u8]) {
        self.bytes.extend_from_slice(record);
        self.ends.push(self.bytes.len());
    }

    fn cleared(mut self) -> Self {
        self.bytes.clear();
        self.ends.clear();
        self
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        starts.zip(&self.ends).map(|(start, &end)| &self.bytes[start..end])
    }
}
