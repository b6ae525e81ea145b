//! Finds the position for a time: that of the last entry dated at or before it.
//!
//! The times of a tenant's entries lie in three places, oldest first: the early times of its index,
//! the time list of each delta stratum, and its memtables. The index has each stratum's lowest and
//! highest time, so a search reads one list if the times are in order, and otherwise at most three.
//!
//! A request that waits for the store must not keep memtables, so it reads those first.

mod commits;
mod list;
mod search;

use std::sync::Arc;
use std::time::Duration;

use tidewell_index::Index;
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
    let last_candidate = view.strata().filter(has_candidate).last().map(|it| it.start()..it.end());
    let history = History::of(attachment, view, unix_ms).await?;
    let mut found = history.search(attachment, last_candidate.as_ref().map(|it| it.end)).await?;
    // A stratum that a branch or a restore has shortened may not hold the time that it promises.
    if last_candidate.is_some_and(|it| it.end > history.horizon && !found.is_above(it.start)) {
        found = history.search(attachment, None).await?;
    }
    attachment.check_live()?;
    let lsn = found.finish()?;
    let is_early = history.index.early_times().last().is_some_and(|last| lsn <= last.end);
    Ok(FoundByTime { lsn, is_exact: !(is_early && history.index.has_old_stamps()) })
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

/// What the search for one time needs of a view, which is no memtable.
struct History {
    unix_ms: u64,
    index: Arc<Index>,
    horizon: Lsn,
    unsaved: Vec<UnsavedTimes>,
}

enum UnsavedTimes {
    Flushed(Stratum),
    /// One of the [essential](Search::essentials) runs of a memtable.
    Run(TimeRun),
}

impl History {
    async fn of(attachment: &Attachment, view: Arc<View>, unix_ms: u64) -> Result<History, Error> {
        // A memtable has the times of an append before the append can be read.
        let (ingested, mut unsaved) = (attachment.progress().ingested.lsn, Vec::new());
        for stretch in &view.unsaved {
            if let Unsaved::Flushed(stratum) = stretch {
                unsaved.push(UnsavedTimes::Flushed(stratum.clone()));
                continue;
            }
            let mut search = Search::new(unix_ms, view.horizon);
            visit_unsaved(attachment, stretch, ingested, |run| search.visit(run)).await?;
            unsaved.extend(search.essentials().map(UnsavedTimes::Run));
        }
        Ok(History { unix_ms, index: view.index.clone(), horizon: view.horizon, unsaved })
    }

    /// `last_candidate` is the end of a stratum that has an entry dated at or before the time.
    async fn search(
        &self,
        attachment: &Attachment,
        last_candidate: Option<Lsn>,
    ) -> Result<Search, Error> {
        let mut search = Search::new(self.unix_ms, self.horizon);
        self.index.early_times().iter().for_each(|&run| search.visit(run));

        let needs_list = |search: &mut Search, stratum: &Stratum| {
            !search.pass(stratum.end(), stratum.times(), Some(stratum.end()) < last_candidate)
        };
        for stratum in self.index.map().iter() {
            if needs_list(&mut search, stratum) {
                visit_list(attachment, stratum, |run| search.visit(run)).await?;
            }
        }
        for unsaved in &self.unsaved {
            match unsaved {
                UnsavedTimes::Run(run) => search.visit(*run),
                UnsavedTimes::Flushed(stratum) if needs_list(&mut search, stratum) => {
                    visit_list(attachment, stratum, |run| search.visit(run)).await?;
                }
                UnsavedTimes::Flushed(_) => {}
            }
        }
        Ok(search)
    }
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
