//! TLS over TCP.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ServerConfig};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::io::empty;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::read_ahead::ReadAhead;
use crate::stream::Stream;

/// How much encrypted output a session keeps while its socket takes none...
const UNSENT_BYTES: usize = 64 << 10;
/// ...and the same if it is [frugal](Stream::set_frugal).
const FRUGAL_UNSENT_BYTES: usize = 16 << 10;

/// A connection on which hands have been shaken.
#[derive(Debug)]
pub struct Session(pub(crate) TlsStream<ReadAhead>);

/// Judges certificates as a client does that trusts the machine's authorities, and the `further` ones.
pub fn machine_authorities(
    further: Vec<CertificateDer<'static>>,
) -> Result<impl ServerCertVerifier, rustls::Error> {
    rustls_platform_verifier::Verifier::new_with_extra_roots(further, default_provider().into())
}

pub(crate) fn client_config(
    verifier: Option<Arc<dyn ServerCertVerifier>>,
) -> Result<ClientConfig, rustls::Error> {
    let builder = ClientConfig::builder_with_provider(default_provider().into());
    let builder = builder.with_safe_default_protocol_versions()?;
    let builder = match verifier {
        Some(verifier) => builder.dangerous().with_custom_certificate_verifier(verifier),
        None => builder.with_platform_verifier()?,
    };
    Ok(builder.with_no_client_auth())
}

impl Session {
    /// The other side must have a certificate for the host in `address`.
    pub(crate) async fn connect(
        socket: TcpStream,
        address: &str,
        config: Arc<ClientConfig>,
    ) -> io::Result<Box<Session>> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        let name = name.map_err(io::Error::other)?;
        let stream = TlsConnector::from(config).connect(name, transport(socket)).await?;
        Ok(Box::new(Session(stream.into())))
    }

    pub(crate) async fn accept(
        socket: TcpStream,
        config: Arc<ServerConfig>,
    ) -> io::Result<Box<Session>> {
        let mut transport = transport(socket);
        transport.is_enabled = false;
        let stream = TlsAcceptor::from(config).accept(transport).await?;
        let mut session = Box::new(Session(stream.into()));
        session.set_frugal(true);
        Ok(session)
    }

    pub(crate) fn set_frugal(&mut self, is_frugal: bool) {
        if let TlsStream::Server(stream) = &mut self.0 {
            let (transport, state) = stream.get_mut();
            transport.is_enabled = !is_frugal;
            let limit = if is_frugal { FRUGAL_UNSENT_BYTES } else { UNSENT_BYTES };
            state.set_buffer_limit(Some(limit));
        }
    }

    pub(crate) fn kept_bytes(&self) -> usize {
        let (transport, state) = self.0.get_ref();
        let limit = if transport.is_enabled { UNSENT_BYTES } else { FRUGAL_UNSENT_BYTES };
        transport.kept_bytes() + if state.wants_write() { limit } else { 0 }
    }

    pub(crate) fn poll_read_ready(&self, context: &mut Context) -> Poll<io::Result<()>> {
        let (transport, state) = self.0.get_ref();
        match &transport.socket {
            Either::Left(socket) if state.wants_read() && transport.kept_bytes() == 0 => {
                socket.poll_read_ready(context)
            }
            _ => Poll::Ready(Ok(())),
        }
    }

    pub(crate) fn take_socket(&mut self) -> io::Result<TcpStream> {
        match std::mem::replace(&mut self.0.get_mut().0.socket, Either::Right(empty())) {
            Either::Left(Stream::Tcp(socket)) => Ok(socket),
            _ => Err(io::ErrorKind::NotConnected.into()),
        }
    }

    pub(crate) fn put_socket(&mut self, socket: TcpStream) {
        self.0.get_mut().0.socket = Either::Left(Stream::Tcp(socket));
    }
}

fn transport(socket: TcpStream) -> ReadAhead {
    ReadAhead::new(Stream::Tcp(socket))
}
