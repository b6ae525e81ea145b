//! TLS over TCP.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::io::{BufReader, Empty, empty};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::stream::Stream;

/// `rustls` asks for 4 KB at a time, which would take several system calls for each page.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// Over a [`Stream::Tcp`], which is missing only while it moves between runtimes.
type Transport = BufReader<Either<Stream, Empty>>;

/// A connection on which hands have been shaken.
#[derive(Debug)]
pub struct Session(pub(crate) TlsStream<Transport>);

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
        Ok(Box::new(Session(TlsAcceptor::from(config).accept(transport(socket)).await?.into())))
    }

    pub(crate) fn poll_read_ready(&self, context: &mut Context) -> Poll<io::Result<()>> {
        let (transport, state) = self.0.get_ref();
        match transport.get_ref() {
            Either::Left(socket) if state.wants_read() && transport.buffer().is_empty() => {
                socket.poll_read_ready(context)
            }
            _ => Poll::Ready(Ok(())),
        }
    }

    pub(crate) fn take_socket(&mut self) -> io::Result<TcpStream> {
        match std::mem::replace(self.0.get_mut().0.get_mut(), Either::Right(empty())) {
            Either::Left(Stream::Tcp(socket)) => Ok(socket),
            _ => Err(io::ErrorKind::NotConnected.into()),
        }
    }

    pub(crate) fn put_socket(&mut self, socket: TcpStream) {
        *self.0.get_mut().0.get_mut() = Either::Left(Stream::Tcp(socket));
    }
}

fn transport(socket: TcpStream) -> Transport {
    BufReader::with_capacity(READ_AHEAD_BYTES, Either::Left(Stream::Tcp(socket)))
}
