//! Finds the position for a time: that of the last entry dated at or before it.
//!
//! The times of a tenant's entries lie in three places, oldest first: the early times of its index,
//! the time list of each delta stratum, and its memtables. The index has each stratum's lowest and
//! highest time, so a search reads one list if the times are in order, and otherwise at most three.

mod commits;
mod list;
mod search;

use std::time::Duration;

use tidewell_layer::Stratum;
use tidewell_types::{Error, Lsn, TimeRun};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};

pub use self::list::TimeList;
use self::search::Search;
use crate::shared::load_memory::Borrower;
use crate::state::attachment::Attachment;
use crate::state::view::{Unsaved, View};

/// How long the reading of one time list may take.
const LIST_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a search waits for the commit of an append that is written through.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The position that a time means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FoundByTime {
    /// The position, which has been ingested but may not be durable.
    pub lsn: Lsn,
    /// False if it comes from the stamps of history that was stored before entries had times.
    pub is_exact: bool,
}

pub async fn lsn_at(attachment: &Attachment, unix_ms: u64) -> Result<FoundByTime, Error> {
    settle_written_through(attachment).await?;
    let view = attachment.reader.view.load_full();
    let has_candidate = |it: &&Stratum| it.times().is_some_and(|times| times.lowest_ms <= unix_ms);
    let last_candidate = view.strata().filter(has_candidate).last();
    let mut found = search(attachment, &view, unix_ms, last_candidate.map(Stratum::end)).await?;
    // A stratum that a branch or a restore has shortened may not hold the time that it promises.
    if last_candidate.is_some_and(|it| it.end() > view.horizon && !found.is_above(it.start())) {
        found = search(attachment, &view, unix_ms, None).await?;
    }
    attachment.check_live()?;
    let lsn = found.finish()?;
    let is_early = view.index.early_times().last().is_some_and(|last| lsn <= last.end);
    Ok(FoundByTime { lsn, is_exact: !(is_early && view.index.has_old_stamps()) })
}

/// Waits for the outcome of an append that is being written through. It is the only WAL that the
/// store, and so a successor, can have before this attachment shows it.
async fn settle_written_through(attachment: &Attachment) -> Result<(), Error> {
    let pending =
        attachment.writer.log.lock().written_through.as_ref().and_then(|it| it.committing());
    let Some(end) = pending else { return Ok(()) };
    let deadline = Instant::now() + COMMIT_TIMEOUT;
    if attachment.wait_for_commit(deadline, Lsn(end.lsn.0 - 1)).await?.durable.lsn < end.lsn {
        return Err(Error::unavailable("the store has yet to say whether it has the last append"));
    }
    Ok(())
}

/// `last_candidate` is the end of a stratum that has an entry dated at or before the time.
async fn search(
    attachment: &Attachment,
    view: &View,
    unix_ms: u64,
    last_candidate: Option<Lsn>,
) -> Result<Search, Error> {
    // A memtable has the times of an append before the append can be read.
    let ingested = attachment.progress().ingested.lsn;
    let mut search = Search::new(unix_ms, view.horizon);
    view.index.early_times().iter().for_each(|&run| search.visit(run));

    let needs_list = |search: &mut Search, stratum: &Stratum| {
        !search.pass(stratum.end(), stratum.times(), Some(stratum.end()) < last_candidate)
    };
    for stratum in view.index.map().iter() {
        if needs_list(&mut search, stratum) {
            visit_list(attachment, stratum, |run| search.visit(run)).await?;
        }
    }
    for unsaved in &view.unsaved {
        match unsaved {
            Unsaved::Flushed(stratum) if !needs_list(&mut search, stratum) => {}
            _ => visit_unsaved(attachment, unsaved, ingested, |run| search.visit(run)).await?,
        }
    }
    Ok(search)
}

/// The exact time of the entry at the horizon, if collecting `strata` takes the list that has it.
/// The index knows only a stratum's highest time, and its last entry may be dated earlier.
pub async fn horizon_entry(attachment: &Attachment, strata: &[Stratum]) -> Option<TimeRun> {
    let last = strata.iter().rfind(|stratum| stratum.times().is_some())?;
    let is_uncertain = last.times().is_some_and(|times| times.lowest_ms < times.highest_ms);
    let mut entry = None;
    if is_uncertain && last.end() == attachment.progress().horizon {
        // Expired history is collected even if it is damaged.
        visit_list(attachment, last, |run| entry = Some(run)).await.ok()?;
    }
    entry.map(|entry| TimeRun { end: last.end(), ..entry })
}

async fn visit_unsaved(
    attachment: &Attachment,
    unsaved: &Unsaved,
    ingested: Lsn,
    mut visit: impl FnMut(TimeRun),
) -> Result<(), Error> {
    match unsaved {
        Unsaved::Flushed(stratum) => visit_list(attachment, stratum, visit).await?,
        Unsaved::InMemory(memtable) => {
            for runs in memtable.times() {
                let readable = |run: TimeRun| TimeRun { end: run.end.min(ingested), ..run };
                runs.into_iter().map(readable).for_each(&mut visit);
                yield_now().await;
            }
        }
    }
    Ok(())
}

async fn visit_list(
    attachment: &Attachment,
    stratum: &Stratum,
    mut visit_run: impl FnMut(TimeRun),
) -> Result<(), Error> {
    let context = &attachment.context;
    let borrower = (&attachment.namespace.tenant, Borrower::Request);
    let mut list = TimeList::of(stratum);
    let visit = async {
        while let Some(range) = list.next_window() {
            // The window's blocks are copied out of the bytes that were read.
            let bytes = 2 * (range.end - range.start);
            let _loan = context.load_memory.borrow(borrower, bytes, || false).await;
            let window = context.cache.time_window(list.layer(), range).await?;
            for runs in list.decode(window) {
                runs?.into_iter().for_each(&mut visit_run);
                yield_now().await;
            }
        }
        Ok(())
    };
    match timeout(LIST_TIMEOUT, visit).await {
        Ok(Ok(())) => Ok(()),
        Ok(Err(error)) => Err(attachment.explain(error).await),
        Err(_) => Err(Error::unavailable("the times of the entries could not be read in time")),
    }
}
