//! Drain, fill and remove, as an operator sees them: change what is wanted, then wait for it.

use tidewell_protocol::http::ServerInfo;
use tidewell_types::{Error, ServerId};
use tokio::time::{Instant, sleep};

use crate::lifecycle::Lifecycle;
use crate::placement::Placement;
use crate::servers::RETRY_PAUSE;

impl Lifecycle {
    /// Answers once the server can be stopped without any client noticing.
    pub(crate) async fn drain(&self, id: ServerId) -> Result<ServerInfo, Error> {
        self.ledger.with(|placement| placement.drain(id)).await??;
        self.until(id, |placement| placement.is_drained(id, Instant::now())).await?;
        self.describe(id).await
    }

    /// Answers once the server has its share.
    pub(crate) async fn fill(&self, id: ServerId) -> Result<ServerInfo, Error> {
        self.ledger.with(|placement| placement.fill(id, Instant::now())).await??;
        self.until(id, |placement| placement.is_filled(id)).await?;
        self.describe(id).await
    }

    /// Drains the server and forgets it. Repeating it is harmless.
    pub(crate) async fn remove(&self, id: ServerId) -> Result<(), Error> {
        // A removal is void for any other run, so it is made again if the server restarts meanwhile.
        let mut dismissed = None;
        let step = |placement: &mut Placement| {
            let run = placement.roster().run(id);
            if run.is_some() && placement.roster().duty(id).is_none() {
                return Ok(true);
            }
            if run.is_none() || run != dismissed {
                placement.dismiss(id)?;
                dismissed = run;
            }
            placement.remove_if_drained(id, Instant::now())
        };
        self.until(id, step).await
    }

    async fn until(
        &self,
        id: ServerId,
        mut is_done: impl FnMut(&mut Placement) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let deadline = Instant::now() + self.timing.operation;
        while !self.ledger.with(&mut is_done).await?? {
            if Instant::now() >= deadline {
                let ServerInfo { tenants, .. } = self.describe(id).await?;
                let has_registered =
                    self.ledger.with(|it| it.roster().session(id)).await?.is_some();
                return Err(Error::unavailable(match has_registered {
                    true => format!("server {id} has {tenants} tenants so far, and moves go on"),
                    false => format!("server {id} has not told this controller what it holds"),
                }));
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    async fn describe(&self, id: ServerId) -> Result<ServerInfo, Error> {
        let all = self.ledger.with(|placement| placement.servers(Instant::now())).await?;
        let removed = || Error::conflict(format!("another request has removed server {id}"));
        all.into_iter().find(|info| info.server == id).ok_or_else(removed)
    }
}
