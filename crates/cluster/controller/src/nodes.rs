//! Drain, fill and remove, as an operator sees them: change what is wanted, then wait for it.

use std::time::Duration;

use tidewell_protocol::http::ServerInfo;
use tidewell_types::{Error, ServerId};
use tokio::time::{Instant, sleep};

use crate::lifecycle::Lifecycle;
use crate::placement::Placement;

const POLL: Duration = Duration::from_millis(50);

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
        let drain = |placement: &mut Placement| {
            let roster = placement.roster();
            let is_removed = roster.record(id).is_some() && roster.duty(id).is_none();
            if is_removed { Ok(()) } else { placement.dismiss(id) }
        };
        self.ledger.with(drain).await??;
        self.until(id, |placement| placement.remove_if_drained(id, Instant::now())).await
    }

    async fn until(
        &self,
        id: ServerId,
        is_done: impl Fn(&mut Placement) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let deadline = Instant::now() + self.timing.operation;
        while !self.ledger.with(&is_done).await?? {
            if Instant::now() >= deadline {
                let ServerInfo { tenants, .. } = self.describe(id).await?;
                let state = format!("server {id} has {tenants} tenants so far, and moves go on");
                return Err(Error::unavailable(state));
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    async fn describe(&self, id: ServerId) -> Result<ServerInfo, Error> {
        let all = self.ledger.with(|placement| placement.roster().describe(Instant::now())).await?;
        let removed = || Error::conflict(format!("another request has removed server {id}"));
        all.into_iter().find(|info| info.server == id).ok_or_else(removed)
    }
}
