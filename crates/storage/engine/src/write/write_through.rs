//! Saves an append before it is ingested, with no memtable.
//!
//! An append cannot be split. One that finds no room among the undurable log, or whose memtable the
//! process has no room for, is therefore *written through*. Its records are sorted where they lie and
//! uploaded as a stratum, and one commit makes them durable and ingested together.
//!
//! - The upload outlasts a request that is refused meanwhile, so that a copy can take its place.
//! - The commit begins only while a request waits for it. So `overloaded` still means that nothing changed.
//! - Any other append ends an upload that nobody waits for. While somebody does, and during the
//!   commit, the tenant takes no other. A copy ends a stalled upload too, if a memtable now has room for it.
//! - An upload gives its loan back if others want that, and the store does not take even an empty layer
//!   of this tenant. Its copies ask for no new loan until the store has taken that layer. A second loan is
//!   also given back if the store takes nobody's writes.
//!
//! The cached bases and the tails [follow the log through memtables](crate::write::retire).
//! So all earlier memtables are retired first, and the caches are emptied before the commit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_index::{Edit, UploadError};
use tidewell_layer::Version;
use tidewell_types::{Error, LogRecord, Mark, PACKABLE_BYTES, PageNo, Record, pack};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::compact::uncut;
use crate::memtable::LONG_CHAIN;
use crate::shared::time_slice::RECORDS_PER_SLICE;
use crate::state::attachment::Attachment;
use crate::state::log::Log;
use crate::state::pending_append::{Pending, STALLED_AFTER, Waiter};
use crate::state::reader::Progress;
use crate::write::admission::Admission;
use crate::write::flush;
use crate::write::run_writer::{Destination, RunWriter, Written};
use crate::write::sorted_log::{BYTES_PER_SLICE, SortedLog};

const POLL: Duration = Duration::from_millis(10);
/// An upload is kept this long for a copy of its append, beside the time that this may take to arrive.
const KEPT_FOR: Duration = Duration::from_secs(30);
const SLOWEST_BYTES_PER_SECOND: u64 = 8 << 10;

impl Waiter {
    /// Answers the append that leads from `previous` to `reached` by `deadline`.
    pub async fn wait(
        self,
        attachment: &Attachment,
        [previous, reached]: [Mark; 2],
        deadline: Instant,
    ) -> Result<Progress, Error> {
        let committed = attachment.wait_for_commit(deadline, previous.lsn);
        self.restart.run_until_cancelled(committed).await.transpose()?;
        {
            let log = attachment.writer.log.lock();
            let is_uploading =
                |it: &Pending| Arc::ptr_eq(&it.waiter, &self.count) && !it.is_committing;
            if log.written_through.as_ref().is_some_and(is_uploading) {
                // The commit would begin under this lock.
                drop(self);
                return Err(Error::overloaded(
                    "the append must be saved first; send it again to go on",
                ));
            }
        }
        let Progress { durable, horizon, .. } = attachment.progress();
        if durable.lsn <= previous.lsn {
            return Err(Error::unavailable("the store has not confirmed the append's commit yet"));
        }
        Ok(Progress { ingested: reached, durable: reached, horizon: horizon.min(reached.lsn) })
    }
}

/// Begins to write `entries` through, which have been checked, continue `log` and lead to `reached`.
pub fn begin(
    attachment: &Arc<Attachment>,
    log: &mut Log,
    reached: Mark,
    entries: Bytes,
    admission: Admission,
) -> Waiter {
    let (marks, waiter, given_up) =
        ([log.ingested, reached], Arc::new(()), CancellationToken::new());
    let (_upload, restart) = (given_up.clone().drop_guard(), CancellationToken::new());
    let own = Waiter { count: waiter.clone(), restart: restart.clone() };
    log.written_through = Some(Pending {
        start: marks[0],
        end: reached,
        waiter,
        began: Instant::now(),
        is_ready: false,
        is_committing: false,
        restart: restart.clone(),
        _upload,
    });
    flush::freeze(attachment, log);
    attachment.wake.retire.notify_one();
    drop(attachment.spawn(|attachment| async move {
        let log_bytes = entries.len();
        let is_second_loan = admission.loan.as_ref().is_some_and(|loan| loan.is_second);
        let ready = async {
            let uploaded = tokio::select! {
                biased;
                uploaded = upload(&attachment, marks, entries, admission) => uploaded?,
                () = wait_until_in_the_way(&attachment, marks, is_second_loan) => {
                    start_over(&attachment, marks, &given_up, &restart).await;
                    return Ok(None);
                }
            };
            attachment.writer.log.lock().loans_given_back = 0;
            let is_wanted = wait_until_wanted(&attachment, &given_up, marks[0], log_bytes).await?;
            Ok::<_, Error>(is_wanted.then_some(uploaded))
        };
        match given_up.run_until_cancelled(ready).await.transpose()?.flatten() {
            Some((written, is_uncut)) => {
                if is_uncut {
                    uncut::cut_later(&attachment, &written.stratum);
                }
                commit(&attachment, written, reached, log_bytes).await?
            }
            None => attachment.wake.sweeper.notify_one(),
        }
        Ok(())
    }));
    own
}

/// Returns once another tenant wants the loan, and the store takes no upload of this one. A store that
/// is merely slow gets twice as long after each time, so slow uploads cannot end each other for ever.
/// In an outage, the other tenants' log wants the memory of a second loan.
async fn wait_until_in_the_way(attachment: &Attachment, marks: [Mark; 2], is_second_loan: bool) {
    let context = &attachment.context;
    let patience = STALLED_AFTER * (1 << attachment.writer.log.lock().loans_given_back.min(16));
    let is_wanted = || {
        context.overdraft.is_wanted_beside(&attachment.namespace.tenant)
            || is_second_loan && context.store.seems_down_for_writes()
    };
    loop {
        sleep(STALLED_AFTER).await;
        if is_wanted()
            && timeout(patience, probe_store(attachment, marks)).await.is_err()
            && is_wanted()
        {
            return;
        }
    }
}

/// Uploads an empty layer, which a sweep removes.
async fn probe_store(attachment: &Attachment, [start, end]: [Mark; 2]) {
    attachment.wake.sweeper.notify_one();
    let mut output = RunWriter::new(attachment, Destination::Store, 0);
    output.reach(PageNo(0)).await;
    output.finish(start.lsn, end.lsn).await;
}

/// Stands in for an upload that has given its loan back, until the store takes the tenant's layers again.
async fn start_over(
    attachment: &Attachment,
    marks: [Mark; 2],
    given_up: &CancellationToken,
    restart: &CancellationToken,
) {
    attachment.writer.log.lock().loans_given_back += 1;
    probe_store(attachment, marks).await;
    restart.cancel();
    while !given_up.is_cancelled() {
        attachment
            .writer
            .log
            .lock()
            .written_through
            .take_if(|it| it.restart.is_cancelled() && it.is_idle());
        sleep(POLL).await;
    }
}

/// Also tells whether the stratum has a long chain.
async fn upload(
    attachment: &Attachment,
    marks: [Mark; 2],
    entries: Bytes,
    mut admission: Admission,
) -> Result<(Written, bool), Error> {
    let sorted = SortedLog::of(&attachment.context, marks[0], &entries).await;
    admission.memory.release(entries.len() as u64 / 3);
    loop {
        let (written, is_uncut) = write(attachment, &sorted, marks).await;
        match written.uploaded.iter().find_map(|uploaded| uploaded.as_ref().err()) {
            None => return Ok((written, is_uncut)),
            // Its bytes are gone, so the stratum is written again. A sweep removes the other layers.
            Some(UploadError::PartsLost(_)) => {}
            Some(error) => return Err(attachment.abandon(error)),
        }
    }
}

/// Waits until the log up to `previous` is durable and retired, and a request waits. From then on the
/// append cannot be given up. False if it has been.
async fn wait_until_wanted(
    attachment: &Attachment,
    given_up: &CancellationToken,
    previous: Mark,
    log_bytes: usize,
) -> Result<bool, Error> {
    while let durable = attachment.progress().durable.lsn
        && durable < previous.lsn
    {
        attachment.wait_for_commit(Instant::now() + KEPT_FOR, durable).await?;
    }
    while !attachment.reader.view.load().recent.is_empty() {
        sleep(POLL).await;
    }
    let resending = Duration::from_secs(log_bytes as u64 / SLOWEST_BYTES_PER_SECOND);
    let kept_until = Instant::now() + KEPT_FOR + resending;
    loop {
        {
            let mut log = attachment.writer.log.lock();
            let own = log.written_through.as_mut().filter(|_| !given_up.is_cancelled());
            let Some(pending) = own else { return Ok(false) };
            pending.is_ready = true;
            if !pending.is_idle() {
                pending.is_committing = true;
                return Ok(true);
            }
            log.written_through.take_if(|_| Instant::now() >= kept_until);
        }
        sleep(POLL).await;
    }
}

async fn commit(
    attachment: &Attachment,
    Written { stratum, uploaded, .. }: Written,
    reached: Mark,
    log_bytes: usize,
) -> Result<(), Error> {
    // The new page cache takes no page until the append can be read.
    attachment.reader.view.rcu(|view| view.with_caches_restarted_at(reached.lsn));

    let metrics = &attachment.context.metrics;
    metrics.flushes.inc();
    metrics.flushed_bytes.inc_by(stratum.bytes());
    metrics.ingested_bytes.inc_by(log_bytes as u64);
    attachment.reader.traffic.record_log(log_bytes);
    let uploaded = uploaded.into_iter().flatten().collect();
    let edit = Edit { add: vec![stratum], uploaded, marks: vec![reached], ..Edit::default() };
    attachment.commit(edit).await
}

async fn write(
    attachment: &Attachment,
    sorted: &SortedLog<'_>,
    [start, end]: [Mark; 2],
) -> (Written, bool) {
    let (context, mut packed) = (&attachment.context, Vec::new());
    let mut output = RunWriter::new(attachment, Destination::Store, sorted.entries.len() as u64);
    output.reach(PageNo(0)).await;
    for runs in sorted.times() {
        output.add_times(&runs).await;
        context.give_way().await;
    }
    let (mut reached, mut turn_records, mut turn_bytes) = (PageNo(0), 0, 0);
    let (mut chain, mut is_uncut) = (0u8, false);
    for LogRecord { lsn, page, record } in sorted.records() {
        // The writer counts only what is left of a record once it is packed.
        (turn_records, turn_bytes) = (turn_records + 1, turn_bytes + record.len());
        if turn_records >= RECORDS_PER_SLICE || turn_bytes >= BYTES_PER_SLICE {
            (turn_records, turn_bytes) = (0, 0);
            context.give_way().await;
        }
        if std::mem::replace(&mut reached, page) != page {
            output.reach(page).await;
            chain = 0;
        }
        let is_base = context.redo.is_base(record);
        chain = if is_base { 0 } else { chain.saturating_add(1) };
        is_uncut |= chain >= LONG_CHAIN;
        let record = if is_base && PACKABLE_BYTES.contains(&record.len()) {
            packed.clear();
            pack(record, &mut packed);
            Record::PackedBase(&packed)
        } else {
            Record::Plain(record)
        };
        output.add(Version { page, lsn, record });
        output.drain().await;
    }
    (output.finish(start.lsn, end.lsn).await, is_uncut)
}
