//! One connection of the binary protocol: its socket, and the thread that it runs on.
//!
//! A connection starts on the threads for ingest. It moves to a read thread with its first read, or to a
//! thread for appends with its first append, and later to another of the kind if the [balancer](crate::runtime::balancer) says so. It works in turns: it
//! receives once, does a bounded amount of work on its [`Requests`], sends, and lets the thread's
//! other connections run. Connections with a backlog take turns, and between any two of those turns
//! the thread serves every connection that was idle, as FQ-CoDel serves sparse flows first. So a calm
//! connection waits for one turn of a flood, however many connections the flood has.
//!
//! Everything is bounded. A client that does not take its answers is not read from, and nor is one
//! that has many reads queued for the processor. What a connection still keeps for its socket after a
//! turn is charged to its caller. If the caller has no room for more, or has shown no token, the
//! connection is *frugal*: it keeps one answer and a few KB of input at a time, which the bound on
//! connections allows for. So whoever leaves answers untaken slows down only their own connections.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::OptionFuture;
use tidewell_auth::serving::{ConnectionLimiter, STALL_LIMIT, patience};
use tidewell_cache::drive_disk_reads;
use tidewell_net::{Listener, Stream, WriteTimeout};
use tidewell_protocol::http::ClusterQuery;
use tidewell_protocol::wire::{CONNECTION_ID, Frame, GREETING, Request};
use tidewell_resources::PROCESS_MEMORY;
use tidewell_types::Error;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};
use tokio_util::io::poll_read_buf;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::budget::{Reservation, WaitKind};
use crate::admission::caller::Caller;
use crate::runtime::balancer::{ConnectionLoad, TurnCost};
use crate::runtime::threads::ReadThread;
use crate::server::{Server, ServerRef};
use crate::wire::handler::refusal;
use crate::wire::inbox::{Arrival, Inbox};
use crate::wire::prefetch::Prefetched;
use crate::wire::requests::Requests;

const GREETING_LIMIT: Duration = Duration::from_secs(10);
const FAREWELL_LIMIT: Duration = Duration::from_secs(2);

/// At most `limit` connections are served, so that the disk and the store keep their descriptors.
pub async fn accept_connections(server: Arc<Server>, mut listener: Listener, limit: usize) {
    let limiter = ConnectionLimiter::new(limit);
    loop {
        let (stream, peer) = listener.accept().await;
        let permit = limiter.acquire(peer.ip()).await;
        let (eviction, caller) = (permit.eviction(), Caller::new(&server.admission, permit));
        tokio::spawn(eviction.run_until_cancelled_owned(serve(server.clone(), stream, caller)));
    }
}

async fn serve(server: Arc<Server>, mut stream: Stream, caller: Caller) -> io::Result<()> {
    caller.permit().turn_to_shake_hands(stream.readable()).await;
    let mut stream = server.admission.keys.secure(stream).await?;
    stream.write_all(&GREETING).await?;
    stream.flush().await?;
    let mut greeting = [0; GREETING.len()];
    timeout(GREETING_LIMIT, stream.read_exact(&mut greeting)).await??;
    let requests = Requests::new(ServerRef::on(server), caller);
    let mut connection = Connection::new(stream, Inbox::default(), requests);
    if greeting != GREETING {
        let error = Error::invalid("this port speaks version 2 of Tidewell's binary protocol");
        return connection.refuse(error).await;
    }
    let mut moved = connection.run().await?;
    while let Some(Moved(task)) = moved {
        moved = task.await??;
    }
    Ok(())
}

/// The task that runs a connection on its new thread. It ends when the connection closes or moves on.
struct Moved(AbortOnDropHandle<io::Result<Option<Moved>>>);

/// How a turn ended.
enum Turn {
    /// The connection has used up its turn, and may have more to do.
    UsedUp,
    /// The client has shown a sign of life, or a large frame has begun or ended.
    Progressed,
    /// This request, and the connection with it, belongs on another thread.
    MoveWith(Frame, ReadThread),
    /// A frame is garbled or too long, so the start of the next one cannot be found. Or the client
    /// means another cluster.
    Refused(Error),
    /// The client has closed its side, and has been sent every answer.
    Finished,
}

struct Connection {
    socket: WriteTimeout,
    inbox: Inbox,
    requests: Requests,
    /// Pays for what it keeps for its socket.
    buffers: Option<[Reservation; 2]>,
    /// How long it has waited for the large frame that is arriving.
    waited_for_frame: Duration,
    has_client_closed: bool,
    /// The thread that it is tied to, if any.
    thread: Option<ReadThread>,
    /// The thread that it will move to with its next request of that thread's kind.
    next_thread: Option<ReadThread>,
    load: ConnectionLoad,
}

impl Connection {
    fn new(stream: Stream, inbox: Inbox, requests: Requests) -> Connection {
        Connection {
            socket: WriteTimeout::new(stream, STALL_LIMIT),
            inbox,
            requests,
            buffers: None,
            waited_for_frame: Duration::ZERO,
            has_client_closed: false,
            thread: None,
            next_thread: None,
            load: ConnectionLoad::new(Instant::now()),
        }
    }

    /// Takes turns until the connection closes, or has moved to another thread.
    async fn run(mut self) -> io::Result<Option<Moved>> {
        loop {
            let may_be_gone = self.inbox.is_midway() || self.has_client_closed;
            let turn = match may_be_gone {
                true => Box::pin(self.take_turn_unless_gone()).await,
                false => poll_fn(|context| self.poll_timed_turn(context)).await,
            };
            match turn? {
                Turn::UsedUp => self.give_way().await?,
                // A fast sender never lets the socket run dry, and a frame can be 64 MiB.
                Turn::Progressed if self.inbox.is_midway() => self.give_way().await?,
                Turn::Progressed => {}
                Turn::MoveWith(frame, thread) => return self.move_to(thread, frame).map(Some),
                Turn::Refused(error) => return self.refuse(error).await.map(|()| None),
                Turn::Finished => return Ok(None),
            }
            if self.inbox.is_midway() || self.requests.has_log_in_progress() {
                PROCESS_MEMORY.wait_for_room().await;
            }
        }
    }

    /// Fails if the client is too slow with a large frame, or has closed its side and gets no answer.
    async fn take_turn_unless_gone(&mut self) -> io::Result<Turn> {
        let (began, waited) = (Instant::now(), self.waited_for_frame);
        let limit = patience(self.inbox.received_bytes(), waited);
        let turn = timeout(limit, poll_fn(|context| self.poll_timed_turn(context))).await?;
        self.waited_for_frame =
            if self.inbox.is_midway() { waited + began.elapsed() } else { Duration::ZERO };
        turn
    }

    /// Tells the balancer how long the turn took.
    fn poll_timed_turn(&mut self, context: &mut Context) -> Poll<io::Result<Turn>> {
        let (began, mut work) = (Instant::now(), Duration::ZERO);
        self.requests.caller.sweep_tokens(&self.requests.server.admission, context);
        self.decide_frugality();
        let turn = self.poll_turn(context, began, &mut work);
        self.charge_buffers();
        if let Some(thread) = &self.thread
            && self.next_thread.is_none()
        {
            let threads = &self.requests.server.threads;
            let storage_reads = self.requests.storage_reads();
            let cost = TurnCost { began, ended: Instant::now(), work, storage_reads };
            self.next_thread = threads.record_turn(thread, &mut self.load, cost);
        }
        turn
    }

    fn decide_frugality(&mut self) {
        let Requests { server, caller, outbox, .. } = &mut self.requests;
        let is_frugal = !caller.has_room_for_buffers(&server.admission);
        (outbox.is_frugal, self.inbox.is_frugal) = (is_frugal, is_frugal);
        self.socket.stream.set_frugal(is_frugal);
    }

    /// Charges the caller for what the connection keeps now, which is usually nothing.
    fn charge_buffers(&mut self) {
        let Requests { server, caller, outbox, .. } = &self.requests;
        let (active_bytes, unsent_bytes) = outbox.kept_bytes();
        let socket_bytes = unsent_bytes + self.inbox.kept_bytes() + self.socket.stream.kept_bytes();
        self.buffers = (active_bytes + socket_bytes > 0 && !caller.is_stranger()).then(|| {
            let holder = caller.holdings_for_answers();
            [(WaitKind::ActiveRead, active_bytes), (WaitKind::Socket, socket_bytes)]
                .map(|(kind, bytes)| server.admission.waiting.reserve(kind, &holder, bytes))
        });
    }

    /// Ends the charge first, so that a client which has its answers is no longer charged for them.
    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.buffers = None;
        self.requests.outbox.poll_send(&mut self.socket, context)
    }

    /// Sets `work` to the time that went to requests.
    fn poll_turn(
        &mut self,
        context: &mut Context,
        mut now: Instant,
        work: &mut Duration,
    ) -> Poll<io::Result<Turn>> {
        let watched = (self.inbox.is_midway(), self.has_client_closed);
        // Most turns begin with an arrival. WAL is left to the end of a turn, and then waits for memory.
        if self.inbox.received().is_empty()
            && !self.requests.has_log_in_progress()
            && self.receive(context)?
        {
            now = Instant::now();
        }
        // Reads of the disk that have ended are answered in the same write as the arrivals.
        let end = drive_disk_reads(|| match self.admit_arrivals(now) {
            end @ (None | Some(Turn::UsedUp)) => self.requests.work(context, now).map(|()| end),
            end => Ok(end),
        });
        *work = now.elapsed();
        let may_have_frames = match end? {
            None => false,
            Some(Turn::UsedUp) => true,
            Some(end) => return Poll::Ready(Ok(end)),
        };
        let is_used_up = self.requests.is_turn_over();
        let unsent = self.requests.outbox.bytes();
        let is_all_sent = self.poll_send(context)?.is_ready();
        let has_received = !may_have_frames && self.receive(context)?;
        if is_used_up {
            return Poll::Ready(Ok(Turn::UsedUp));
        }
        if has_received || watched != (self.inbox.is_midway(), self.has_client_closed) {
            return Poll::Ready(Ok(Turn::Progressed));
        }
        if self.has_client_closed && is_all_sent && self.requests.are_all_answered() {
            return Poll::Ready(Ok(Turn::Finished));
        }
        if self.has_client_closed && self.requests.outbox.bytes() < unsent {
            return Poll::Ready(Ok(Turn::Progressed));
        }
        self.requests.begin_turn();
        Poll::Pending
    }

    /// Admits every whole frame that has been received, unless one of them ends the turn.
    ///
    /// Reads are still queued when the turn is over, so that they can be ordered. Any frame that then
    /// takes more than that is the last, and the rest stay in the inbox.
    fn admit_arrivals(&mut self, now: Instant) -> Option<Turn> {
        let mut prefetched = Prefetched::default();
        loop {
            if self.is_among_appends() {
                let coming = Request::peek_appends(self.inbox.received());
                prefetched.before_append(&self.requests.server.host, coming);
            } else if self.requests.runs_arrivals_at_once() && !self.requests.caller.is_stranger() {
                let coming = Request::peek_reads(self.inbox.received());
                prefetched.before_read(&self.requests.server.host, coming);
            }
            let (was_over, unsent) = (self.requests.is_turn_over(), self.requests.outbox.bytes());
            let mut is_read = false;
            let Requests { server, caller, outbox, .. } = &mut self.requests;
            match self.inbox.next(|start| caller.lease(&server.admission, start)) {
                Ok(Arrival::Frame(frame, lease)) => {
                    let named = ClusterQuery { cluster: frame.named_cluster() };
                    if named.cluster.is_some()
                        && let Err(error) = named.check(server.config.cluster_id)
                    {
                        return Some(Turn::Refused(error));
                    }
                    is_read = frame.is_read();
                    // A large read is malformed, and its frame must not outlive its lease.
                    if lease.is_none()
                        && let Some(thread) = self.thread_for(&frame)
                    {
                        return Some(Turn::MoveWith(frame, thread));
                    }
                    self.requests.admit(&frame, lease, now);
                }
                Ok(Arrival::Refused(id, error)) => outbox.push(id, refusal(error)),
                Ok(Arrival::Nothing) => return None,
                Err(why) => return Some(Turn::Refused(why.into())),
            }
            if was_over && (!is_read || self.requests.outbox.bytes() > unsent) {
                return Some(Turn::UsedUp);
            }
        }
    }

    fn is_among_appends(&self) -> bool {
        self.thread.as_ref().is_some_and(|thread| !thread.answers_reads)
    }

    /// The thread that it should move to with `frame`, if any. One that has read stays among reads.
    #[inline]
    fn thread_for(&mut self, frame: &Frame) -> Option<ReadThread> {
        let is_read = frame.is_read();
        match self.thread.as_ref().map(|own| own.answers_reads) {
            _ if !is_read && !frame.is_append() => None,
            None if !is_read && self.requests.caller.is_stranger() => None,
            Some(answers_reads) if answers_reads == is_read => self.next_thread.take(),
            Some(true) => None,
            Some(false) | None => self.requests.server.threads.least_connected(is_read).cloned(),
        }
    }

    /// Reads from the socket once, if there is room. If that finds nothing, `context` is woken when
    /// there is more.
    fn receive(&mut self, context: &mut Context) -> io::Result<bool> {
        if self.has_client_closed || !self.requests.has_room_for_arrivals() {
            return Ok(false);
        }
        if self.is_among_appends() {
            self.inbox.borrow_buffer();
        }
        let read = poll_read_buf(Pin::new(&mut self.socket), context, &mut self.inbox.room())?;
        self.has_client_closed = read == Poll::Ready(0);
        match read {
            Poll::Ready(bytes) => self.inbox.note_arrival(bytes),
            Poll::Pending => self.inbox.shrink(),
        }
        Ok(read.is_ready())
    }

    /// Waits until the socket has taken enough of the answers, and until the thread's other
    /// connections and its reads of the disk have had a turn.
    async fn give_way(&mut self) -> io::Result<()> {
        let has_room = poll_fn(|context| {
            if self.requests.outbox.is_full() {
                self.requests.finish_begun_reads(context, Instant::now());
                let _ = self.poll_send(context)?;
                self.charge_buffers();
            }
            if self.requests.outbox.is_full() {
                Poll::Pending
            } else {
                Poll::Ready(io::Result::Ok(()))
            }
        });
        has_room.await?;
        // The runtime looks at its sockets before it resumes a task that has yielded.
        let _next_in_line =
            OptionFuture::from(self.thread.as_ref().map(|it| it.backlogged.lock())).await;
        tokio::task::yield_now().await;
        self.requests.begin_turn();
        Ok(())
    }

    fn move_to(self, thread: ReadThread, frame: Frame) -> io::Result<Moved> {
        let Connection { socket, inbox, mut requests, load, .. } = self;
        let (stream, counted) = (socket.stream.detach()?, thread.connections.charge(1));
        Ok(Moved(AbortOnDropHandle::new(thread.runtime.clone().spawn(async move {
            let _counted = counted;
            requests.is_among_reads = thread.answers_reads;
            requests.admit(&frame, None, Instant::now());
            drop(frame);
            let connection = Connection::new(stream.attach()?, inbox, requests);
            Connection { thread: Some(thread), load, ..connection }.run().await
        }))))
    }

    /// Says why the connection is closing.
    async fn refuse(&mut self, error: Error) -> io::Result<()> {
        let outbox = &mut self.requests.outbox;
        outbox.push(CONNECTION_ID, refusal(error));
        let farewell = async {
            poll_fn(|context| outbox.poll_send(&mut self.socket, context)).await?;
            // Closing with input unread would reset the connection, and the client might miss this.
            self.socket.shutdown().await?;
            tokio::io::copy(&mut self.socket, &mut tokio::io::sink()).await.map(drop)
        };
        timeout(FAREWELL_LIMIT, farewell).await?
    }
}
