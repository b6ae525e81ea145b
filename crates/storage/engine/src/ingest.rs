//! Appends to a tenant's log: all of an append or none of it, held back when there is no room.
//!
//! An append can have five million records, so it is parsed and inserted in batches, and yields
//! between them. Readers see none of its records until the ingested position rises after the last.
//! An append of one batch takes effect in one step. A longer one is inserted by a task of its own,
//! which finishes even if the caller stops waiting.
//!
//! A longer append is [parsed twice](parse), and only a few batches are kept at a time. The first pass
//! works out what the records will take, which is [admitted](crate::write::admission) before the second
//! [pass](shards) begins. An append that no memtable can take, or that has a drop, is
//! [written through](write_through). So is every append while [`DurableOnly`](crate::state::writer::DurableOnly) exists.

mod parse;
mod shards;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::MutexGuard;
use tidewell_resources::{Charge, PROCESS_MEMORY};
use tidewell_types::{Digest, Error, Lsn, Mark, PageNo, Part, ThrottleCause};
use tokio::time::{Instant, sleep_until, timeout};

pub use self::parse::check_record;
use self::parse::{BATCH_BYTES, Survey, joined, survey};
use crate::audit::Tally;
use crate::memtable::Memtable;
use crate::shared::context::Context;
use crate::state::attachment::Attachment;
use crate::state::log::{ActiveMemtable, Log, MARK_BYTES, MEMTABLE_BYTES};
use crate::state::pending_append::CheckedPart;
use crate::state::reader::Progress;
use crate::state::writer::AppendTurn;
use crate::write::admission::{Admission, Need, is_very_large, try_admit};
use crate::write::backpressure::{Decision, WritePressure, decide};
use crate::write::limits::{charge_log, check_limits, limits_of};
use crate::write::write_through::{self, Offer, Waiter};
use crate::write::{flush, inline_image};

/// An append that is held asks again after an eighth of the time that it has waited, within these
/// bounds. Thousands can be held through an outage.
const HELD_POLL: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(100);
/// Log that is sent again after a failover is held to the tenant's rate too. So a memtable is flushed
/// once that would take this long.
const RESEND_SECONDS: u64 = 5;
/// Timers are no finer than this, so a shorter delay is not worth a sleep.
const SHORTEST_DELAY: Duration = Duration::from_millis(1);

/// Appends encoded `entries` after the position `after`, whose digest is checked if it is given.
/// The progress that it returns has this append's end as its ingested mark.
pub async fn append(
    attachment: &Arc<Attachment>,
    highest: Lsn,
    after: Lsn,
    digest: Option<Digest>,
    end_digest: Option<Digest>,
    entries: Bytes,
    wait: Duration,
) -> Result<Progress, Error> {
    let progress @ Progress { ingested, .. } = attachment.progress();
    let previous = Mark { lsn: after, digest: digest.unwrap_or(ingested.digest) };
    let log_bytes = entries.len() as u64;
    let mut wait = wait;
    // This comes before the parsing, so that a writer which is held and retries costs little.
    if previous == ingested && !entries.is_empty() {
        let decision = decide(&WritePressure::on(attachment), log_bytes);
        if decision != Decision::Admit && !may_go_round(attachment, decision, log_bytes) {
            wait -= Box::pin(throttle(attachment, decision, log_bytes, wait)).await?.min(wait);
        }
    }
    let Survey { reached, need, tally, last_dropped, has_only_drops, mut only_batch, batches } =
        survey(&attachment.context, previous, &entries).await?;
    check_end(reached, end_digest, highest)?;
    check_continues(attachment, previous, ingested)?;
    if entries.is_empty() {
        return Ok(progress);
    }
    let whole = CheckedPart {
        part: Part { number: 0, after: previous.digest, is_last: true },
        end: reached,
        pages: [PageNo(0); 2],
        last_dropped,
        has_only_drops,
        unix_ms: None,
        log_bytes,
        tally,
    };
    if !limits_of(attachment).is_unlimited() {
        let deadline = Instant::now() + wait;
        check_limits(attachment, previous, &whole, false, deadline).await?;
        wait = deadline - Instant::now();
    }
    // A large append has been parsed for so long that back-pressure has to be asked again.
    let is_ordinary = !need.is_large && last_dropped.is_none();
    let admission = match is_ordinary.then(|| try_admit(&attachment.context, need)) {
        Some(Ok(admission)) => admission,
        _ => {
            only_batch = None;
            let (deadline, has_drop) = (Instant::now() + wait, last_dropped.is_some());
            let route =
                wait_for_admission(attachment, previous, &whole, &entries, need, has_drop, wait);
            match Box::pin(route).await? {
                Route::Memtable(admission) => {
                    wait = deadline - Instant::now();
                    admission
                }
                Route::Store(waiter) => {
                    drop(entries);
                    return Box::pin(waiter.wait(attachment, deadline)).await;
                }
            }
        }
    };
    let Admission { undurable, memory } = admission;

    let turn = take_turn(attachment, &mut wait).await?;
    if turn.strong_count() > 0 {
        drop((turn, undurable, memory, only_batch));
        return Box::pin(save_first(attachment, previous, &whole, entries, need, wait)).await;
    }
    if let Some((batch, times)) = only_batch {
        let layer = begin_insert(attachment, previous)?;
        let times = (&times, attachment.context.store.unix_ms());
        let long_chains =
            layer.insert(&attachment.reader.pages, batch, &entries, times).long_chains;
        drop(memory);
        let overdue = inline_image::cut_within_one_slice(attachment, &layer, long_chains);
        let progress = finish_insert(attachment, reached, tally, undurable);
        if !overdue.is_empty() {
            drop(turn);
            Box::pin(overdue.make(attachment, &layer)).await;
        }
        return Ok(progress);
    }
    let layer = begin_insert(attachment, previous)?;
    let attachment = attachment.clone();
    let insertion = tokio::spawn(async move {
        let _turn = turn;
        shards::insert_and_cut(&attachment, &layer, entries, batches, memory).await?;
        Ok(finish_insert(&attachment, reached, tally, undurable))
    });
    joined(insertion.await)?
}

/// Waits for the right to extend the log, and takes that time out of `wait`.
async fn take_turn(attachment: &Attachment, wait: &mut Duration) -> Result<AppendTurn, Error> {
    let appending = &attachment.writer.appending;
    // The runtime's own budget must not turn an append that can be answered at once into a task.
    if let Ok(turn) = appending.clone().try_lock_owned() {
        return Ok(turn);
    }
    let busy = |_| Error::unavailable("another append, or a change of owner, holds up this log");
    let deadline = Instant::now() + *wait;
    let turn = Box::pin(timeout(*wait, appending.clone().lock_owned())).await.map_err(busy)?;
    *wait = deadline - Instant::now();
    Ok(turn)
}

/// Writes an append through that a memtable could have taken.
async fn save_first(
    attachment: &Arc<Attachment>,
    previous: Mark,
    whole: &CheckedPart,
    entries: Bytes,
    need: Need,
    wait: Duration,
) -> Result<Progress, Error> {
    let deadline = Instant::now() + wait;
    let route = wait_for_admission(attachment, previous, whole, &entries, need, true, wait).await?;
    let Route::Store(waiter) = route else { unreachable!("it must be written through") };
    drop(entries);
    waiter.wait(attachment, deadline).await
}

/// Where an append goes that has been admitted.
enum Route {
    Memtable(Admission),
    Store(Waiter),
}

/// Locks the log, if an append after `previous` may begin.
fn lock_for_append(attachment: &Attachment, previous: Mark) -> Result<MutexGuard<'_, Log>, Error> {
    let mut log = attachment.writer.log.lock();
    check_continues(attachment, previous, log.ingested)?;
    log.written_through.take_if(|pending| pending.is_idle());
    if log.written_through.is_some() {
        return Err(Error::overloaded("another append to this log is being saved"));
    }
    if !log.size_limit.has_room() {
        return Err(Error::overloaded("the tenant neared its limit stored_bytes meanwhile"));
    }
    Ok(log)
}

/// Returns the layer that the records go to, which stays open until [`finish_insert`].
fn begin_insert(attachment: &Arc<Attachment>, previous: Mark) -> Result<Arc<Memtable>, Error> {
    let mut log = lock_for_append(attachment, previous)?;
    log.is_inserting = true;
    Ok(open_stretch(attachment, &mut log).layer.clone())
}

/// Shows readers the records that have been inserted, whose log is charged as `undurable`.
fn finish_insert(
    attachment: &Arc<Attachment>,
    reached: Mark,
    tally: Tally,
    undurable: Charge,
) -> Progress {
    let (mut log, log_bytes) = (attachment.writer.log.lock(), undurable.bytes());
    let stretch = log.open.as_mut().expect("a layer is not frozen during an insertion");
    stretch.tally += tally;
    stretch.undurable[0].absorb(undurable);
    stretch.undurable[1].add(log_bytes);
    stretch.add_bookkeeping(MARK_BYTES);
    let is_full = stretch.undurable[0].bytes() >= flush_bytes(attachment);
    (log.ingested, log.is_inserting) = (reached, false);
    log.marks.push_back(reached);
    log.size_limit.record_append(log_bytes);
    charge_log(attachment, log_bytes);
    attachment.reader.publish_ingested(reached);
    attachment.context.metrics.ingested_bytes.inc_by(log_bytes);
    attachment.reader.traffic.record_log(log_bytes as usize);
    attachment.context.memory_wanted.notify_one();
    if is_full || log.is_freeze_due {
        flush::freeze(attachment, &mut log);
    }
    attachment.progress()
}

/// Checks the mark that an append has `reached` against its writer's digest and its caller's rights.
pub fn check_end(reached: Mark, end_digest: Option<Digest>, highest: Lsn) -> Result<(), Error> {
    if end_digest.is_some_and(|expected| expected != reached.digest) {
        return Err(Error::unavailable(
            "the entries do not lead to the digest that came with them",
        ));
    }
    if reached.lsn > highest {
        let message = format!("this caller's append may reach {highest}, and not {}", reached.lsn);
        return Err(Error::invalid(message));
    }
    Ok(())
}

pub fn check_continues(
    attachment: &Attachment,
    previous: Mark,
    ingested: Mark,
) -> Result<(), Error> {
    attachment.check_live_for_read()?;
    if previous != ingested {
        return Err(Error::conflict(format!("the log ends at {ingested}, not at {previous}")));
    }
    Ok(())
}

fn open_stretch<'a>(attachment: &Attachment, log: &'a mut Log) -> &'a mut ActiveMemtable {
    let Log { open, ingested, .. } = log;
    open.get_or_insert_with(|| {
        let context = &attachment.context;
        let layer = Arc::new(Memtable::new(ingested.lsn, &context.layer_memory));
        attachment.reader.view.rcu(|view| view.with_open(layer.clone()));
        attachment.wake.flush_timer.notify_one();
        attachment.writer.lag.record_opened(ingested.lsn);
        ActiveMemtable {
            layer,
            opened_at: Instant::now(),
            tally: Tally::default(),
            undurable: [context.undurable.charge(0), attachment.writer.undurable.charge(0)],
            bookkeeping: attachment.charge_bookkeeping(MEMTABLE_BYTES),
        }
    })
}

/// Always below the tenant's own limit, or a tenant could wait for a flush that never starts.
fn flush_bytes(attachment: &Attachment) -> u64 {
    let config = &attachment.context.config;
    let by_rate = limits_of(attachment).log_bytes_per_second;
    let by_rate = by_rate.map_or(u64::MAX, |rate| rate.get().saturating_mul(RESEND_SECONDS));
    attachment
        .layer_bytes()
        .min(by_rate)
        .min(config.open_memory_target().min(config.open_log_target()) / 2)
}

/// Carries out `decision`, asks again for as long as that is to hold the append, and returns how long
/// it has waited.
async fn throttle(
    attachment: &Arc<Attachment>,
    mut decision: Decision,
    append_bytes: u64,
    wait: Duration,
) -> Result<Duration, Error> {
    let began = Instant::now();
    count_throttled(&attachment.context, decision);
    while let Decision::Hold(cause) = decision {
        hold(attachment, cause, append_bytes, began, wait).await?;
        decision = decide(&WritePressure::on(attachment), append_bytes);
    }
    if let Decision::Delay(delay, _) = decision
        && delay >= SHORTEST_DELAY
    {
        sleep_until(began + delay.min(wait)).await;
    }
    Ok(began.elapsed())
}

/// Holds an append until it is admitted, or until another copy of it has been, or for `wait`.
async fn wait_for_admission(
    attachment: &Arc<Attachment>,
    previous: Mark,
    whole: &CheckedPart,
    entries: &Bytes,
    need @ Need { log_bytes, .. }: Need,
    must_write_through: bool,
    wait: Duration,
) -> Result<Route, Error> {
    let (began, mut is_counted) = (Instant::now(), false);
    let entries = &(entries.clone(), attachment.context.store.unix_ms());
    let may_write_through = || must_write_through || is_very_large(&attachment.context, need);
    loop {
        check_continues(attachment, previous, attachment.progress().ingested)?;
        check_limits(attachment, previous, whole, may_write_through(), began + wait).await?;
        let admitted = match decide(&WritePressure::on(attachment), log_bytes) {
            Decision::Hold(cause) => Err(cause),
            _ if must_write_through => Err(ThrottleCause::UndurableLog),
            _ => try_admit(&attachment.context, need),
        };
        let cause = match admitted {
            Ok(admission) => return Ok(Route::Memtable(admission)),
            Err(cause) if !may_write_through() => cause,
            Err(_) => match write_through::offer(attachment, previous, *whole, entries)? {
                Offer::Held(cause) => cause,
                Offer::Complete(waiter) => return Ok(Route::Store(waiter)),
                Offer::Taken => unreachable!("the only part is the last"),
            },
        };
        if !std::mem::replace(&mut is_counted, true) {
            count_throttled(&attachment.context, Decision::Hold(cause));
        }
        hold(attachment, cause, need.log_bytes, began, wait).await?;
    }
}

/// Whether an append is held only for the memory that other tenants' log takes, and may be written
/// through instead. The arrival of a very large one can itself get that budget cut, at every attempt.
fn may_go_round(attachment: &Attachment, decision: Decision, append_bytes: u64) -> bool {
    decision == Decision::Hold(ThrottleCause::LogMemory)
        && append_bytes
            > (attachment.context.config.log_memory_bytes / 8).max(2 * BATCH_BYTES as u64)
        && attachment.writer.undurable.bytes() == 0
}

fn count_throttled(Context { metrics, .. }: &Context, decision: Decision) {
    decision.cause().inspect(|&cause| _ = metrics.throttled_appends[cause as usize].inc());
    metrics.held_appends.inc_by(matches!(decision, Decision::Hold(_)).into());
}

/// Pauses an append that has been held since `began`, or refuses it if that has lasted for `wait`.
/// A very large one is also refused once the process runs out of memory, since that frees its entries.
pub async fn hold(
    attachment: &Arc<Attachment>,
    cause: ThrottleCause,
    append_bytes: u64,
    began: Instant,
    wait: Duration,
) -> Result<(), Error> {
    attachment.check_live()?;
    flush_if_nothing_else_would(attachment, cause);
    let is_very_large = append_bytes > attachment.context.config.log_memory_bytes / 8;
    if began.elapsed() >= wait || is_very_large && PROCESS_MEMORY.cut_percent() > 0 {
        return Err(Error::overloaded(format!("the tenant is held back because {cause}")));
    }
    let pause = (began.elapsed() / 8).clamp(*HELD_POLL.start(), *HELD_POLL.end());
    sleep_until((Instant::now() + pause).min(began + wait)).await;
    Ok(())
}

/// A large holder that is held for the log in its own memtable would wait for the timer to flush
/// that. Small holders are left alone, since thousands of tiny flushes would free next to nothing.
fn flush_if_nothing_else_would(attachment: &Arc<Attachment>, cause: ThrottleCause) {
    let is_large = attachment.writer.undurable.bytes() >= attachment.context.undurable.bytes() / 8;
    if is_large
        && cause != ThrottleCause::Compaction
        && attachment.reader.view.load().unsaved.len() == 1
    {
        flush::flush_for_memory(attachment);
    }
}
