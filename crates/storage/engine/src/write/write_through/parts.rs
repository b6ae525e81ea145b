//! Checks the parts of an entry: each by itself, and each against the one before it.

use std::time::Duration;

use bytes::Bytes;
use tidewell_types::{
    Digest, Error, LogRecord, LogScanner, Lsn, MAX_PARTS, Mark, PageNo, Part, Redo,
};
use tokio::task::yield_now;
use tokio::time::Instant;

use super::sorted_log::BYTES_PER_SLICE;
use super::{Offer, offer};
use crate::audit::Tally;
use crate::ingest::{check_end, check_record, hold};
use crate::shared::time_slice::RECORDS_PER_SLICE;
use crate::state::pending_append::CheckedPart;
use crate::state::reader::Progress;
use crate::tenant::Tenant;
use crate::write::limits::check_limits;

impl Tenant {
    /// Takes one `part` of an entry that continues `previous`, and returns the digest that it leads to. The
    /// last part is answered once the entry is durable. Nothing of the entry can be read before.
    /// The other arguments are those of [`Tenant::append_up_to`].
    pub async fn append_part(
        &self,
        highest: Lsn,
        previous: Mark,
        part: Part,
        end_digest: Option<Digest>,
        entry: Bytes,
        wait: Duration,
    ) -> Result<(Progress, Digest), Error> {
        let (attachment, began) = (&self.0, Instant::now());
        let checked = check(&*attachment.context.redo, previous, part, &entry).await?;
        // Later parts must have the position of the first.
        check_end(checked.end, end_digest, if part.number == 0 { highest } else { Lsn(u64::MAX) })?;
        let progress = loop {
            check_limits(attachment, previous, &checked, true, began + wait).await?;
            let now_ms = attachment.context.store.unix_ms();
            let offered = offer(attachment, previous, checked, &(entry.clone(), now_ms))?;
            match offered {
                Offer::Held(cause) => {
                    hold(attachment, cause, checked.log_bytes, began, wait).await?
                }
                Offer::Taken => break attachment.progress(),
                Offer::Complete(waiter) => {
                    drop(entry);
                    break waiter.wait(attachment, began + wait).await?;
                }
            }
        };
        Ok((progress, checked.end.digest))
    }
}

async fn check(
    redo: &dyn Redo,
    previous: Mark,
    part: Part,
    entry: &[u8],
) -> Result<CheckedPart, Error> {
    if u32::from(part.number) + u32::from(!part.is_last) >= MAX_PARTS.into() {
        return Err(Error::invalid(format!("an entry may have at most {MAX_PARTS} parts")));
    }
    if part.number == 0 && part.after != previous.digest {
        return Err(Error::invalid("the first part must continue the digest of the log"));
    }
    let mut scanner = LogScanner::new(Mark { digest: part.after, ..previous }, entry);
    let (mut position, mut pages) = (None, [PageNo(u64::MAX), PageNo(0)]);
    let (mut turn_records, mut turn_bytes) = (0, 0);
    let (mut last_dropped, mut has_only_drops) = (None, true);
    let mut tally = Tally::default();
    while let Some(change @ LogRecord { lsn, page, record }) = scanner.try_next()? {
        if !check_record(redo, change, &mut last_dropped)? {
            has_only_drops = false;
            tally.add(page, lsn);
        }
        if *position.get_or_insert(lsn) != lsn {
            position = None;
            break;
        }
        pages = [pages[0].min(page), pages[1].max(page)];
        (turn_records, turn_bytes) = (turn_records + 1, turn_bytes + record.len());
        if turn_records >= RECORDS_PER_SLICE || turn_bytes >= BYTES_PER_SLICE {
            (turn_records, turn_bytes) = (0, 0);
            yield_now().await;
        }
    }
    position.ok_or_else(|| Error::invalid("a part must hold exactly one entry"))?;
    pages[1] = pages[1].max(last_dropped.unwrap_or(PageNo(0)));
    let (end, unix_ms) = (scanner.mark(), scanner.unix_ms());
    let log_bytes = entry.len() as u64;
    Ok(CheckedPart { part, end, pages, last_dropped, has_only_drops, unix_ms, log_bytes, tally })
}
