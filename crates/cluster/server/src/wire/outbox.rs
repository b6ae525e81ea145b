//! Responses that wait for their socket. Many leave in one system call, and pages are not copied.
//!
//! So a response can keep far more memory than it has bytes to send: 15 empty pages, packed, are 195
//! bytes in a buffer of 123 KB. The outbox counts both.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use smallvec::SmallVec;
use tidewell_net::WriteTimeout;
use tidewell_protocol::wire::{Frame, Response};
use tokio::io::AsyncWrite;

use crate::wire::buffer::Answer;

/// A connection builds no more answers, and reads no more requests, while this much is unsent...
pub const FULL_BYTES: usize = 128 << 10;
/// ...or while what is unsent keeps this much memory, which is more than a turn of single pages does...
const FULL_KEPT_BYTES: usize = 512 << 10;
/// ...or this much, if it is frugal.
const FRUGAL_KEPT_BYTES: usize = 4 << 10;
const PIECES_PER_WRITE: usize = 64;

struct Piece {
    unsent: Bytes,
    kept_bytes: usize,
    /// Whether its read was admitted to the budget for active reads.
    was_active: bool,
}

#[derive(Default)]
pub struct Outbox {
    pub is_frugal: bool,
    pieces: VecDeque<Piece>,
    bytes: usize,
    kept_bytes: usize,
    /// The part of `kept_bytes` that answers reads which were active.
    active_bytes: usize,
    headers: BytesMut,
}

impl Outbox {
    /// How many are unsent.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The memory that is kept by the answers of reads which were active, and by all other responses.
    pub fn kept_bytes(&self) -> (usize, usize) {
        (self.active_bytes, self.kept_bytes - self.active_bytes)
    }

    pub fn is_full(&self) -> bool {
        let most_kept_bytes = if self.is_frugal { FRUGAL_KEPT_BYTES } else { FULL_KEPT_BYTES };
        self.bytes >= FULL_BYTES || self.kept_bytes >= most_kept_bytes
    }

    pub fn push(&mut self, id: u64, response: Response) {
        // Many small frames share one allocation.
        if self.headers.capacity() < 128 {
            self.headers.reserve(2048);
        }
        let pages = response.encode(id, &mut self.headers);
        // This copies nothing in practice, since the answer to a read comes as an `Answer`.
        self.headers.extend_from_slice(&pages);
        let frame = self.headers.split().freeze();
        self.push_answer(Answer { kept_bytes: frame.len(), frame }, false);
    }

    /// Pushes a long response in a buffer of its own, since that of small frames stays with an idle
    /// connection.
    pub fn push_long(&mut self, id: u64, response: Response) {
        let mut head = BytesMut::new();
        let rest = response.encode(id, &mut head);
        let frame = Bytes::from([&head[..], &rest].concat());
        self.push_answer(Answer { kept_bytes: frame.len(), frame }, false);
    }

    /// Answers a ping.
    pub fn push_pong(&mut self, id: u64, boot: u64) {
        let frame = Bytes::from(Frame::pong(id, boot).encode());
        self.push_answer(Answer { kept_bytes: frame.len(), frame }, false);
    }

    /// `was_active` tells that its read was admitted to the budget for active reads.
    pub fn push_answer(&mut self, answer: Answer, was_active: bool) {
        // A queue's storage may be twice its length.
        let kept_bytes = answer.kept_bytes + 2 * size_of::<Piece>();
        self.bytes += answer.frame.len();
        self.kept_bytes += kept_bytes;
        self.active_bytes += if was_active { kept_bytes } else { 0 };
        self.pieces.push_back(Piece { unsent: answer.frame, kept_bytes, was_active });
    }

    /// Writes as much as the socket takes, and is ready once that is everything.
    pub fn poll_send(
        &mut self,
        stream: &mut WriteTimeout,
        context: &mut Context,
    ) -> Poll<io::Result<()>> {
        while !self.pieces.is_empty() {
            let slices =
                self.pieces.iter().take(PIECES_PER_WRITE).map(|it| IoSlice::new(&it.unsent));
            let slices = SmallVec::<[_; PIECES_PER_WRITE]>::from_iter(slices);
            let written = ready!(Pin::new(&mut *stream).poll_write_vectored(context, &slices))?;
            drop(slices);
            self.advance(written);
        }
        Pin::new(stream).poll_flush(context)
    }

    fn advance(&mut self, mut written: usize) {
        self.bytes -= written;
        while let Some(whole) = self.pieces.pop_front_if(|piece| piece.unsent.len() <= written) {
            written -= whole.unsent.len();
            self.kept_bytes -= whole.kept_bytes;
            self.active_bytes -= if whole.was_active { whole.kept_bytes } else { 0 };
        }
        if self.pieces.capacity() > PIECES_PER_WRITE.max(4 * self.pieces.len()) {
            self.pieces.shrink_to(PIECES_PER_WRITE.max(2 * self.pieces.len()));
        }
        if let Some(partial) = self.pieces.front_mut() {
            partial.unsent.advance(written);
        }
    }
}
