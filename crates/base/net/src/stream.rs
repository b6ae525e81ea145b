//! One end of a connection.
//!
//! It is an enum and not a trait object, so a read over TCP pays for one predictable branch.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::simulated::Socket;
use crate::tls::Session;

/// One end of a connection.
#[derive(Debug)]
pub enum Stream {
    /// Over TCP.
    Tcp(TcpStream),
    /// Over TLS. What is written may stay in a buffer until it is flushed.
    Tls(Box<Session>),
    /// In a simulation.
    Simulated(Box<dyn Socket>),
}

/// A [`Stream`] on its way from one runtime to another.
#[derive(Debug)]
pub enum Detached {
    /// Over TCP.
    Tcp(std::net::TcpStream),
    /// Over TLS.
    Tls(std::net::TcpStream, Box<Session>),
    /// In a simulation.
    Simulated(Box<dyn Socket>),
}

impl Stream {
    pub(crate) fn tcp(stream: TcpStream) -> io::Result<Stream> {
        stream.set_nodelay(true)?;
        Ok(Stream::Tcp(stream))
    }

    /// Shakes hands as the server, on a TCP connection that has just been accepted.
    pub async fn accept_tls(self, config: Arc<ServerConfig>) -> io::Result<Stream> {
        match self {
            Stream::Tcp(stream) => Session::accept(stream, config).await.map(Stream::Tls),
            Stream::Tls(_) | Stream::Simulated(_) => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    /// Pending only while a read would find nothing, which spares the caller making room for it.
    pub fn poll_read_ready(&self, context: &mut Context) -> Poll<io::Result<()>> {
        match self {
            Stream::Tcp(stream) => stream.poll_read_ready(context),
            Stream::Tls(session) => session.poll_read_ready(context),
            Stream::Simulated(_) => Poll::Ready(Ok(())),
        }
    }

    /// Waits until a read would find something.
    pub async fn readable(&mut self) -> io::Result<()> {
        poll_fn(move |context| self.poll_read_ready(context)).await
    }

    /// A frugal stream keeps small buffers, and makes more system calls. One that has been accepted
    /// starts so, since nobody knows yet who is calling.
    pub fn set_frugal(&mut self, is_frugal: bool) {
        if let Stream::Tls(session) = self {
            session.set_frugal(is_frugal);
        }
    }

    /// About how much memory it has now for bytes that are unread or unsent.
    pub fn kept_bytes(&self) -> usize {
        if let Stream::Tls(session) = self { session.kept_bytes() } else { 0 }
    }

    /// Takes it off its runtime.
    pub fn detach(self) -> io::Result<Detached> {
        match self {
            Stream::Tcp(stream) => stream.into_std().map(Detached::Tcp),
            Stream::Tls(mut session) => {
                Ok(Detached::Tls(session.take_socket()?.into_std()?, session))
            }
            Stream::Simulated(socket) => Ok(Detached::Simulated(socket)),
        }
    }
}

impl Detached {
    /// Puts it on the current runtime.
    pub fn attach(self) -> io::Result<Stream> {
        match self {
            Detached::Tcp(stream) => TcpStream::from_std(stream).map(Stream::Tcp),
            Detached::Tls(stream, mut session) => {
                session.put_socket(TcpStream::from_std(stream)?);
                Ok(Stream::Tls(session))
            }
            Detached::Simulated(socket) => Ok(Stream::Simulated(socket)),
        }
    }
}

/// Makes the same call on whichever kind of stream it is.
macro_rules! forward {
    ($stream:ident.$method:ident($($argument:expr),*)) => {
        match $stream.get_mut() {
            Stream::Tcp(stream) => Pin::new(stream).$method($($argument),*),
            Stream::Tls(session) => Pin::new(&mut session.0).$method($($argument),*),
            Stream::Simulated(socket) => Pin::new(socket).$method($($argument),*),
        }
    };
}

impl AsyncRead for Stream {
    #[inline]
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        forward!(self.poll_read(context, buffer))
    }
}

impl AsyncWrite for Stream {
    #[inline]
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        forward!(self.poll_write(context, bytes))
    }

    #[inline]
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        // One slice goes out by `send`, which skips the file system's layer that `writev` goes through.
        match slices {
            [only] => self.poll_write(context, only),
            _ => forward!(self.poll_write_vectored(context, slices)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    #[inline]
    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        forward!(self.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        forward!(self.poll_shutdown(context))
    }
}
