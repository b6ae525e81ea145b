//! What has arrived on a connection, and is not yet a whole frame.
//!
//! A large frame is paid for as soon as its header is verified, and has a buffer of its own that goes
//! with it. One that cannot be paid for is refused and skipped, and the connection goes on. The buffer
//! for other frames grows to fit them, and is given up when the connection has nothing more to read.
//!
//! A thread for appends has one larger buffer, which its connections borrow in turn. That is always in the
//! processor's cache, and takes several appends in one system call. No frame in it needs a lease, since
//! the thread makes no second one: while anything points into it, connections do without.

use std::cell::RefCell;

use bytes::{Buf, BufMut, BytesMut};
use tidewell_auth::serving::BudgetLease;
use tidewell_protocol::wire::{Frame, FrameDecoder, FrameError, Header};
use tidewell_resources::PROCESS_MEMORY;
use tidewell_types::Error;

/// The least that one read from the socket has room for.
const RECEIVE_BYTES: usize = 8 << 10;
/// The most that one read from the socket takes. A socket can hold megabytes, and copying them to a
/// new buffer causes a page fault for every 4 KiB.
const MOST_RECEIVE_BYTES: usize = 256 << 10;
/// A frame up to this size needs no lease...
const SMALL_FRAME_BYTES: usize = 64 << 10;
/// ...or up to this size, which any read or token fits in, if the connection is frugal.
const FRUGAL_FRAME_BYTES: usize = 16 << 10;

/// A full read fits behind the start of any frame that is answered without a task.
const THREAD_BUFFER_BYTES: usize = 2 * MOST_RECEIVE_BYTES;

thread_local! {
    /// An empty handle on the start of the thread's buffer, which is free when no other handle is left.
    static BUFFER: RefCell<Option<BytesMut>> = const { RefCell::new(None) };
}

/// Whether a request may keep `bytes` of a frame that has no lease. It may if they lie in the thread's
/// buffer, and are so many that a copy would cost more than doing without that buffer.
pub fn may_keep(bytes: &[u8]) -> bool {
    let offset = |buffer: &BytesMut| bytes.as_ptr().addr().wrapping_sub(buffer.as_ptr().addr());
    bytes.len() > SMALL_FRAME_BYTES
        && BUFFER.with_borrow(|it| it.as_ref().is_some_and(|it| offset(it) < THREAD_BUFFER_BYTES))
}

#[derive(Default)]
pub struct Inbox {
    pub is_frugal: bool,
    received: BytesMut,
    decoder: FrameDecoder,
    /// The size of the buffer that `received` lies in, if that has grown and has no lease.
    grown_bytes: usize,
    /// Whether that is the thread's buffer.
    is_borrowed: bool,
    /// Pays for the first frame in `received`.
    lease: Option<BudgetLease>,
    /// How much more of a refused frame there is to throw away.
    skipping: usize,
    /// The lease that could not pay for that frame. It keeps its caller's place in line meanwhile.
    refused: Option<BudgetLease>,
}

pub enum Arrival {
    /// A large frame comes with its lease.
    Frame(Frame, Option<BudgetLease>),
    /// The frame with this id is being skipped.
    Refused(u64, Error),
    Nothing,
}

impl Inbox {
    /// `lease` is asked for an empty lease, to pay for a large frame. It is given the start of
    /// the frame, and answers `None` if it must see more of that.
    #[inline]
    pub fn next(
        &mut self,
        lease: impl FnOnce(&[u8]) -> Option<Result<BudgetLease, Error>>,
    ) -> Result<Arrival, FrameError> {
        if self.skipping > 0 {
            let skipped = self.skipping.min(self.received.len());
            self.received.advance(skipped);
            self.skipping -= skipped;
            self.refused.take_if(|_| self.skipping == 0);
        }
        if let Some(frame) = self.decoder.split_from(&mut self.received)? {
            let mut lease = self.lease.take();
            if let Some(lease) = &mut lease {
                lease.mark_filled();
                self.received = BytesMut::from(&self.received[..]);
            }
            return Ok(Arrival::Frame(frame, lease));
        }
        let Some(header) = Header::peek(&self.received)? else { return Ok(Arrival::Nothing) };
        let bytes = header.frame_bytes();
        if bytes <= self.small_frame_bytes() || self.lease.is_some() || self.has_borrowed(bytes) {
            return Ok(Arrival::Nothing);
        }
        let Some(lease) = lease(&self.received) else { return Ok(Arrival::Nothing) };
        if let Err(error) = lease.and_then(|it| self.refused.insert(it).grow(bytes as u64)) {
            self.skipping = bytes - self.received.len();
            self.received.clear();
            self.decoder = FrameDecoder::default();
            return Ok(Arrival::Refused(header.id, error));
        }
        self.lease = self.refused.take();
        let start = std::mem::replace(&mut self.received, BytesMut::with_capacity(bytes));
        self.received.extend_from_slice(&start);
        (self.grown_bytes, self.is_borrowed) = (0, false);
        Ok(Arrival::Nothing)
    }

    /// Receives into the thread's buffer from now on, if that is free and no frame has begun.
    pub fn borrow_buffer(&mut self) {
        if self.is_frugal || !self.received.is_empty() {
            return;
        }
        self.shrink();
        BUFFER.with_borrow_mut(|buffer| {
            let buffer = buffer.get_or_insert_with(|| BytesMut::with_capacity(THREAD_BUFFER_BYTES));
            if buffer.try_reclaim(THREAD_BUFFER_BYTES) {
                (self.received, self.is_borrowed) = (buffer.split_off(0), true);
            }
        });
    }

    /// Whether it has the thread's buffer, and the first frame fits there if it has so many `bytes`.
    fn has_borrowed(&self, bytes: usize) -> bool {
        self.is_borrowed && bytes <= self.received.capacity()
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

    /// Whether it holds memory for a large frame of which the rest has yet to come.
    pub fn is_midway(&self) -> bool {
        let is_large = |bytes| bytes > SMALL_FRAME_BYTES.max(self.received.len());
        self.lease.is_some() || self.is_borrowed && self.frame_bytes().is_some_and(is_large)
    }

    /// The size of the first frame, once its header has come.
    fn frame_bytes(&self) -> Option<usize> {
        Header::peek(&self.received).ok().flatten().map(|header| header.frame_bytes())
    }

    /// The bytes that are not yet handed out.
    pub fn received(&self) -> &[u8] {
        &self.received
    }

    /// How many of those there are.
    pub fn received_bytes(&self) -> usize {
        self.received.len()
    }

    /// The memory that it keeps without a lease, if that is more than usual.
    pub fn kept_bytes(&self) -> usize {
        self.grown_bytes
    }

    /// Gives up a buffer that has grown, unless there is something in it. It keeps the thread's buffer
    /// only for a large frame, whose sender is not allowed to stall.
    pub fn shrink(&mut self) {
        if !self.is_midway() {
            self.return_buffer();
        }
        if self.grown_bytes > 0 && self.received.is_empty() {
            (self.received, self.grown_bytes) = (BytesMut::new(), 0);
        }
    }

    fn return_buffer(&mut self) {
        if std::mem::take(&mut self.is_borrowed) {
            self.received = BytesMut::from(&self.received[..]);
            self.grown_bytes = self.received.len();
        }
    }

    /// Where to put more input, once [`Inbox::next`] has found nothing.
    pub fn room(&mut self) -> impl BufMut {
        if self.lease.is_none() {
            let frame_bytes = self.frame_bytes();
            if self.has_borrowed(frame_bytes.unwrap_or(0).max(self.received.len() + 1)) {
                return (&mut self.received).limit(MOST_RECEIVE_BYTES);
            }
            self.return_buffer();
            let missing = match frame_bytes {
                // It has not been paid for yet.
                Some(bytes) if bytes > self.small_frame_bytes() => 0,
                Some(bytes) => bytes.saturating_sub(self.received.len()),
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
    fn a_refused_frame_is_skipped_however_it_arrives_and_the_next_one_is_taken() {
        let large = Frame { kind: 3, flags: 0, id: 1, body: vec![7; 200 << 10].into() };
        let small = Frame { kind: 3, flags: 0, id: 2, body: vec![7; 10].into() };
        for piece_bytes in [1, 100 << 10] {
            let mut inbox = Inbox::default();
            let mut arrivals = Vec::new();
            for piece in [large.encode(), small.encode()].concat().chunks(piece_bytes) {
                inbox.received.put_slice(piece);
                match inbox.next(|_| Some(Err(Error::overloaded("full")))).unwrap() {
                    Arrival::Frame(frame, _) => arrivals.push(Ok(frame)),
                    Arrival::Refused(id, _) => arrivals.push(Err(id)),
                    Arrival::Nothing => {}
                }
                assert!(inbox.received_bytes() < Header::BYTES + small.body.len());
            }
            assert_eq!(arrivals, [Err(1), Ok(small.clone())]);
        }
    }

    #[test]
    fn one_read_from_the_socket_fills_only_a_piece_of_a_large_buffer() {
        let mut inbox = Inbox { received: BytesMut::with_capacity(64 << 20), ..Inbox::default() };
        assert_eq!(inbox.room().chunk_mut().len(), MOST_RECEIVE_BYTES);
    }

    /// Receives `stream` as a connection does on a thread for appends, and counts the leases that it takes.
    fn receive_all(
        inbox: &mut Inbox,
        mut stream: &[u8],
        piece_bytes: usize,
    ) -> (Vec<Frame>, usize) {
        let (budget, mut frames, mut leases) = (Budget::new(192 << 20), Vec::new(), 0);
        let caller = Scope::Write("a".parse().unwrap()).into();
        while !stream.is_empty() {
            inbox.borrow_buffer();
            let mut room = inbox.room();
            let bytes = room.chunk_mut().len().min(piece_bytes).min(stream.len());
            assert!(bytes > 0, "a read into no room would look like the end of the stream");
            room.put_slice(stream.split_off(..bytes).unwrap());
            drop(room);
            let lease = |_: &[u8]| Some(Ok(budget.lease(&caller, CancellationToken::new())));
            while let Arrival::Frame(frame, lease) = inbox.next(lease).unwrap() {
                leases += usize::from(lease.is_some());
                assert!(lease.is_none() || !may_keep(&frame.body));
                frames.push(Frame { body: frame.body.to_vec().into(), ..frame });
            }
        }
        (frames, leases)
    }

    fn frame_of(bytes: usize) -> Frame {
        Frame { kind: 3, flags: 0, id: bytes as u64, body: vec![bytes as u8; bytes].into() }
    }

    #[test]
    fn frames_of_any_size_pass_through_the_threads_buffer_however_they_arrive() {
        let mut random = fastrand::Rng::with_seed(1);
        for piece_bytes in [1000, 65_483, usize::MAX] {
            let mut size = || (random.usize(..1 << 20)) >> random.u8(..12);
            let frames = Vec::from_iter((0..300).map(|_| frame_of(size())));
            let stream = Vec::from_iter(frames.iter().flat_map(Frame::encode));
            assert!(receive_all(&mut Inbox::default(), &stream, piece_bytes).0 == frames);
        }
    }

    #[test]
    fn only_one_connection_of_a_thread_keeps_a_large_frame_without_a_lease() {
        let (frame, mut first) = (frame_of(200 << 10).encode(), Inbox::default());
        let leases = |inbox: &mut Inbox, stream| receive_all(inbox, stream, 50 << 10).1;
        assert_eq!(leases(&mut first, &frame[..100 << 10]), 0);
        assert!(first.is_midway(), "a sender that stalls would keep the buffer for ever");
        assert_eq!(leases(&mut Inbox::default(), &frame), 1);
        assert_eq!(leases(&mut first, &frame[100 << 10..]), 0);
        assert_eq!(leases(&mut first, &frame[..10]), 0);
        first.shrink();
        assert_eq!(leases(&mut Inbox::default(), &frame), 0);
    }

    /// Has a frame of 64 MiB announced, and then `seconds` of it sent at 1 MiB a second.
    async fn receive_slowly(
        budget: &Budget,
        tenant: &str,
        seconds: usize,
    ) -> (Inbox, CancellationToken) {
        let (mut inbox, eviction) = (Inbox::default(), CancellationToken::new());
        let lease = |_: &[u8]| {
            Some(Ok(budget.lease(&Scope::Write(tenant.parse().unwrap()).into(), eviction.clone())))
        };
        inbox.received.put_slice(&Header { body_bytes: 64 << 20, ..Header::default() }.encode());
        inbox.next(lease).unwrap();
        for _ in 0..seconds {
            tokio::time::advance(Duration::from_secs(1)).await;
            inbox.received.put_bytes(0, 1 << 20);
            inbox.note_arrival(1 << 20);
            inbox.next(lease).unwrap();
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
