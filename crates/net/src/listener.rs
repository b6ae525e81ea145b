//! A port that takes connections.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::simulated::Port;
use crate::stream::Stream;

/// An accept fails when descriptors have run out, which trying again at once would not mend.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// A port that takes connections.
pub struct Listener {
    source: Source,
    address: SocketAddr,
}

pub(crate) enum Source {
    Tcp(TcpListener),
    Simulated(Box<dyn Port>),
}

impl Listener {
    pub(crate) fn new(source: Source, address: SocketAddr) -> Listener {
        Listener { source, address }
    }

    /// Where it listens, with the port that it was given.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The next connection, and where it is from.
    pub async fn accept(&mut self) -> (Stream, SocketAddr) {
        loop {
            match self.try_accept().await {
                Ok(accepted) => return accepted,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "could not accept a connection");
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        }
    }

    async fn try_accept(&mut self) -> io::Result<(Stream, SocketAddr)> {
        match &mut self.source {
            Source::Tcp(listener) => {
                let (stream, peer) = listener.accept().await?;
                Ok((Stream::tcp(stream)?, peer))
            }
            Source::Simulated(port) => {
                let (socket, peer) = port.accept().await;
                Ok((Stream::Simulated(socket), peer))
            }
        }
    }
}
