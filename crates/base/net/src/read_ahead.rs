//! Reads ahead of `rustls`, which asks for 4 KB at a time and would take several system calls for
//! each page.
//!
//! A connection has the buffer only while there are unread bytes in it, so an idle one has none.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, Empty, ReadBuf};
use tokio_util::either::Either;

use crate::stream::Stream;

const READ_AHEAD_BYTES: usize = 64 << 10;

thread_local!(static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

#[derive(Debug)]
pub(crate) struct ReadAhead {
    /// A [`Stream::Tcp`], which is missing only while it moves between runtimes.
    pub(crate) socket: Either<Stream, Empty>,
    pub(crate) is_enabled: bool,
    buffer: Vec<u8>,
    unread: Range<usize>,
}

impl ReadAhead {
    pub(crate) fn new(socket: Stream) -> ReadAhead {
        let socket = Either::Left(socket);
        ReadAhead { socket, is_enabled: true, buffer: Vec::new(), unread: 0..0 }
    }

    /// The size of its buffer, which is 0 if nothing is unread.
    pub(crate) fn kept_bytes(&self) -> usize {
        self.buffer.len()
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let ReadAhead { socket, is_enabled, buffer, unread } = self.get_mut();
        let mut polled = Poll::Ready(Ok(()));
        if buffer.is_empty() {
            if !*is_enabled {
                return Pin::new(socket).poll_read(context, out);
            }
            *buffer = SPARE.take();
            buffer.resize(READ_AHEAD_BYTES, 0);
            let mut room = ReadBuf::new(buffer);
            polled = Pin::new(socket).poll_read(context, &mut room);
            *unread = 0..room.filled().len();
        }
        let end = unread.end.min(unread.start + out.remaining());
        out.put_slice(&buffer[unread.start..end]);
        unread.start = end;
        if end == unread.end {
            SPARE.set(std::mem::take(buffer));
        }
        polled
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
