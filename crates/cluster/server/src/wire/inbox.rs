//! What has arrived on a connection, and is not yet a whole frame.
//!
//! A large frame is paid for as soon as its length is known, and has a buffer of its own that goes
//! with it. One that cannot be paid for is refused and skipped, and the connection goes on. The buffer
//! for other frames grows to fit them, and is given up when the connection has nothing more to read.

use bytes::{Buf, BufMut, BytesMut};
use tidewell_auth::serving::Lease;
use tidewell_protocol::checksums::Checksummer;
use tidewell_protocol::wire::Frame;
use tidewell_resources::PROCESS_MEMORY;
use tidewell_types::{Error, Malformed};

/// The least that one read from the socket has room for.
const RECEIVE_BYTES: usize = 8 << 10;
/// The most that one read from the socket takes. A socket can hold megabytes, and copying them to a
/// new buffer causes a page fault for every 4 KiB.
const MOST_RECEIVE_BYTES: usize = 256 << 10;
/// A frame up to this size needs no lease...
const SMALL_FRAME_BYTES: usize = 64 << 10;
/// ...or up to this size, which any read or token fits in, if the connection is frugal.
const FRUGAL_FRAME_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Inbox {
    pub is_frugal: bool,
    received: BytesMut,
    /// The size of the buffer that `received` lies in, if that has grown and has no lease.
    grown_bytes: usize,
    /// Pays for the first frame in `received`.
    lease: Option<Lease>,
    /// How much more of a refused frame there is to throw away.
    skipping: usize,
    /// The lease that could not pay for that frame. It keeps its caller's place in line meanwhile.
    refused: Option<Lease>,
}

pub enum Arrival {
    /// A large frame comes with its lease.
    Frame(Frame, Option<Lease>),
    /// The frame with this id is being skipped.
    Refused(u64, Error),
    Nothing,
}

impl Inbox {
    /// `lease` is asked for an empty lease, to pay for a large frame. `checksummer` is told of a frame
    /// that is skipped, so with one a large frame is not paid for until its target has arrived.
    #[inline]
    pub fn next(
        &mut self,
        checksummer: Option<&mut Checksummer>,
        lease: impl FnOnce() -> Result<Lease, Error>,
    ) -> Result<Arrival, Malformed> {
        if self.skipping > 0 {
            let skipped = self.skipping.min(self.received.len());
            self.received.advance(skipped);
            self.skipping -= skipped;
            self.refused.take_if(|_| self.skipping == 0);
        }
        if let Some(frame) = Frame::split_from(&mut self.received)? {
            let mut lease = self.lease.take();
            if let Some(lease) = &mut lease {
                lease.mark_filled();
                self.received = BytesMut::from(&self.received[..]);
            }
            return Ok(Arrival::Frame(frame, lease));
        }
        if checksummer.is_some() && self.received.len() < Checksummer::APPEND_START_BYTES {
            return Ok(Arrival::Nothing);
        }
        match Frame::announced(&self.received) {
            Some((id, bytes)) if bytes > self.small_frame_bytes() && self.lease.is_none() => {
                match lease().and_then(|lease| self.refused.insert(lease).grow(bytes as u64)) {
                    Ok(()) => self.lease = self.refused.take(),
                    Err(error) => {
                        if let Some(checksummer) = checksummer {
                            checksummer.note_skipped_request(id, &self.received);
                        }
                        self.skipping = bytes - self.received.len();
                        self.received.clear();
                        return Ok(Arrival::Refused(id, error));
                    }
                }
                let start = std::mem::replace(&mut self.received, BytesMut::with_capacity(bytes));
                self.received.extend_from_slice(&start);
                self.grown_bytes = 0;
                Ok(Arrival::Nothing)
            }
            _ => Ok(Arrival::Nothing),
        }
    }

    fn small_frame_bytes(&self) -> usize {
        if self.is_frugal { FRUGAL_FRAME_BYTES } else { SMALL_FRAME_BYTES }
    }

    /// Notes that `bytes` have been put in its [room](Inbox::room).
    pub fn note_arrival(&self, bytes: usize) {
        if let Some(lease) = self.lease.as_ref().or(self.refused.as_ref()) {
            lease.note_arrival(bytes as u64);
        }
    }

    /// Whether it holds memory for a frame of which the rest has yet to come.
    pub fn is_midway(&self) -> bool {
        self.lease.is_some()
    }

    /// How many bytes it has that are not yet handed out.
    pub fn received_bytes(&self) -> usize {
        self.received.len()
    }

    /// The memory that it keeps without a lease, if that is more than usual.
    pub fn kept_bytes(&self) -> usize {
        self.grown_bytes
    }

    /// Gives up a buffer that has grown, unless there is something in it.
    pub fn shrink(&mut self) {
        if self.grown_bytes > 0 && self.received.is_empty() {
            (self.received, self.grown_bytes) = (BytesMut::new(), 0);
        }
    }

    /// Where to put more input, once [`Inbox::next`] has found nothing.
    pub fn room(&mut self) -> impl BufMut {
        if self.lease.is_none() {
            let missing = match Frame::announced(&self.received) {
                // It has not been paid for yet.
                Some((_, bytes)) if bytes > self.small_frame_bytes() => 0,
                Some((_, bytes)) => bytes.saturating_sub(self.received.len()),
                None if self.is_frugal => 0,
                None => self.skipping.min(SMALL_FRAME_BYTES),
            };
            self.received.reserve(missing.max(RECEIVE_BYTES));
            if self.received.capacity() > 2 * RECEIVE_BYTES {
                self.grown_bytes = self.grown_bytes.max(self.received.capacity());
            }
        } else {
            PROCESS_MEMORY.charge(MOST_RECEIVE_BYTES);
        }
        (&mut self.received).limit(MOST_RECEIVE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewell_auth::Scope;
    use tidewell_auth::serving::Budget;
    use tokio_util::sync::CancellationToken;

    use super::*;

    #[test]
    fn a_skipped_append_counts_for_checksums_however_it_arrives_and_takes_no_memory() {
        let mut append = vec![7; 1 << 20];
        append[..4].copy_from_slice(&((1u32 << 20) - 4).to_le_bytes());
        let (mut inbox, mut skipping) = (Inbox::default(), Checksummer::default());
        let is_refused = append[..1000].iter().any(|&byte| {
            inbox.room().put_u8(byte);
            assert_eq!(inbox.kept_bytes(), 0);
            let arrival = inbox.next(Some(&mut skipping), || Err(Error::overloaded("full")));
            matches!(arrival, Ok(Arrival::Refused(..)))
        });
        assert!(is_refused);
        let mut taking = Checksummer::default();
        taking.note_request(&Frame::split_from(&mut append[..].into()).unwrap().unwrap());
        assert_eq!(skipping, taking);
        assert_ne!(skipping, Checksummer::default());
    }

    #[test]
    fn one_read_from_the_socket_fills_only_a_piece_of_a_large_buffer() {
        let mut inbox = Inbox { received: BytesMut::with_capacity(64 << 20), ..Inbox::default() };
        assert_eq!(inbox.room().chunk_mut().len(), MOST_RECEIVE_BYTES);
    }

    /// Has a frame of 64 MiB announced, and then `seconds` of it sent at 1 MiB a second.
    async fn receive_slowly(
        budget: &Budget,
        tenant: &str,
        seconds: usize,
    ) -> (Inbox, CancellationToken) {
        let (mut inbox, eviction) = (Inbox::default(), CancellationToken::new());
        let lease = || Ok(budget.lease(&Scope::Write(tenant.parse().unwrap()), eviction.clone()));
        inbox.received.put_u32_le(64 << 20);
        inbox.received.put_slice(&[3; 9]);
        inbox.next(None, lease).unwrap();
        for _ in 0..seconds {
            tokio::time::advance(Duration::from_secs(1)).await;
            inbox.received.put_bytes(0, 1 << 20);
            inbox.note_arrival(1 << 20);
            inbox.next(None, lease).unwrap();
        }
        (inbox, eviction)
    }

    #[tokio::test(start_paused = true)]
    async fn a_frame_that_is_being_skipped_keeps_its_callers_place() {
        let budget = Budget::new(192 << 20);
        let (_first, _) = receive_slowly(&budget, "first", 0).await;
        let (_second, eviction) = receive_slowly(&budget, "second", 0).await;
        let (_refused, _) = receive_slowly(&budget, "slow", 50).await;
        receive_slowly(&budget, "later", 0).await;
        assert!(!eviction.is_cancelled(), "a later caller has become the first in line");
        receive_slowly(&budget, "slow", 0).await;
        assert!(eviction.is_cancelled());
    }
}
