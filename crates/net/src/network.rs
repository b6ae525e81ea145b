//! A process's way onto the network.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::net::{TcpSocket, TcpStream};

use crate::http::{Http, HttpError, HttpOptions};
use crate::listener::{Listener, Source};
use crate::simulated::Interface;
use crate::stream::Stream;

/// After a fault every client connects at once.
const BACKLOG: u32 = 4096;

/// The network. The default is the operating system's.
#[derive(Clone, Debug, Default)]
pub struct Network {
    simulated: Option<Arc<dyn Interface>>,
}

impl Network {
    /// A network that exists only in a simulation.
    pub fn simulated(interface: Arc<dyn Interface>) -> Network {
        Network { simulated: Some(interface) }
    }

    /// Listens on `address`, with the current runtime.
    pub fn listen(&self, address: SocketAddr) -> io::Result<Listener> {
        if let Some(interface) = &self.simulated {
            let (port, address) = interface.listen(address)?;
            return Ok(Listener::new(Source::Simulated(port), address));
        }
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let address = socket.local_addr()?;
        Ok(Listener::new(Source::Tcp(socket.listen(BACKLOG)?), address))
    }

    /// Connects to `HOST:PORT`.
    pub async fn connect(&self, address: &str) -> io::Result<Stream> {
        match &self.simulated {
            None => Stream::tcp(TcpStream::connect(address).await?),
            Some(interface) => interface.connect(address).await.map(Stream::Simulated),
        }
    }

    /// An HTTP client with connections of its own.
    pub fn http(&self, options: &HttpOptions) -> Result<Http, HttpError> {
        Http::new(options, self.simulated.as_ref().map(|interface| interface.http(options)))
    }
}
