//! The bucket scan, which rebuilds records that were lost or set back (rule 12).
//!
//! No answer about one name depends on it, since a name that is asked for is read anyway. It makes
//! the lists of tenants complete, and finds the tombstones that were never purged, or whose
//! objects have been put back.

use std::time::Duration;

use futures::{StreamExt, stream};
use tidewell_types::{Error, TenantName};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::lifecycle::Lifecycle;
use crate::roster::{Roster, Run};
use crate::servers::RETRY_PAUSE;
use crate::tenant::Event;

/// The daily reads leave nine tenths of the lookups' budget to users.
const DAILY_READ_PAUSE: Duration = Duration::from_millis(100);
/// This leaves most of a server's connections to the store to attaches.
const TOMBSTONE_READS_AT_ONCE: usize = 32;

impl Lifecycle {
    /// Scans at the start of a term, and then daily. Owners check the heads of their own tenants.
    pub(crate) async fn keep_scanning(&self) -> Result<(), Error> {
        loop {
            let names = self.list_names().await?;
            let unknown = self.ledger.with(|placement| placement.discover(&names)).await?;
            if unknown > 0 {
                tracing::warn!(names = unknown, "the bucket has indexes that the records lack");
            }
            let next_scan = Instant::now() + self.timing.scan;
            // A term may well be shorter than the period, but its first minutes belong to attaches.
            let checks_begin = Instant::now() + self.timing.scan / 24;
            timeout_at(next_scan, self.read_recorded_tombstones()).await.unwrap_or(Ok(()))?;
            sleep_until(checks_begin).await;
            for name in &names {
                if self.ledger.with(|placement| placement.seems_vacant(name)).await? {
                    _ = self.check_tombstone(name).await;
                    sleep(DAILY_READ_PAUSE).await;
                }
            }
            sleep_until(next_scan).await;
        }
    }

    /// Reads a tombstone again, and has it purged again if it has garbage.
    async fn check_tombstone(&self, name: &TenantName) -> Result<(), Error> {
        if !self.confirm_vacant(name, Instant::now() + self.timing.operation).await? {
            return Ok(());
        }
        let run = self.ledger.with(|it| it.roster().errand_run(0, Instant::now())).await??;
        if self.while_in_touch(&run, self.servers.needs_purge(&run, name)).await? {
            self.ledger.with(|it| it.apply(name, Event::GarbageFound, Instant::now())).await?;
        }
        Ok(())
    }

    /// An old record may call a name deleted that has since been undeleted, used again or purged.
    async fn read_recorded_tombstones(&self) -> Result<(), Error> {
        loop {
            let unread = self.ledger.with(|placement| placement.unread_tombstones()).await?;
            if unread.is_empty() {
                return Ok(());
            }
            let read = |name| async move {
                _ = self.read_head(&name, Instant::now() + self.timing.operation).await;
            };
            stream::iter(unread).for_each_concurrent(TOMBSTONE_READS_AT_ONCE, read).await;
        }
    }

    /// Tries one server after another until it works.
    async fn list_names(&self) -> Result<Vec<TenantName>, Error> {
        let mut turn = 0;
        loop {
            let run = self.ledger.with(|it| it.roster().errand_run(turn, Instant::now())).await?;
            if let Ok(run) = run
                && let Ok(names) = self.while_in_touch(&run, self.servers.scan(&run)).await
            {
                return Ok(names);
            }
            turn += 1;
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Waits for a call that may take long, until its server falls out of touch or restarts. A
    /// machine that loses power closes no connection, and may be back before it seems ill.
    pub(crate) async fn while_in_touch<T>(
        &self,
        run: &Run,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let is_running = |roster: &Roster| {
            roster.may_take_calls(run.server, Instant::now())
                && roster.run(run.server).as_ref() == Some(run)
        };
        let lost = async {
            while self.ledger.without_waiting(|placement| is_running(placement.roster()))? {
                sleep(RETRY_PAUSE).await;
            }
            Err(Error::unavailable(format!("server {} is out of touch", run.server)))
        };
        tokio::select! {
            biased;
            answer = call => answer,
            lost = lost => lost,
        }
    }
}
