//! One pipelined connection to one server.
//!
//! A caller writes its frame into a shared outbox and waits in a table. One task owns the socket:
//! it sends all that has gathered in one write, hands out responses, and keeps the only timer. So
//! a request costs no task, no channel and no timer of its own.
//!
//! A connection that fails stays failed, and fails every call that was waiting on it. A frame that was
//! garbled in either direction fails it.

mod driver;
mod link;
mod liveness;
mod send_window;

use std::sync::Arc;

use tidewell_net::Network;
use tidewell_protocol::token::Token;
use tidewell_protocol::wire::{Request, Response};
use tidewell_types::ClusterId;
use tokio::time::{Instant, timeout_at};

use driver::Driver;
pub use link::ConnectionError;
pub(crate) use link::{Health, ReadOptions};
use link::{Link, Ticket};
pub(crate) use liveness::transfer_time;

/// A connection that carries any [`Request`], with no routing, no retries and no flow control.
///
/// Clones share the socket, which closes when the last is dropped.
///
/// ```no_run
/// use std::time::Duration;
/// use tidewell_client::Connection;
/// use tidewell_protocol::wire::{Request, Response};
///
/// # async fn example() -> Result<(), tidewell_client::ConnectionError> {
/// let connection = Connection::open("127.0.0.1:7401");
/// let deadline = tokio::time::Instant::now() + Duration::from_secs(1);
/// assert_eq!(connection.call(&Request::Ping, deadline).await?, Response::Pong);
/// # Ok(()) }
/// ```
#[derive(Clone, Debug)]
pub struct Connection(Arc<CloseOnDrop>);

#[derive(Debug)]
struct CloseOnDrop(Arc<Link>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close("its user let go of it", false);
    }
}

impl Connection {
    /// Starts connecting to `host:port`. Calls may be made at once, and tell of any failure.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    pub fn open(address: &str) -> Self {
        Connection::open_on(&Network::default(), address)
    }

    /// As [`Connection::open`], over any network.
    pub fn open_on(network: &Network, address: &str) -> Self {
        Connection::start(network, address, None, false)
    }

    /// One that `is_patient` takes its server for silent only once its appends have had time to arrive.
    /// If a `cluster` is given, the server of any other refuses the connection.
    pub(crate) fn start(
        network: &Network,
        address: &str,
        cluster: Option<ClusterId>,
        is_patient: bool,
    ) -> Self {
        let link = Arc::new(Link::new(address));
        tokio::spawn(Driver::new(link.clone(), cluster, is_patient).run(network.clone()));
        Connection(Arc::new(CloseOnDrop(link)))
    }

    /// Lets the server answer later reads with packed pages, which the connection unpacks.
    pub fn accept_packed_pages(&self) {
        self.0.0.accept_packed_pages();
    }

    /// Sends a request and waits for its response, which may be a refusal.
    ///
    /// If the future is dropped the request may still be sent, and its response is thrown away.
    pub async fn call(
        &self,
        request: &Request,
        deadline: Instant,
    ) -> Result<Response, ConnectionError> {
        self.begin(request, deadline, None).await?.response().await
    }

    /// Sends a request. If it is a tenant's `read`, it may first have to wait for the window.
    pub(crate) async fn begin(
        &self,
        request: &Request,
        deadline: Instant,
        read: Option<ReadOptions>,
    ) -> Result<Ticket<'_>, ConnectionError> {
        let link = &*self.0.0;
        loop {
            match link.submit(request, deadline, read)? {
                Some(ticket) => return Ok(ticket),
                None => Box::pin(timeout_at(deadline, link.room()))
                    .await
                    .map_err(|_| ConnectionError::TimedOut)?,
            }
        }
    }

    /// Presents a token, which holds on this connection until it expires, and then makes the call.
    /// If the token is refused, that is the response.
    pub async fn call_with(
        &self,
        token: Token,
        request: &Request,
        deadline: Instant,
    ) -> Result<Response, ConnectionError> {
        match self.call(&Request::Token(token), deadline).await? {
            Response::Pong => self.call(request, deadline).await,
            refusal => Ok(refusal),
        }
    }

    /// Whether the server has sent its greeting, and the connection has not failed since.
    pub fn is_open(&self) -> bool {
        matches!(self.health(), Health::Open { .. })
    }

    /// Whether a ping is overdue.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.0.0.is_in_doubt()
    }

    pub(crate) fn health(&self) -> Health {
        self.0.0.health()
    }
}
