//! Merges adjacent strata of deltas into one, cutting the chains that this shows to be long.
//!
//! Ingest cuts the chains of busy pages. A page that gets a few records in each of many flushes
//! grows one unnoticed, until they are brought together here. A chain stays uncut if its start
//! [cannot be had](super::beneath): the merge needs only its own inputs. It also stays uncut if the
//! tenant's [limit](crate::state::size_limit) leaves no room.

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_layer::{Stratum, TimeWindow, Version};
use tidewell_pages::LONG_CHAIN;
use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo, Record};

use super::beneath::Beneath;
use super::page_history::{self, MAX_PAGE_HISTORY_BYTES, MAX_PAGE_RUNS};
use super::scan::{Scan, layers_from};
use super::turn::{Halt, Turn, Unreadable};
use crate::audit::Origin;
use crate::state::view::View;
use crate::times::TimeList;
use crate::write::run_writer::RunWriter;

/// A little longer than ingest allows, so that a chain is not cut just before its next base.
pub const MAX_CHAIN: u32 = LONG_CHAIN as u32 + 8;
/// How many inputs load the start of their time list at once.
const CONCURRENT_TIME_LISTS: usize = 16;

/// Writes the pages from `from` on.
pub async fn write_merged(
    turn: &Turn<'_>,
    output: &mut RunWriter<'_>,
    view: &View,
    deltas: &[&Stratum],
    from: PageNo,
) -> Result<(), Halt> {
    let layers = deltas.iter().map(|it| layers_from(it, from)).collect();
    let mut scan = Scan::open(turn, layers, from, turn.buffers.windows_bytes).await?;
    let mut beneath = Beneath::new(turn, view, deltas);
    output.keep_tables_small();
    output.dropped_pages = deltas.iter().map(|it| it.dropped_pages()).fold(0, u64::saturating_add);
    output.reach(from).await;
    if from == PageNo(0) {
        Box::pin(copy_times(turn, output, deltas, scan.take_times())).await?;
    }
    while let Some(page) = scan.next_page().filter(|&page| turn.part().ends_after(page)) {
        if turn.is_outgrown_by(output) {
            return Err(Halt::Outgrown);
        }
        if page > from && turn.ends_before(output, page) {
            return Err(Halt::Paused(page));
        }
        if output.is_audit_due() {
            output.audit_below(turn, Some(page)).await?;
        }
        output.reach(page).await;
        turn.note_page();
        merge_page(turn, deltas, &mut beneath, page, &mut scan, output).await?;
    }
    Ok(())
}

/// Joins the time lists of `deltas`, some of which have been `loaded` already.
async fn copy_times(
    turn: &Turn<'_>,
    output: &mut RunWriter<'_>,
    deltas: &[&Stratum],
    loaded: Vec<Option<TimeWindow>>,
) -> Result<(), Unreadable> {
    let lists = Vec::from_iter(deltas.iter().map(|delta| TimeList::of(delta)));
    let loads = Vec::from_iter(lists.iter().zip(loaded).map(|(list, loaded)| async move {
        if loaded.is_some() { Ok(loaded) } else { load_times(turn, list).await }
    }));
    let first_windows: Vec<_> =
        stream::iter(loads).buffered(CONCURRENT_TIME_LISTS).try_collect().await?;
    for (mut list, mut next) in lists.into_iter().zip(first_windows) {
        let object = &list.layer().object;
        while let Some(window) = next {
            for runs in list.decode(window) {
                let runs = runs.map_err(|error| Unreadable { object: object.clone(), error })?;
                output.add_times(&runs).await;
            }
            next = load_times(turn, &list).await?;
        }
    }
    Ok(())
}

async fn load_times(
    turn: &Turn<'_>,
    list: &TimeList<'_>,
) -> Result<Option<TimeWindow>, Unreadable> {
    let Some(range) = list.next_window() else { return Ok(None) };
    let load = || turn.attachment.context.cache.time_window(list.layer(), range.clone());
    let window = turn.load(list.layer(), load).await?;
    turn.note_progress();
    Ok(Some(window))
}

async fn merge_page(
    turn: &Turn<'_>,
    deltas: &[&Stratum],
    beneath: &mut Beneath<'_>,
    page: PageNo,
    scan: &mut Scan<'_>,
    output: &mut RunWriter<'_>,
) -> Result<(), Halt> {
    let redo = &*turn.attachment.context.redo;
    // The records since the last base, and how many more lie beneath the merge if there was none.
    let (mut chain, mut below) = (Records::default(), None);
    // A chain that cannot be cut is not collected, since nothing would bound it.
    let mut may_cut = true;
    let (most_runs, mut has_most_runs) = (output.runs_in_layer() + MAX_PAGE_RUNS as usize, false);
    // The page as it is within an entry that has made the chain long. No read can ask for it before
    // that entry's last record, so the cut waits for that.
    let mut due: Option<(Lsn, Box<Page>)> = None;
    loop {
        let next = scan.next_of(page).await?;
        let next_lsn = next.as_ref().map(|(version, _)| version.lsn);
        if let Some((lsn, contents)) = due.take_if(|(lsn, _)| Some(*lsn) != next_lsn) {
            may_cut = output.reserve_cut();
            if may_cut {
                let base = redo.base_of(&contents);
                let record = Record::Plain(&base);
                output.add(Version { page, lsn, record }, Origin::Cut);
                (chain, below) = (chain.cleared(), None);
                chain.push(record);
            }
        }
        let Some((version, layer)) = next else { return Ok(()) };
        if !has_most_runs && output.runs_in_layer() >= most_runs {
            // Every input that has this page is open, so its runs are known by now.
            if !page_history::fits(deltas) {
                return Err(Halt::TooManyRuns);
            }
            has_most_runs = true;
        }
        if version.record.is_base(redo) {
            (chain, below, may_cut, due) = (chain.cleared(), None, true, None);
        } else if chain.ends.is_empty() {
            below = Some(beneath.records(page).await);
        }
        let mut base = None;
        if let Some((_, contents)) = &mut due {
            version.record.apply(redo, contents).map_err(|why| Unreadable::corrupt(layer, why))?;
        } else if may_cut {
            chain.push(version.record);
            if below.unwrap_or(0).saturating_add(chain.ends.len() as u32) > MAX_CHAIN {
                base = match below {
                    _ if has_most_runs || output.bytes_in_layer() >= MAX_PAGE_HISTORY_BYTES => None,
                    Some(_) => beneath.contents(page).await,
                    None => Some(Box::new([0; PAGE_BYTES])),
                };
                may_cut = base.is_some();
            }
        }
        if let Some(mut contents) = base {
            (chain.iter().try_for_each(|record| record.apply(redo, &mut contents)))
                .map_err(|why| Unreadable::corrupt(layer, why))?;
            due = Some((version.lsn, contents));
        }
        output.add(version, Origin::Input);
        if output.is_turn_over() && turn.is_outgrown_by(output) {
            return Err(Halt::Outgrown);
        }
        output.drain().await;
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
