//! Frees the pages of deleted and truncated files, which must never keep a commit from succeeding.
//!
//! A drop is an entry of its own and of bounded size, and no later entry is appended until its fate is
//! known. If it is refused or slow, an entry without changes is sent for the same LSN. The tenant takes
//! one of the two, and either will do, since the pages are garbage. They are forgotten only after a
//! drop has become durable.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewell_protocol::wire::Marks;
use tidewell_types::{Error as Refusal, ErrorCode, Lsn};
use tokio::time::{Instant, sleep, timeout};

use super::{Committer, is_final, open_writer};
use crate::Error;
use crate::filesystem::POLL_INTERVAL;
use crate::tree::{DROP_BATCH_BLOCKS, Garbage, Tree};
use crate::volume::Cut;

/// The longest that commits wait behind a drop, unless a third of the patience is less. One of full
/// size takes about 0.1 s.
const DROP_TIMEOUT: Duration = Duration::from_secs(5);
/// After a drop, commits have the WAL to themselves for this many times as long as it took.
const REST_FACTOR: u32 = 4;
/// From 1 MiB on, garbage is dropped once a minute, or a tenant with a small limit could free nothing.
const MIN_GARBAGE_BLOCKS: u64 = 128;
const SMALL_DROP_INTERVAL: Duration = Duration::from_secs(60);

/// When the next drop may be made, and how large it may be.
pub struct Pace {
    next_at: Instant,
    next_small_at: Instant,
    pub max_blocks: u64,
}

impl Pace {
    pub fn new() -> Pace {
        let now = Instant::now();
        Pace { next_at: now, next_small_at: now, max_blocks: DROP_BATCH_BLOCKS }
    }

    /// When to drop some of the tree's garbage, if there is enough.
    pub fn due_at(&self, tree: &Tree) -> Option<Instant> {
        if tree.is_drop_due() {
            return Some(self.next_at);
        }
        (tree.garbage_blocks() >= MIN_GARBAGE_BLOCKS).then_some(self.next_small_at)
    }
}

impl Committer {
    /// A failure halves the next drop, which singles out a file that cannot be dropped.
    pub(super) async fn drop_garbage(
        &self,
        drop: Cut,
        garbage: Garbage,
        pace: &mut Pace,
    ) -> Result<(), Error> {
        self.save().await.map_err(|why| self.verdict(why))?;
        let began = Instant::now();
        let refusal = self.drop_or_abandon(&drop).await?;
        pace.next_at = Instant::now() + began.elapsed().min(DROP_TIMEOUT) * REST_FACTOR;
        pace.next_small_at = Instant::now() + SMALL_DROP_INTERVAL;
        let Some(refusal) = refusal else {
            pace.max_blocks = (2 * pace.max_blocks).min(DROP_BATCH_BLOCKS);
            self.shared.state.lock().files.tree.note_dropped(&garbage);
            return Ok(());
        };
        tracing::warn!("some deleted pages of {} stay stored: {refusal}", self.shared.tenant);
        match garbage.only_file() {
            Some(ino) if refusal.code == ErrorCode::Corrupt => {
                self.shared.state.lock().files.tree.keep_garbage(ino);
            }
            _ => pace.max_blocks = garbage.blocks().div_ceil(2),
        }
        Ok(())
    }

    /// Returns once the drop's LSN is durable, with the reason if that entry is not the drop.
    async fn drop_or_abandon(&self, drop: &Cut) -> Result<Option<Refusal>, Error> {
        let before = self.writer().progress();
        self.append(drop).await?;
        let dropped = self.writer().progress().appended;
        let longest = DROP_TIMEOUT.min(self.shared.patience / 3);
        let outcome = timeout(longest, self.writer().flush()).await;
        let refusal = match outcome {
            Ok(Ok(_)) => return Ok(None),
            Ok(Err(error)) if is_final(&error) => return Err(self.verdict(error)),
            Ok(Err(error)) => error,
            Err(_) => Refusal::unavailable(format!("their drop has taken over {longest:?}")),
        };
        // The tenant may have taken the drop a moment ago.
        if self.writer().progress().durable == dropped {
            return Ok(None);
        }
        self.is_abandoning_drop.store(true, SeqCst);
        let (generation, end) = (before.generation, before.durable);
        self.continue_at(Marks { generation, ingested: end, durable: end, horizon: Lsn(0) });
        self.append(&drop.without_changes()).await?;
        let refusal = match self.save().await {
            Ok(()) => Some(refusal),
            Err(error) if error.code.is_overtaken() => {
                let marks = self.marks().await;
                if marks.ingested != dropped {
                    return Err(self.verdict(error));
                }
                self.continue_at(marks);
                self.save().await.map_err(|why| self.verdict(why))?;
                None
            }
            Err(error) => return Err(error.into()),
        };
        self.is_abandoning_drop.store(false, SeqCst);
        Ok(refusal)
    }

    fn continue_at(&self, marks: Marks) {
        *self.writer.lock() = open_writer(&self.shared, &self.tenant, marks);
    }

    /// Makes all that has been appended durable. The watch ends this wait if it is hopeless.
    async fn save(&self) -> Result<(), Refusal> {
        loop {
            match self.writer().flush().await {
                Err(error) if !is_final(&error) => sleep(POLL_INTERVAL).await,
                outcome => return outcome.map(drop),
            }
        }
    }

    /// The watch ends this wait too.
    async fn marks(&self) -> Marks {
        loop {
            match self.tenant.marks().await {
                Ok(marks) => return marks,
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }
}
