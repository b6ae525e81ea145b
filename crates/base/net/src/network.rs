//! A process's way onto the network.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use rustls::ClientConfig;
use rustls::client::ResolvesClientCert;
use rustls::client::danger::ServerCertVerifier;
use tokio::net::TcpSocket;
use tokio::runtime::Handle;

use crate::http::{Http, HttpError, HttpOptions};
use crate::listener::{Listener, Source};
use crate::names;
use crate::restart::acquire_when_released;
use crate::simulated::Interface;
use crate::stream::Stream;
use crate::tls::{Session, client_config};

/// After a fault every client connects at once.
const BACKLOG: u32 = 4096;

/// The network. The default is the operating system's.
#[derive(Clone, Debug, Default)]
pub struct Network {
    simulated: Option<Arc<dyn Interface>>,
    tls: Option<Arc<ClientConfig>>,
}

impl Network {
    /// A network that exists only in a simulation.
    pub fn simulated(interface: Arc<dyn Interface>) -> Network {
        Network { simulated: Some(interface), tls: None }
    }

    /// The same network, on which every connection and every HTTP call that is made uses TLS. It
    /// trusts whom `verifier` does, or without one the machine's authorities.
    pub fn with_tls(
        self,
        verifier: Option<Arc<dyn ServerCertVerifier>>,
    ) -> Result<Network, rustls::Error> {
        Ok(Network { tls: Some(Arc::new(client_config(verifier)?)), ..self })
    }

    /// The same network, whose TLS shows a certificate to a server that asks for one.
    #[must_use]
    pub fn with_certificate(mut self, certificate: Arc<dyn ResolvesClientCert>) -> Network {
        if let Some(config) = &mut self.tls {
            Arc::make_mut(config).client_auth_cert_resolver = certificate;
        }
        self
    }

    /// Whether it has come from [`Network::with_tls`].
    pub fn has_tls(&self) -> bool {
        self.tls.is_some()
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

    /// Listens with `runtime`, after waiting a while for a process that is ending to free the port.
    pub async fn listen_when_released(
        &self,
        address: SocketAddr,
        runtime: &Handle,
    ) -> io::Result<Listener> {
        let listen = || async {
            let _inside = runtime.enter();
            self.listen(address)
        };
        acquire_when_released(listen, |why| why.kind() == io::ErrorKind::AddrInUse).await
    }

    /// Connects to `HOST:PORT`.
    pub async fn connect(&self, address: &str) -> io::Result<Stream> {
        if let Some(interface) = &self.simulated {
            return interface.connect(address).await.map(Stream::Simulated);
        }
        let socket = names::connect(address).await?;
        let Some(config) = self.tls.clone() else { return Stream::tcp(socket) };
        socket.set_nodelay(true)?;
        Box::pin(Session::connect(socket, address, config)).await.map(Stream::Tls)
    }

    /// An HTTP client with connections of its own.
    pub fn http(&self, options: &HttpOptions) -> Result<Http, HttpError> {
        let simulated = self.simulated.as_ref().map(|interface| interface.http(options));
        Http::new(options, self.tls.as_deref(), simulated)
    }
}
