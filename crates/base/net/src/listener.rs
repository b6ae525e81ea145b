//! A port that takes connections.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::simulated::Port;
use crate::stream::Stream;

/// An accept fails when descriptors have run out, which trying again at once would not mend.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// The kernel probes a peer that has been silent for this long...
const IDLE_BEFORE_PROBES: Duration = Duration::from_secs(20);
/// ...at this interval...
const PROBE_PERIOD: Duration = Duration::from_secs(5);
/// ...and ends a connection on which neither a probe nor data has been acknowledged for this long.
const DEAD_AFTER: Duration = Duration::from_secs(40);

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
                notice_dead_peer(&stream)?;
                Ok((Stream::tcp(stream)?, peer))
            }
            Source::Simulated(port) => {
                let (socket, peer) = port.accept().await;
                Ok((Stream::Simulated(socket), peer))
            }
        }
    }
}

/// A machine that loses its power or its network closes nothing, and a server never writes to an idle
/// connection. Without TCP keepalive, such a connection would keep its place for ever.
fn notice_dead_peer(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    let probes = TcpKeepalive::new().with_time(IDLE_BEFORE_PROBES).with_interval(PROBE_PERIOD);
    socket.set_tcp_keepalive(&probes)?;
    socket.set_tcp_user_timeout(Some(DEAD_AFTER))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Network;

    /// Making a peer vanish takes privileges, so this asks the kernel what it would do then.
    #[tokio::test]
    async fn the_connection_of_a_dead_machine_is_ended_within_a_minute() {
        let mut listener = Network::default().listen(([127, 0, 0, 1], 0).into()).unwrap();
        let _peer = TcpStream::connect(listener.address()).await.unwrap();
        let (Stream::Tcp(accepted), _) = listener.accept().await else { panic!("it is not TCP") };
        let socket = SockRef::from(&accepted);
        assert!(socket.keepalive().unwrap());
        let dead_after = socket.tcp_user_timeout().unwrap().unwrap();
        assert!(socket.tcp_keepalive_time().unwrap() < dead_after);
        assert!(dead_after + socket.tcp_keepalive_interval().unwrap() < Duration::from_secs(60));
    }
}
