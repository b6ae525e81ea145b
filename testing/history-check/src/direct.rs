//! Single requests to one server, with none of the client library's retries, routing or caution.

use std::time::Duration;

use tidewell_client::{Connection, Token};
use tidewell_net::Network;
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::{Marks, Operation, Pages, Request, Response, Target};
use tidewell_types::{Error, ErrorCode, LogEntry, Lsn, Mark, PageNo};
use tokio::time::Instant;

/// A line to the server that a route named, whether or not it still owns the tenant.
///
/// No answer at all is reported as `unavailable`, and one that the protocol forbids as `invalid`.
#[derive(Clone, Debug)]
pub struct Direct {
    /// What each request names.
    pub route: Route,
    /// How long the server may hold a request.
    pub wait: Duration,
    /// How much longer than that its answer may take.
    pub patience: Duration,
    connection: Connection,
    token: Option<Token>,
}

impl Direct {
    /// Connects when first used. A request may be held for a minute.
    pub fn new(route: Route) -> Self {
        Direct::on(&Network::default(), route, None)
    }

    /// The same over another network, and with a token to present when a request is refused.
    pub(crate) fn on(network: &Network, route: Route, token: Option<Token>) -> Self {
        let connection = Connection::open_on(network, &route.address);
        let minute = Duration::from_secs(60);
        Direct { route, wait: minute, patience: minute, connection, token }
    }

    /// The same line with another wait.
    #[must_use]
    pub fn waiting(&self, wait: Duration) -> Self {
        Direct { wait, ..self.clone() }
    }

    /// Asks for packed pages from now on, for this line and its clones.
    pub fn accept_packed_pages(&self) {
        self.connection.accept_packed_pages();
    }

    /// Reads pages.
    pub async fn read(&self, lsn: Lsn, pages: &[PageNo]) -> Result<Pages, Error> {
        match self.ask(Operation::Read { lsn, pages: pages.to_vec() }).await? {
            Response::Pages(answer) if answer.iter().len() == pages.len() => Ok(answer),
            _ => Err(Error::invalid("the answer to a read is not the pages that it asked for")),
        }
    }

    /// Appends entries.
    pub async fn append(&self, previous: Mark, entries: &[impl LogEntry]) -> Result<Marks, Error> {
        let mut encoded = Vec::new();
        entries.iter().try_for_each(|entry| entry.encode(&mut encoded))?;
        self.ask_for_marks(Operation::append(previous, encoded)?).await
    }

    /// Saves a history.
    pub async fn flush(&self, through: Mark) -> Result<Marks, Error> {
        self.ask_for_marks(Operation::Flush { through }).await
    }

    /// Reads the marks without waiting, so a tenant that is being attached may refuse.
    pub async fn marks(&self) -> Result<Marks, Error> {
        let watch = Operation::Watch { durable_above: Lsn(u64::MAX) };
        self.waiting(Duration::ZERO).ask_for_marks(watch).await
    }

    /// Asks anything that is answered with marks.
    pub async fn ask_for_marks(&self, operation: Operation) -> Result<Marks, Error> {
        match self.ask(operation).await? {
            Response::Marks(marks) => Ok(marks),
            _ => Err(Error::invalid("marks were asked for, and something else came")),
        }
    }

    async fn ask(&self, operation: Operation) -> Result<Response, Error> {
        let Route { tenant, incarnation, generation, .. } = self.route.clone();
        let target = Target { tenant, incarnation, generation };
        let request = Request::Tenant { target, wait_ms: self.wait.as_millis() as u32, operation };
        let deadline = Instant::now() + self.wait + self.patience;
        let mut outcome = self.connection.call(&request, deadline).await;
        if let (Ok(Response::Refused { error, .. }), Some(token)) = (&outcome, &self.token)
            && error.code == ErrorCode::Unauthorized
        {
            outcome = self.connection.call_with(token.clone(), &request, deadline).await;
        }
        match outcome {
            Ok(Response::Refused { error, .. }) => Err(error),
            Ok(Response::Pages(Pages { generation: given, .. }))
            | Ok(Response::Marks(Marks { generation: given, .. }))
                if given < generation =>
            {
                Err(Error::invalid(format!("generation {given} answered for {generation}")))
            }
            Ok(response) => Ok(response),
            Err(why) => Err(Error::unavailable(format!("no answer: {why}"))),
        }
    }
}
