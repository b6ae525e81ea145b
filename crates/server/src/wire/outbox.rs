//! Responses that wait for their socket. Many leave in one system call, and pages are not copied.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use smallvec::SmallVec;
use tidewell_net::Stream;
use tidewell_protocol::wire::Response;
use tokio::io::AsyncWrite;

/// A connection builds no more answers, and reads no more requests, while this much is unsent.
pub const FULL_BYTES: usize = 128 << 10;
const PIECES_PER_WRITE: usize = 64;

#[derive(Default)]
pub struct Outbox {
    pieces: VecDeque<Bytes>,
    bytes: usize,
    headers: BytesMut,
}

impl Outbox {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    pub fn push(&mut self, id: u64, response: Response) {
        if self.headers.capacity() < 128 {
            self.headers.reserve(2048);
        }
        let pages = response.encode(id, &mut self.headers);
        for piece in [self.headers.split().freeze(), pages] {
            self.push_encoded(piece);
        }
    }

    pub fn push_encoded(&mut self, piece: Bytes) {
        if !piece.is_empty() {
            self.bytes += piece.len();
            self.pieces.push_back(piece);
        }
    }

    /// Writes as much as the socket takes, and is ready once that is everything.
    pub fn poll_send(
        &mut self,
        stream: &mut Stream,
        context: &mut Context,
    ) -> Poll<io::Result<()>> {
        while !self.pieces.is_empty() {
            let slices = self.pieces.iter().take(PIECES_PER_WRITE).map(|piece| IoSlice::new(piece));
            let slices = SmallVec::<[_; PIECES_PER_WRITE]>::from_iter(slices);
            let written = ready!(Pin::new(&mut *stream).poll_write_vectored(context, &slices))?;
            drop(slices);
            self.advance(written);
        }
        Pin::new(stream).poll_flush(context)
    }

    fn advance(&mut self, mut written: usize) {
        self.bytes -= written;
        while let Some(whole) = self.pieces.pop_front_if(|piece| piece.len() <= written) {
            written -= whole.len();
        }
        if let Some(partial) = self.pieces.front_mut() {
            partial.advance(written);
        }
    }
}
