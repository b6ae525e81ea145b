//! One connection of the binary protocol to one tenant, which never retries.

use std::time::Duration;

use anyhow::{Result, bail};
use tidewell_client::Connection;
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::{Operation, Request, Response, Target};
use tidewell_types::{Lsn, Mark, PageNo};
use tokio::time::Instant;

const WAIT: Duration = Duration::from_secs(60);

pub struct Line {
    target: Target,
    connection: Connection,
}

impl Line {
    pub fn open(route: &Route) -> Line {
        let Route { tenant, incarnation, generation, address, .. } = route.clone();
        let connection = Connection::open(&address);
        Line { target: Target { tenant, incarnation, generation }, connection }
    }

    pub async fn read(&self, lsn: Lsn, pages: Vec<PageNo>) -> Result<()> {
        self.call(Operation::Read { lsn, pages }).await.map(drop)
    }

    pub async fn append(&self, previous: Mark, entries: Vec<u8>) -> Result<Mark> {
        self.ingested_after(Operation::Append {
            previous,
            end_digest: None,
            entries: entries.into(),
        })
        .await
    }

    /// Also returns the end of the log.
    pub async fn flush(&self, through: Mark) -> Result<Mark> {
        self.ingested_after(Operation::Flush { through }).await
    }

    async fn ingested_after(&self, operation: Operation) -> Result<Mark> {
        match self.call(operation).await? {
            Response::Marks(marks) => Ok(marks.ingested),
            other => bail!("{other:?} is no answer for a writer"),
        }
    }

    async fn call(&self, operation: Operation) -> Result<Response> {
        let (target, wait_ms) = (self.target.clone(), WAIT.as_millis() as u32);
        let request = Request::Tenant { target, wait_ms, operation };
        match self.connection.call(&request, Instant::now() + WAIT).await? {
            Response::Refused { error, .. } => Err(error.into()),
            response => Ok(response),
        }
    }
}
