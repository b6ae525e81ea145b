//! A primary's three tasks: one cuts and appends, one notes what is durable, and one watches the tenant.
//!
//! The client library's writer resends entries through failovers and moves. It also keeps them
//! through a refusal that an operator can end, as of a full tenant or an expired token. Syncs then
//! wait, and the file system fails only once it has run out of patience.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidewell_client::{LogWriter, Tenant};
use tidewell_types::{ErrorCode, Lsn};
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::filesystem::{POLL_INTERVAL, Shared, State};

/// Changes that nobody syncs are cut after this long, which is how exact a time in the past is.
const CUT_DELAY: Duration = Duration::from_millis(100);
/// This much WAL is flushed unasked, so that a commit during a bulk load has less to wait for.
const FLUSH_BYTES: usize = 4 << 20;

pub struct Committer {
    shared: Arc<Shared>,
    tenant: Tenant,
    writer: LogWriter,
}

impl Committer {
    /// Runs until the file system has failed. The writer is then dropped, and sends nothing more.
    pub async fn run(shared: Arc<Shared>, tenant: Tenant, writer: LogWriter) {
        let committer = Committer { shared, tenant, writer };
        let Err(error) = tokio::select! {
            biased;
            _ = committer.shared.failure.wait() => return,
            failed = committer.cut() => failed,
            failed = committer.note_durable() => failed,
            failed = committer.watch() => failed,
        };
        committer.shared.fail(error);
    }

    async fn cut(&self) -> Result<Infallible, Error> {
        let (mut flushed_lsn, mut unflushed_bytes) = (Lsn(0), 0);
        loop {
            let is_urgent = move |state: &State| {
                let volume = &state.files.volume;
                state.wanted_lsn > flushed_lsn.max(volume.durable_lsn()) || volume.is_entry_full()
            };
            self.until(|state| state.files.has_changes() || is_urgent(state)).await;
            _ = timeout(CUT_DELAY, self.until(is_urgent)).await;
            let cut = {
                let files = &mut self.shared.state.lock().files;
                files.has_changes().then(|| files.cut())
            };
            self.shared.progressed.notify_waiters();
            if let Some(cut) = cut {
                let entry = [cut.entry()];
                unflushed_bytes += entry[0].encoded_bytes();
                while !self.writer.try_append_all(&entry).map_err(|why| self.verdict(why))? {
                    let progressed = self.shared.progressed.notified();
                    self.writer.begin_flush();
                    progressed.await;
                }
            }
            let progress = self.writer.progress();
            let is_crowded = self.shared.state.lock().files.volume.is_crowded();
            if unflushed_bytes >= FLUSH_BYTES || is_crowded {
                self.shared.want_durable(progress.appended.lsn);
            }
            if self.shared.state.lock().wanted_lsn > flushed_lsn.max(progress.durable.lsn) {
                (flushed_lsn, unflushed_bytes) = (progress.appended.lsn, 0);
                self.writer.begin_flush();
            }
            // The writer's tasks share this thread, and should send the entry before the next diff.
            tokio::task::yield_now().await;
        }
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        while !holds(&self.shared.state.lock()) {
            self.shared.work.notified().await;
        }
    }

    async fn note_durable(&self) -> Result<Infallible, Error> {
        loop {
            let durable_lsn = self.writer.progress().durable.lsn;
            self.shared.state.lock().files.volume.note_durable(durable_lsn);
            self.shared.progressed.notify_waiters();
            match self.writer.wait_durable(Lsn(durable_lsn.0.saturating_add(1))).await {
                Ok(_) => {}
                Err(error) if is_final(&error) => return Err(self.verdict(error)),
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// An idle primary sends nothing that could be refused, so it has to look for a successor. One
    /// that cannot look may have been replaced, and must not go on answering for ever.
    async fn watch(&self) -> Result<Infallible, Error> {
        let Shared { tenant: name, patience, .. } = &*self.shared;
        let tenant = self.tenant.with_deadline((*patience).min(8 * POLL_INTERVAL));
        let (mut well_at, mut durable_lsn, mut reported) = (Instant::now(), Lsn(0), None);
        loop {
            sleep(POLL_INTERVAL).await;
            let (marks, progress) = (tenant.marks().await, self.writer.progress());
            if marks.as_ref().is_ok_and(|marks| marks.ingested.lsn > progress.appended.lsn) {
                return Err(Error::Fenced(name.clone()));
            }
            let is_stuck = progress.durable.lsn == durable_lsn
                && self.shared.state.lock().wanted_lsn > durable_lsn;
            durable_lsn = progress.durable.lsn;
            if marks.is_ok() && !is_stuck {
                well_at = Instant::now();
            }
            let trouble = marks.err().or_else(|| self.writer.trouble());
            match trouble {
                Some(error) if is_final(&error) => return Err(self.verdict(error)),
                _ if well_at.elapsed() >= *patience => {
                    let silence = || tidewell_types::Error::unavailable("a flush is unanswered");
                    return Err(Error::GaveUp(
                        name.clone(),
                        *patience,
                        trouble.unwrap_or_else(silence),
                    ));
                }
                Some(error) if reported.replace(error.code) != Some(error.code) => {
                    tracing::warn!("waiting for {name}, for up to {patience:?}: {error}");
                }
                None if reported.take().is_some() => tracing::info!("{name} answers again"),
                _ => {}
            }
        }
    }

    fn verdict(&self, error: tidewell_types::Error) -> Error {
        match error.code {
            ErrorCode::Conflict => Error::Fenced(self.shared.tenant.clone()),
            _ => error.into(),
        }
    }
}

fn is_final(error: &tidewell_types::Error) -> bool {
    matches!(error.code, ErrorCode::Conflict | ErrorCode::NoSuchTenant)
}
