//! What has arrived on a connection, and is not yet a whole frame.
//!
//! A large frame is paid for as soon as its length is known, and has a buffer of its own that goes
//! with it. One that cannot be paid for is refused and skipped, and the connection goes on.

use bytes::{Buf, BufMut, BytesMut};
use tidewell_access::serving::Lease;
use tidewell_memory::PROCESS_MEMORY;
use tidewell_protocol::wire::Frame;
use tidewell_types::{Error, Malformed};

/// The least that one read from the socket has room for.
const RECEIVE_BYTES: usize = 8 << 10;
/// The most that one read from the socket takes. A socket can hold megabytes, and copying them to a
/// new buffer causes a page fault for every 4 KiB.
const MOST_RECEIVE_BYTES: usize = 256 << 10;
/// A frame up to this size is charged to no budget.
const SMALL_FRAME_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Inbox {
    received: BytesMut,
    /// Pays for the first frame in `received`.
    lease: Option<Lease>,
    /// How much more of a refused frame there is to throw away.
    skipping: usize,
}

pub enum Arrival {
    Frame(Frame),
    /// The frame with this id is being skipped.
    Refused(u64, Error),
    Nothing,
}

impl Inbox {
    /// `lease` is asked for the memory of a large frame.
    #[inline]
    pub fn next(
        &mut self,
        lease: impl FnOnce(usize) -> Result<Lease, Error>,
    ) -> Result<Arrival, Malformed> {
        if self.skipping > 0 {
            let skipped = self.skipping.min(self.received.len());
            self.received.advance(skipped);
            self.skipping -= skipped;
        }
        if let Some(frame) = Frame::split_from(&mut self.received)? {
            if self.lease.take().is_some() {
                self.received = BytesMut::from(&self.received[..]);
            }
            return Ok(Arrival::Frame(frame));
        }
        match Frame::announced(&self.received) {
            Some((id, bytes)) if bytes > SMALL_FRAME_BYTES && self.lease.is_none() => {
                match lease(bytes) {
                    Ok(lease) => self.lease = Some(lease),
                    Err(error) => {
                        self.skipping = bytes - self.received.len();
                        self.received.clear();
                        return Ok(Arrival::Refused(id, error));
                    }
                }
                self.received.reserve(bytes - self.received.len());
                Ok(Arrival::Nothing)
            }
            _ => Ok(Arrival::Nothing),
        }
    }

    /// Whether it holds memory for a frame of which the rest has yet to come.
    pub fn is_midway(&self) -> bool {
        self.lease.is_some()
    }

    /// Where to put more input, once [`Inbox::next`] has found nothing.
    pub fn room(&mut self) -> impl BufMut {
        if self.lease.is_none() {
            let least = if self.skipping > 0 { SMALL_FRAME_BYTES } else { RECEIVE_BYTES };
            self.received.reserve(self.received.len().max(least));
        } else {
            PROCESS_MEMORY.charge(MOST_RECEIVE_BYTES);
        }
        (&mut self.received).limit(MOST_RECEIVE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_read_from_the_socket_fills_only_a_piece_of_a_large_buffer() {
        let mut inbox = Inbox { received: BytesMut::with_capacity(64 << 20), ..Inbox::default() };
        assert_eq!(inbox.room().chunk_mut().len(), MOST_RECEIVE_BYTES);
    }
}
