//! What a connection's callers and its driver share: the outbox and the table of waiting calls.
//!
//! The outbox holds whole frames, and takes no more once it is full. A call leaves the table only
//! through its own [`Ticket`], and its id holds a serial number as well as its place in the table,
//! so the late response to an abandoned call never reaches the next call in that place.
//!
//! A tenant's read that the [`SendWindow`] does not admit waits in the table with its request, and
//! the driver sends it when its turn comes. Its caller is not woken for that.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use slab::Slab;
use tidewell_protocol::wire::{Operation, Request, Response};
use tidewell_types::ErrorCode;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::liveness::transfer_time;
use super::send_window::{MOST_PAGES_COUNTED, Receipt, SendWindow};
use crate::adaptive_lifo::{Origin, QueueKey};

const OUTBOX_BYTES: usize = 4 << 20;
/// Ids that no call has, because their serial number is 0: the ping that asks whether the server is
/// alive, and the window's probe.
pub(super) const PING_ID: u64 = 1;
const PROBE_ID: u64 = 2;

/// How a tenant's read differs from other calls.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadOptions {
    /// Decides its turn if it has to wait for the window.
    pub origin: Origin,
    pub was_refused: bool,
    pub now: Instant,
    /// When its caller wants to hear that it is slow.
    pub reminder: Instant,
}

/// Why a call has no response. Either way, the server may have carried the request out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConnectionError {
    /// The connection could not be made, broke, fell silent or carried nonsense.
    #[error("{0}")]
    Failed(Arc<str>),
    /// The call's deadline passed. The connection goes on.
    #[error("no answer came before the deadline")]
    TimedOut,
}

/// Where a connection is in its life.
#[derive(Clone, Debug)]
pub(crate) enum Health {
    Connecting,
    /// With the work, in pages, that the server has not reached yet.
    Open {
        unreached: u64,
    },
    Failed {
        error: ConnectionError,
        at: Instant,
        was_silent: bool,
    },
}

#[derive(Debug)]
pub(super) struct Link {
    pub address: Box<str>,
    state: Mutex<State>,
    room: Notify,
}

#[derive(Debug)]
struct State {
    health: Health,
    outbox: BytesMut,
    /// Whether reads are sent with the flag that lets the server pack their pages.
    accepts_packed_pages: bool,
    /// Whether a ping is overdue, which makes every call slow until the next answer.
    is_in_doubt: bool,
    calls: Slab<Call>,
    serial: NonZeroU32,
    /// The [alarm](Call::alarm) and key of each call whose deadline has not been seen to pass.
    alarms: BTreeSet<(Instant, usize)>,
    driver: Option<Waker>,
    /// Its reads are keys of `calls`.
    window: SendWindow<usize>,
}

impl State {
    fn remove_call(&mut self, key: usize) {
        let call = self.calls.remove(key);
        self.alarms.remove(&(call.alarm(), key));
        if let Some(unsent) = call.unsent {
            self.window.cancel(unsent.place);
        }
    }

    /// Moves the reads that the window lets through into the outbox.
    fn send_waiting_reads(&mut self, now: Instant) {
        while let Some((key, receipt)) = self.window.send_next(now) {
            let call = &mut self.calls[key];
            call.receipt = receipt;
            let Some(mut unsent) = call.unsent.take() else { continue };
            let left = call.deadline.saturating_duration_since(now);
            if let Request::Tenant { wait_ms, .. } = &mut unsent.request {
                *wait_ms = left.as_millis().min((*wait_ms).into()) as u32;
            }
            unsent.request.encode_with(call.id, self.accepts_packed_pages, &mut self.outbox);
        }
        if self.window.send_probe() {
            Request::Ping.encode(PROBE_ID, &mut self.outbox);
        }
    }
}

/// A read that waits for the window.
#[derive(Debug)]
struct Unsent {
    place: QueueKey,
    request: Request,
}

#[derive(Debug)]
struct Call {
    id: u64,
    unsent: Option<Box<Unsent>>,
    receipt: Receipt,
    transfer_time: Duration,
    deadline: Instant,
    /// When the caller wants to hear that the call is slow, until it has been told.
    reminder: Option<Instant>,
    is_slow: bool,
    waker: Option<Waker>,
    outcome: Option<Result<Response, ConnectionError>>,
}

impl Call {
    /// When the driver must next look at the call.
    fn alarm(&self) -> Instant {
        self.reminder.map_or(self.deadline, |reminder| reminder.min(self.deadline))
    }

    /// Fails the call if its deadline has passed, or else calls it slow if its reminder has.
    fn keep_time(&mut self, now: Instant) -> Option<Waker> {
        if self.deadline <= now {
            return self.settle(Err(ConnectionError::TimedOut));
        }
        self.reminder.take_if(|reminder| *reminder <= now)?;
        self.is_slow = true;
        self.waker.take()
    }

    fn settle(&mut self, outcome: Result<Response, ConnectionError>) -> Option<Waker> {
        self.outcome.get_or_insert(outcome);
        self.waker.take()
    }
}

/// What the driver learns each time that it runs.
pub(super) struct Agenda {
    /// Whether requests were left in the outbox, because earlier ones are still being sent.
    pub more_to_send: bool,
    pub first_deadline: Option<Instant>,
    /// When the window may let more reads through without an answer.
    pub window_alarm: Option<Instant>,
}

impl Link {
    pub fn new(address: &str) -> Self {
        let state = State {
            health: Health::Connecting,
            outbox: BytesMut::new(),
            accepts_packed_pages: false,
            is_in_doubt: false,
            calls: Slab::new(),
            serial: NonZeroU32::MIN,
            alarms: BTreeSet::new(),
            driver: None,
            window: SendWindow::new(),
        };
        Link { address: address.into(), state: Mutex::new(state), room: Notify::new() }
    }

    pub fn health(&self) -> Health {
        match &*self.state.lock() {
            State { health: Health::Open { .. }, calls, window, .. } => {
                Health::Open { unreached: if calls.is_empty() { 0 } else { window.queue_length() } }
            }
            other => other.health.clone(),
        }
    }

    /// Queues a request, unless the outbox is full.
    pub fn submit(
        &self,
        request: &Request,
        deadline: Instant,
        read: Option<ReadOptions>,
    ) -> Result<Option<Ticket<'_>>, ConnectionError> {
        let mut state = self.state.lock();
        let full = state.outbox.len() >= OUTBOX_BYTES;
        match &state.health {
            Health::Failed { error, .. } => return Err(error.clone()),
            _ if full => return Ok(None),
            _ => {}
        }
        state.serial = state.serial.checked_add(1).unwrap_or(NonZeroU32::MIN);
        let id = u64::from(state.serial.get()) << 32 | state.calls.vacant_key() as u64;
        let mut call = Call {
            id,
            unsent: None,
            receipt: Receipt::default(),
            transfer_time: match request {
                Request::Tenant { operation, .. } => transfer_time(operation),
                _ => Duration::ZERO,
            },
            deadline,
            reminder: read.map(|read| read.reminder),
            is_slow: state.is_in_doubt,
            waker: None,
            outcome: None,
        };
        match read {
            Some(ReadOptions { origin, was_refused, now, .. })
                if !state.window.admits(origin.began, now) =>
            {
                let (place, key) = (QueueKey { origin, serial: id }, state.calls.vacant_key());
                state.window.enqueue(place, key, work(request), was_refused);
                call.unsent = Some(Box::new(Unsent { place, request: request.clone() }));
            }
            _ => {
                call.receipt = state.window.send(work(request));
                request.encode_with(id, state.accepts_packed_pages, &mut state.outbox);
            }
        }
        let alarm = call.alarm();
        let key = state.calls.insert(call);
        state.alarms.insert((alarm, key));
        let driver = state.driver.take();
        drop(state);
        driver.into_iter().for_each(Waker::wake);
        Ok(Some(Ticket { link: self, key: Some(key) }))
    }

    pub fn accept_packed_pages(&self) {
        self.state.lock().accepts_packed_pages = true;
    }

    /// Waits until the outbox is not full.
    pub async fn room(&self) {
        let emptied = self.room.notified();
        if self.state.lock().outbox.len() >= OUTBOX_BYTES {
            emptied.await;
        }
    }

    /// Has the driver woken by the next request, and gives it the outbox if `sending` is empty.
    /// Returns `None` once the connection is closed.
    pub fn check_in(&self, driver: &Waker, sending: &mut BytesMut, now: Instant) -> Option<Agenda> {
        let mut state = self.state.lock();
        if let Health::Failed { .. } = state.health {
            return None;
        }
        state.driver.get_or_insert_with(|| driver.clone());
        state.send_waiting_reads(now);
        if sending.is_empty() && !state.outbox.is_empty() {
            std::mem::swap(sending, &mut state.outbox);
            if sending.len() >= OUTBOX_BYTES {
                self.room.notify_waiters();
            }
        }
        let more_to_send = !state.outbox.is_empty();
        Some(Agenda {
            more_to_send,
            first_deadline: state.alarms.first().map(|&(alarm, _)| alarm),
            window_alarm: state.window.alarm(),
        })
    }

    pub fn greeted(&self) {
        let mut state = self.state.lock();
        if let Health::Connecting = state.health {
            state.health = Health::Open { unreached: 0 };
        }
    }

    /// Gives a response to the call with this id, if it still waits.
    pub fn answer(&self, id: u64, response: Response) {
        let mut state = self.state.lock();
        state.is_in_doubt = false;
        if id == PROBE_ID {
            state.window.record_probe_answer();
        }
        let is_overload = matches!(&response, Response::Refused { error, .. } if error.code == ErrorCode::Overloaded);
        let call = state.calls.get_mut(id as u32 as usize).filter(|call| call.id == id);
        // The receipt is taken, so that a second answer to one call is not counted.
        let (receipt, waker) = call
            .map(|call| (std::mem::take(&mut call.receipt), call.settle(Ok(response))))
            .unwrap_or_default();
        if is_overload {
            state.window.record_overload(receipt, Instant::now());
        } else {
            state.window.record_answer(receipt);
        }
        let driver = if state.window.has_waiting_reads() { state.driver.take() } else { None };
        drop(state);
        waker.into_iter().chain(driver).for_each(Waker::wake);
    }

    /// Tells the callers that a ping is overdue.
    pub fn doubt(&self) {
        let mut state = self.state.lock();
        state.is_in_doubt = true;
        let wakers = Vec::from_iter(state.calls.iter_mut().filter_map(|(_, call)| {
            call.is_slow = true;
            call.waker.take()
        }));
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
    }

    pub fn is_in_doubt(&self) -> bool {
        self.state.lock().is_in_doubt
    }

    pub fn has_calls(&self) -> bool {
        !self.state.lock().calls.is_empty()
    }

    /// How long the next of the unanswered requests may take to reach the server. Its answer is a
    /// sign of life, so the times of those behind it are not added.
    pub fn transfer_time(&self) -> Duration {
        let state = self.state.lock();
        state.calls.iter().map(|(_, call)| call.transfer_time).max().unwrap_or_default()
    }

    /// Fails the calls whose deadline has passed, and tells the callers whose reminder has.
    pub fn expire(&self, now: Instant) {
        let mut state = self.state.lock();
        let State { alarms, calls, .. } = &mut *state;
        let mut wakers = Vec::new();
        while let Some(&(_, key)) = alarms.first().filter(|(alarm, _)| *alarm <= now) {
            alarms.pop_first();
            let call = &mut calls[key];
            wakers.extend(call.keep_time(now));
            if call.deadline > now {
                alarms.insert((call.alarm(), key));
            }
        }
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Fails every call, now and from now on. The first reason given is the one that is kept.
    pub fn close(&self, reason: &str, was_silent: bool) {
        let mut state = self.state.lock();
        if let Health::Failed { .. } = state.health {
            return;
        }
        let message = format!("the connection to {} failed: {reason}", self.address);
        let error = ConnectionError::Failed(message.into());
        let mut wakers: Vec<_> = state
            .calls
            .iter_mut()
            .filter_map(|(_, call)| call.settle(Err(error.clone())))
            .collect();
        wakers.extend(state.driver.take());
        state.health = Health::Failed { error, at: Instant::now(), was_silent };
        state.outbox = BytesMut::new();
        drop(state);
        self.room.notify_waiters();
        wakers.into_iter().for_each(Waker::wake);
    }
}

/// About how many pages the server could read in the time that `request` takes it.
fn work(request: &Request) -> u64 {
    match request {
        Request::Tenant { operation: Operation::Read { pages, .. }, .. } => {
            MOST_PAGES_COUNTED.min(pages.len() as u64)
        }
        Request::Tenant { operation: Operation::Append { entries, .. }, .. } => {
            entries.len().div_ceil(4 << 10) as u64
        }
        _ => 0,
    }
}

/// A call's place in the table, which it gives up when it is answered or dropped.
pub(crate) struct Ticket<'a> {
    link: &'a Link,
    key: Option<usize>,
}

impl Ticket<'_> {
    /// Waits for the call's response.
    pub async fn response(&mut self) -> Result<Response, ConnectionError> {
        loop {
            if let Some(outcome) = self.response_unless_slow().await {
                return outcome;
            }
        }
    }

    /// The same, but returns `None` once if the call's reminder comes first. The call then goes on.
    pub fn response_unless_slow(
        &mut self,
    ) -> impl Future<Output = Option<Result<Response, ConnectionError>>> {
        poll_fn(|context| self.poll(context))
    }

    fn poll(&mut self, context: &Context) -> Poll<Option<Result<Response, ConnectionError>>> {
        let key = self.key.expect("a call is not polled after it has ended");
        let mut state = self.link.state.lock();
        let call = &mut state.calls[key];
        let Some(outcome) = call.outcome.take() else {
            if std::mem::take(&mut call.is_slow) {
                return Poll::Ready(None);
            }
            call.waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        state.remove_call(key);
        self.key = None;
        Poll::Ready(Some(outcome))
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        if let Some(key) = self.key {
            self.link.state.lock().remove_call(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_protocol::wire::{Operation, Target};
    use tidewell_types::{Digest, Mark};

    use super::*;

    #[test]
    fn the_appends_of_many_writers_put_a_ping_off_no_longer_than_one_does() {
        let (tenant, (incarnation, generation)) = ("t".parse().unwrap(), Default::default());
        let entries = vec![0; 64 << 10].into();
        let operation = Operation::Append {
            previous: Mark::default(),
            end_digest: Digest(0),
            part: None,
            flush: tidewell_protocol::wire::Flush::Later,
            entries,
        };
        let (of_one, target) =
            (transfer_time(&operation), Target { tenant, incarnation, generation });
        let (request, link) = (Request::Tenant { target, wait_ms: 0, operation }, Link::new("a:1"));
        let submit = |()| link.submit(&request, Instant::now() + of_one, None).unwrap().unwrap();
        let _unanswered = [(); 3].map(submit);
        assert_eq!(link.transfer_time(), of_one);
    }

    #[test]
    fn calls_expire_in_the_order_of_their_deadlines_and_leave_no_alarm_behind() {
        let link = Link::new("a:1");
        let began = Instant::now();
        let at = |seconds| began + Duration::from_secs(seconds);
        let submit = |seconds| link.submit(&Request::Ping, at(seconds), None).unwrap().unwrap();
        let has_timed_out = |ticket: &mut Ticket| {
            let polled = ticket.poll(&Context::from_waker(Waker::noop()));
            matches!(polled, Poll::Ready(Some(Err(ConnectionError::TimedOut))))
        };
        // The next call takes this one's place in the table, and must not inherit its deadline.
        drop(submit(1));
        let [mut late, mut early, abandoned] = [5, 2, 9].map(submit);

        link.expire(at(2));
        assert!(has_timed_out(&mut early) && !has_timed_out(&mut late));
        link.expire(at(5));
        assert!(has_timed_out(&mut late));
        drop(abandoned);
        assert!(link.state.lock().alarms.is_empty());
    }
}
