//! A primary's writing: one task cuts, appends and [drops](drops), and one [watches](watch) the tenant.
//!
//! The client library's writer resends entries through failovers and moves. It also keeps them
//! through a refusal that an operator can end, as of a full tenant or an expired token. Syncs then
//! wait, and the file system fails only once it has run out of patience.

mod drops;
mod watch;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_client::{LogWriter, Progress, Tenant, WriterOptions};
use tidewell_protocol::wire::Marks;
use tidewell_types::{ErrorCode, Lsn, Mark, PAGE_BYTES};
use tokio::time::{Instant, sleep_until, timeout};

use self::drops::Pace;
use crate::Error;
use crate::filesystem::{Shared, State};
use crate::lease::Expiry;
use crate::takeover::Fence;
use crate::volume::{Cut, MAX_PINNED_PAGES};

/// Changes that nobody syncs are cut after this long, which is how exact a time in the past is.
const CUT_DELAY: Duration = Duration::from_millis(100);
/// This much WAL is flushed unasked, so that a commit during a bulk load has less to wait for.
const FLUSH_BYTES: usize = 4 << 20;

pub struct Committer {
    shared: Arc<Shared>,
    tenant: Tenant,
    /// It is replaced when a drop is abandoned.
    writer: Mutex<Arc<LogWriter>>,
    /// The end of each entry that this primary has appended, from a recent durable one on.
    own_marks: Mutex<VecDeque<Mark>>,
    /// Whether a successor has asked for its turn at the end of the WAL.
    is_yielding: AtomicBool,
    /// Whether the writer may be in conflict with an abandoned drop, and not with a successor.
    is_abandoning_drop: AtomicBool,
}

impl Committer {
    /// Runs until the file system has failed. The writer is then dropped, and sends nothing more.
    pub async fn run(
        shared: Arc<Shared>,
        tenant: Tenant,
        fence: Fence,
        lease: tokio::sync::watch::Sender<Expiry>,
    ) {
        let committer = Committer {
            writer: Mutex::new(open_writer(&shared, &tenant, fence.marks)),
            shared,
            tenant,
            own_marks: Mutex::new([fence.marks.durable].into()),
            is_yielding: AtomicBool::new(false),
            is_abandoning_drop: AtomicBool::new(false),
        };
        let Err(error) = tokio::select! {
            biased;
            _ = committer.shared.failure.wait() => return,
            failed = committer.cut() => failed,
            failed = committer.watch(fence.primary.name, lease) => failed,
        };
        committer.shared.fail(error);
    }

    fn writer(&self) -> Arc<LogWriter> {
        self.writer.lock().clone()
    }

    async fn cut(&self) -> Result<Infallible, Error> {
        let (mut flushed_lsn, mut unflushed_bytes, mut pace) = (Lsn(0), 0, Pace::new());
        loop {
            let is_urgent = move |state: &State| {
                let volume = &state.files.volume;
                state.wanted_lsn > flushed_lsn.max(volume.durable_lsn()) || volume.is_entry_full()
            };
            let drop_at = pace.due_at(&self.shared.state.lock().files.tree);
            tokio::select! {
                biased;
                () = self.until(|state| state.files.has_changes() || is_urgent(state)) => {}
                () = sleep_until(drop_at.unwrap_or_else(Instant::now)), if drop_at.is_some() => {}
            }
            _ = timeout(CUT_DELAY, self.until(is_urgent)).await;
            self.until(|_| !self.is_yielding.load(SeqCst)).await;
            let (cut, drop) = {
                let files = &mut self.shared.state.lock().files;
                let cut = files.has_changes().then(|| files.cut());
                let is_due = pace.due_at(&files.tree).is_some_and(|at| at <= Instant::now());
                (cut, is_due.then(|| files.cut_drop(pace.max_blocks)))
            };
            self.shared.progressed.notify_waiters();
            if let Some(cut) = cut {
                unflushed_bytes += self.append(&cut).await?;
            }
            if let Some((drop, garbage)) = drop {
                self.drop_garbage(drop, garbage, &mut pace).await?;
            }
            let progress = self.writer().progress();
            let is_crowded = self.shared.state.lock().files.volume.is_crowded();
            if unflushed_bytes >= FLUSH_BYTES || is_crowded {
                self.shared.want_durable(progress.appended.lsn);
            }
            if self.shared.state.lock().wanted_lsn > flushed_lsn.max(progress.durable.lsn) {
                (flushed_lsn, unflushed_bytes) = (progress.appended.lsn, 0);
                self.writer().begin_flush();
            }
            // The writer's tasks share this thread, and should send the entry before the next diff.
            tokio::task::yield_now().await;
        }
    }

    /// Waits for room in the writer, and returns the entry's size.
    async fn append(&self, cut: &Cut) -> Result<usize, Error> {
        let (writer, entry) = (self.writer(), [cut.entry()]);
        while !writer.try_append_all(&entry).map_err(|why| self.verdict(why))? {
            let progressed = self.shared.progressed.notified();
            writer.begin_flush();
            progressed.await;
        }
        self.own_marks.lock().push_back(writer.progress().appended);
        Ok(entry[0].encoded_bytes())
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        while !holds(&self.shared.state.lock()) {
            self.shared.work.notified().await;
        }
    }

    fn verdict(&self, error: tidewell_types::Error) -> Error {
        match error.code {
            code if code.is_overtaken() => Error::Fenced(self.shared.tenant.clone()),
            _ => error.into(),
        }
    }
}

/// A writer that continues this primary's own WAL, and tells the volume what is durable.
fn open_writer(shared: &Arc<Shared>, tenant: &Tenant, marks: Marks) -> Arc<LogWriter> {
    shared.note_durable(marks.durable.lsn);
    let shared = shared.clone();
    let on_progress = Arc::new(move |progress: Progress| shared.note_durable(progress.durable.lsn));
    let options = WriterOptions {
        capacity_bytes: MAX_PINNED_PAGES * PAGE_BYTES,
        budget: None,
        on_progress: Some(on_progress),
    };
    Arc::new(tenant.open_writer_at(marks, options))
}

fn is_final(error: &tidewell_types::Error) -> bool {
    error.code.is_overtaken() || error.code == ErrorCode::NoSuchTenant
}
