//! How a trial reaches its server, with or without TLS and tokens. No request is ever retried.

use std::time::Duration;

use anyhow::{Result, bail};
use reqwest::RequestBuilder;
use tidewell_auth::Credentials;
use tidewell_client::Connection;
use tidewell_net::{Http, HttpOptions, Network};
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::{Operation, Request, Response, Target};
use tidewell_types::{Lsn, Mark, PageNo};
use tokio::time::Instant;

const WAIT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Access {
    pub network: Network,
    pub credentials: Credentials,
}

impl Access {
    pub async fn line(&self, route: &Route) -> Result<Line> {
        let Route { tenant, incarnation, generation, address, .. } = route.clone();
        let connection = Connection::open_on(&self.network, &address);
        if let Some(token) = self.credentials.token(None) {
            connection.call(&Request::Token(token), Instant::now() + WAIT).await?;
        }
        Ok(Line { target: Target { tenant, incarnation, generation }, connection })
    }

    /// An HTTP client with connections of its own.
    pub fn http(&self) -> Result<Http> {
        Ok(self.network.http(&HttpOptions::default())?)
    }

    /// Sends a request, and waits for all of its answer.
    pub async fn send(&self, http: &Http, request: RequestBuilder) -> Result<()> {
        let response = http.send(self.credentials.authorize(request, None)).await?;
        response.error_for_status()?.bytes().await?;
        Ok(())
    }
}

/// One connection of the binary protocol to one tenant.
pub struct Line {
    target: Target,
    connection: Connection,
}

impl Line {
    pub async fn read(&self, lsn: Lsn, pages: Vec<PageNo>) -> Result<()> {
        self.call(Operation::Read { lsn, pages }).await.map(drop)
    }

    pub async fn append(&self, previous: Mark, entries: Vec<u8>) -> Result<Mark> {
        self.ingested_after(Operation::append(previous, entries)?).await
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
