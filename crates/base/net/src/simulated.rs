//! What a simulation supplies in place of the operating system's network.

use std::fmt::Debug;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream};

use crate::http::{HttpError, HttpOptions};

/// One process's way onto a simulated network.
pub trait Interface: Debug + Send + Sync {
    /// Listens on `address`, and tells which port that came to.
    fn listen(&self, address: SocketAddr) -> io::Result<(Box<dyn Port>, SocketAddr)>;

    /// Connects to `HOST:PORT`.
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Socket>>>;

    /// Makes an HTTP client with connections of its own.
    fn http(&self, options: &HttpOptions) -> Arc<dyn Exchange>;
}

/// A port that is listened on.
pub trait Port: Send {
    /// The next connection, and where it is from.
    fn accept(&mut self) -> BoxFuture<'_, (Box<dyn Socket>, SocketAddr)>;
}

/// One end of a connection.
pub trait Socket: AsyncRead + AsyncWrite + Debug + Send + Sync + Unpin {}

impl Socket for DuplexStream {}

/// Carries HTTP requests.
pub trait Exchange: Debug + Send + Sync {
    /// Sends one, within its time limit.
    fn send(
        &self,
        request: reqwest::Request,
    ) -> BoxFuture<'_, Result<reqwest::Response, HttpError>>;
}
