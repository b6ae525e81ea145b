//! The one path by which an attachment changes its index.
//!
//! - The durable position and the horizon come only from an index whose commit is confirmed.
//! - A commit begins, and is reported, only under a valid lease (rule 6 of `docs/index-protocol.md`).
//!   An owner that never paused would otherwise win every race against its successor's attach.
//! - A leader that answers has the commit's receipt before the commit is reported (rule 13).
//! - No commit follows one that names a successor (rule 20).

use std::sync::Arc;
use std::time::Duration;

use tidewell_cache::Provisional;
use tidewell_index::{CommitError, Committer, Edit, Index};
use tidewell_protocol::control::{EncodedRoot, Outcome};
use tidewell_types::{Error, Lsn, Retention, SuccessorId};
use tokio::time::{Instant, sleep, timeout};

use crate::state::attachment::Attachment;
use crate::state::layer_report;

impl Attachment {
    pub async fn commit(&self, mut edit: Edit) -> Result<(), Error> {
        if edit.add.is_empty() && !edit.remove.is_empty() {
            edit.horizon_entry = Box::pin(crate::times::horizon_entry(self, &edit.remove)).await;
        }
        self.commit_with(&mut *self.writer.committer.lock().await, edit, || ()).await
    }

    /// Lets the next commit take `edit` along, which saves a request and holds up no flush. If none
    /// comes within `patience`, it makes its own. The edit may only replace strata, and only one
    /// caller may wait here at a time.
    pub async fn commit_with_the_next(&self, edit: Edit, patience: Duration) -> Result<(), Error> {
        let deferred = &self.writer.deferred_edit;
        let mut commits = self.commits();
        *deferred.lock() = Some(Box::new(edit));
        let taken = async {
            while deferred.lock().is_some() {
                drop(commits.changed().await);
            }
        };
        _ = timeout(patience, taken).await;
        // The commit that took the edit holds this lock until it is over.
        let mut committer = self.writer.committer.lock().await;
        if deferred.lock().is_none() {
            return self.check_live();
        }
        self.commit_with(&mut committer, Edit::default(), || ()).await
    }

    /// Commits `edit`, then shows it to readers, then reports it, then deletes what it dropped.
    /// It calls `saved` just before that report.
    pub async fn commit_with(
        &self,
        committer: &mut Committer,
        mut edit: Edit,
        saved: impl FnOnce(),
    ) -> Result<(), Error> {
        if committer.index().header().successor.is_some() {
            self.ended.cancelled().await;
        }
        if !edit.marks.is_empty() {
            edit.used.commits = 1;
            if let Some(limit) = committer.index().settings().limits.commits_per_second {
                Box::pin(self.ended.run_until_cancelled(sleep(self.commit_rate.delay()))).await;
                self.commit_rate.charge(1, limit);
            }
        }
        self.check_live()?;
        self.confirm_lease().await?;
        if let Some(deferred) = self.writer.deferred_edit.lock().take() {
            edit.uploaded.extend(deferred.uploaded);
            edit.remove.extend(deferred.remove);
            edit.add.splice(..0, deferred.add);
        }
        edit.horizon = edit.horizon.max(Some(self.retained_from(committer, &edit)));
        edit.used = edit.used.plus(self.requests_since(committer.index().header().usage));
        edit.promised_log_bytes = {
            let log = &mut *self.writer.log.lock();
            log.size_limit.promise(committer.index(), &edit, log.is_inserting)
        };
        edit.successor = self.take_successor(committer, &edit);
        let removed = layer_report::outline(edit.remove.iter()).collect();
        let may_leave_orphans = !edit.add.is_empty() || !edit.remove.is_empty();
        let committed = match committer.commit(edit).await {
            Ok(committed) => committed,
            Err(CommitError::Fenced { stored, .. }) => return Err(self.fenced(stored)),
            Err(error) => return Err(self.abandon(&error)),
        };
        let index = committed.index().clone();
        if index.header().successor.is_some() {
            let (receipt, root) = (index.header().receipt(), committer.encode_root());
            let root = root.as_deref().map(EncodedRoot::new);
            self.context.receipts.record(index.header(), &[]);
            _ = self.writer.handed_over.set(Box::new(Outcome::HandedOver { receipt, root }));
        }
        self.confirm_lease().await?;
        self.context.receipts.record(index.header(), &[]);
        Box::pin(self.context.receipts.wait_until_reported(index.header())).await;
        self.confirm_lease().await?;
        saved();
        if is_backlog(self) {
            *self.backlog_end.lock() = index.durable().lsn;
        }
        self.writer.lag.record_durable(index.durable().lsn);
        self.publish(&index);
        let (context, namespace) = (self.context.clone(), self.namespace.clone());
        let ended = self.ended.clone();
        let drop_copies = move |layer: &_| match ended.is_cancelled() {
            _ if context.is_lent_here(layer, &namespace.tenant) => {}
            true => drop(context.cache.evict(layer)),
            false => drop(context.cache.recycle(layer)),
        };
        let dropped = committed.into_dropped();
        let shown = self.leaving.show(removed, &dropped);
        let deletion = self.context.deleter.enqueue(dropped, drop_copies);
        if let Some(shown) = shown {
            self.context.background.spawn(async move { (deletion.done().await, shown) });
        }
        self.wake.retire.notify_one();
        self.wake.compactor.notify_one();
        self.wake.inline_run.notify_one();
        self.wake.retention.notify_one();
        if may_leave_orphans {
            self.wake.sweeper.notify_one();
        }
        Ok(())
    }

    /// The successor that `edit` is to name, if one is waiting and the edit leaves no log unsaved.
    fn take_successor(&self, committer: &Committer, edit: &Edit) -> Option<SuccessorId> {
        let saved = edit.marks.last().copied().unwrap_or(committer.index().durable());
        let is_all = |_: &mut SuccessorId| saved.lsn >= self.writer.log.lock().ingested.lsn;
        self.writer.successor.lock().take_if(is_all).inspect(|_| self.writer.lease.begin_last())
    }

    /// Brings the log and the reader up to a committed `index`, with no append in between.
    fn publish(&self, index: &Arc<Index>) {
        let (mut log, durable) = (self.writer.log.lock(), index.durable());
        log.size_limit.follow(index);
        if log.written_through.take_if(|pending| pending.committing() == Some(durable)).is_some() {
            log.ingested = durable;
            self.reader.watermark.tick(Instant::now(), durable.lsn);
        }
        self.reader.publish_commit(index);
        log.trim(durable.lsn);
    }

    /// Leaves new layers in the cache. They must be in the view, and no longer pinned for an upload.
    /// If the attachment has ended, its copies may have been dropped already, and so these go too.
    pub fn keep_copies(&self, copies: Vec<Provisional>) {
        if self.check_live().is_ok() {
            copies.into_iter().for_each(Provisional::keep);
        }
    }

    /// Where retention lets the horizon go. Every commit takes it there, since that is free.
    fn retained_from(&self, committer: &Committer, edit: &Edit) -> Lsn {
        let index = committer.index();
        match edit.settings.unwrap_or(index.settings()).retention {
            retention @ Retention::Positions { min_seconds: 0, .. } => {
                retention.highest_horizon(edit.marks.last().unwrap_or(&index.durable()).lsn)
            }
            _ if edit.settings.is_some() => index.horizon(),
            _ => index.retention_horizon_now(&self.context.store),
        }
    }
}

/// Whether compaction has had no chance to keep up with the log that is becoming durable now. Either
/// it is not running, or an outage has kept that log back.
fn is_backlog(attachment: &Attachment) -> bool {
    let context = &attachment.context;
    *context.compaction_paused.borrow()
        || context.started.elapsed() < context.config.compaction_delay
        || attachment.writer.lag.time() > context.config.max_undurable_age
}
