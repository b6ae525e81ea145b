//! One connection of the binary protocol.
//!
//! It starts on the threads for ingest, and moves to a reader's thread with its first read, and
//! later to another if that one has too much [load](crate::runtime::balancer). Each
//! request is tried at once, on the thread that read it, and most are answered there with no
//! wake-up. One that has to wait becomes a task, so it holds up no other. If it is a read, it then
//! takes turns in the thread's [backlog](crate::runtime::fair_scheduler), or in that of a thread with a shorter one.
//!
//! Everything is bounded. A client that does not take its answers is not read from, and one with
//! too many requests waiting is told `overloaded`.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::FutureExt;
use tidewell_access::serving::ConnectionLimiter;
use tidewell_memory::Charge;
use tidewell_net::{Listener, Stream};
use tidewell_protocol::wire::{
    CONNECTION_ID, Frame, GREETING, Operation, Pages, Request, Response,
};
use tidewell_types::Error;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::io::poll_read_buf;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::caller::Caller;
use crate::admission::load_shedder;
use crate::runtime::balancer::{Advice, Rate, WORK_PER_MISS};
use crate::runtime::fair_scheduler;
use crate::runtime::threads::ReadThread;
use crate::server::{Server, ServerRef};
use crate::wire::handler::{answer, refusal, too_many_waiting};
use crate::wire::inbox::{Arrival, Inbox};
use crate::wire::outbox::Outbox;

const GREETING_LIMIT: Duration = Duration::from_secs(10);
/// A client that takes no answer, stops within a large frame or has closed its side keeps its
/// share of memory this long.
const STALL_LIMIT: Duration = Duration::from_secs(10);
const FAREWELL_LIMIT: Duration = Duration::from_secs(2);
/// Answers are sent when this much is ready, and no request is read while more is unsent.
const UNSENT_BYTES: usize = 128 << 10;
/// A larger append would keep the connection's other tenants waiting for too long.
const INLINE_APPEND_BYTES: usize = 256 << 10;
/// The same on a thread that answers reads.
const INLINE_APPEND_BYTES_AMONG_READS: usize = 8 << 10;
/// What a waiting request takes beside its pages or entries.
const TASK_BYTES: usize = 2 << 10;

/// At most `limit` connections are served, so that the disk and the store keep their descriptors.
pub async fn accept_connections(server: Arc<Server>, mut listener: Listener, limit: usize) {
    let limiter = ConnectionLimiter::new(limit);
    loop {
        let (stream, _) = listener.accept().await;
        let permit = limiter.acquire().await;
        let (eviction, caller) = (permit.eviction(), Caller::new(&server.admission, permit));
        tokio::spawn(eviction.run_until_cancelled_owned(serve(server.clone(), stream, caller)));
    }
}

async fn serve(server: Arc<Server>, stream: Stream, caller: Caller) -> io::Result<()> {
    let mut stream = server.admission.keys.secure(stream).await?;
    stream.write_all(&GREETING).await?;
    stream.flush().await?;
    let mut greeting = [0; GREETING.len()];
    timeout(GREETING_LIMIT, stream.read_exact(&mut greeting)).await??;
    let mut connection = Connection {
        server: ServerRef::on(server),
        stream,
        inbox: Inbox::default(),
        outbox: Outbox::default(),
        tasks: JoinSet::new(),
        caller,
        reader: None,
        is_on_trial: false,
        advice: Advice::Stay,
        shared_reads: 0,
        rate: Rate::zero(Instant::now()),
    };
    if greeting != GREETING {
        let error = Error::invalid("this port speaks version 1 of Tidewell's binary protocol");
        return connection.refuse(error).await;
    }
    let mut stay = connection.stay().await?;
    while let Some(Stay(task)) = stay {
        stay = task.await??;
    }
    Ok(())
}

/// A connection's time on one reader, which ends with the next unless it has closed.
struct Stay(AbortOnDropHandle<io::Result<Option<Stay>>>);

struct Connection {
    server: ServerRef,
    stream: Stream,
    inbox: Inbox,
    outbox: Outbox,
    /// An answer stays charged until it is in the outbox.
    tasks: JoinSet<(u64, Response, [Charge; 2])>,
    caller: Caller,
    /// The thread that it has moved to.
    reader: Option<ReadThread>,
    /// Whether it was dealt to the reserve, in case it was one of a pool.
    is_on_trial: bool,
    advice: Advice,
    shared_reads: usize,
    rate: Rate,
}

impl Connection {
    /// Goes on until the conversation is over, or has moved to another thread.
    async fn stay(mut self) -> io::Result<Option<Stay>> {
        self.converse().await?.map(|(read, reader)| self.move_to(reader, read)).transpose()
    }

    fn move_to(self, reader: ReadThread, read: Frame) -> io::Result<Stay> {
        let is_on_trial = self.reader.is_none() && reader.is_reserve;
        let Connection { server, stream, inbox, outbox, tasks, caller, rate, .. } = self;
        let (stream, counted) = (stream.detach()?, reader.connections.charge(1));
        Ok(Stay(AbortOnDropHandle::new(reader.runtime.clone().spawn(async move {
            let (stream, reader, _counted) = (stream.attach()?, Some(reader), counted);
            let mut connection = Connection {
                server,
                stream,
                inbox,
                outbox,
                tasks,
                caller,
                reader,
                is_on_trial,
                advice: Advice::Stay,
                shared_reads: 0,
                rate,
            };
            connection.begin(&read);
            connection.stay().await
        }))))
    }

    /// The thread that a read should be begun on, unless it is this one.
    fn elsewhere(&self) -> Option<ReadThread> {
        match (&self.reader, self.advice) {
            (None, _) => Some(self.server.threads.idlest_reader().clone()),
            _ if self.is_on_trial && self.server.threads.is_crowded() => {
                Some(self.server.threads.idlest_reader().clone())
            }
            (_, Advice::MoveTo(number)) => Some(self.server.threads.reader(number).clone()),
            _ => None,
        }
    }

    /// Returns when the conversation is over, or with a read that belongs on another thread.
    async fn converse(&mut self) -> io::Result<Option<(Frame, ReadThread)>> {
        let mut client_finished = false;
        loop {
            let mut has_begun_any = false;
            while self.outbox.bytes() < UNSENT_BYTES {
                if let Some(finished) = self.tasks.try_join_next() {
                    let (id, response, _charges) = finished?;
                    self.outbox.push(id, response);
                    continue;
                }
                match self.inbox.next(|bytes| self.caller.lease(&self.server.admission, bytes)) {
                    Ok(Arrival::Frame(frame))
                        if frame.is_read()
                            && let Some(reader) = self.elsewhere() =>
                    {
                        return Ok(Some((frame, reader)));
                    }
                    Ok(Arrival::Frame(frame)) => {
                        has_begun_any = true;
                        self.begin(&frame);
                    }
                    Ok(Arrival::Refused(id, error)) => self.outbox.push(id, refusal(error)),
                    Ok(Arrival::Nothing) => break,
                    Err(why) => return self.refuse(Error::invalid(why)).await.map(|()| None),
                }
            }
            if self.outbox.bytes() >= UNSENT_BYTES {
                let meters = [&self.server.waiting_reads, &self.caller.waiting()[0]];
                let _unsent = meters.map(|meter| meter.charge(self.outbox.bytes() as u64));
                timeout(STALL_LIMIT, poll_fn(|context| self.poll_some_sent(context))).await??;
                // The thread's other connections, and its reads of the disk, get their turn.
                // Answers that tasks have finished had theirs, and would only pile up.
                if has_begun_any {
                    tokio::task::yield_now().await;
                }
                continue;
            }

            let may_be_gone = self.inbox.is_midway() || (client_finished && !self.tasks.is_empty());
            let news = poll_fn(|context| self.poll_news(context, &mut client_finished));
            let goes_on = match may_be_gone {
                true => Box::pin(timeout(STALL_LIMIT, news)).await.unwrap_or(Ok(false))?,
                false => news.await?,
            };
            if !goes_on {
                return Ok(None);
            }
            // A fast sender never lets the socket run dry, and a frame can be 64 MiB.
            if self.inbox.is_midway() {
                tokio::task::yield_now().await;
            }
        }
    }

    fn poll_some_sent(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let unsent = self.outbox.bytes();
        let _ = self.outbox.poll_send(&mut self.stream, context)?;
        if self.outbox.bytes() < unsent { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Sends while it waits for an answer or for input. False once there can be no more of either.
    fn poll_news(
        &mut self,
        context: &mut Context,
        client_finished: &mut bool,
    ) -> Poll<io::Result<bool>> {
        let all_sent = self.outbox.poll_send(&mut self.stream, context)?.is_ready();
        if let Poll::Ready(Some(finished)) = self.tasks.poll_join_next(context) {
            let (id, response, _charges) = finished?;
            self.outbox.push(id, response);
            return Poll::Ready(Ok(true));
        }
        if !*client_finished {
            let read = poll_read_buf(Pin::new(&mut self.stream), context, self.inbox.room())?;
            *client_finished = ready!(read) == 0;
            self.inbox.record_input();
            return Poll::Ready(Ok(true));
        }
        if all_sent && self.tasks.is_empty() { Poll::Ready(Ok(false)) } else { Poll::Pending }
    }

    fn begin(&mut self, frame: &Frame) {
        let id = frame.id;
        let (target, wait_ms, operation) = match Request::decode(frame) {
            Ok(Request::Tenant { target, wait_ms, operation }) => (target, wait_ms, operation),
            Ok(Request::Ping) => return self.outbox.push(id, Response::Pong),
            Ok(Request::Token(token)) => {
                let presented = self.caller.present(&self.server.admission, &token);
                return self.outbox.push(id, presented.map_or_else(refusal, |()| Response::Pong));
            }
            Err(why) => {
                let error = Error::invalid(format!("the request is malformed: {why}"));
                return self.outbox.push(id, refusal(error));
            }
        };
        let (bytes, is_heavy) = match &operation {
            Operation::Read { pages, .. } => (pages.len() * Pages::SLOT_BYTES, false),
            Operation::Append { entries, .. } => {
                let most = match self.reader {
                    Some(_) => INLINE_APPEND_BYTES_AMONG_READS,
                    None => INLINE_APPEND_BYTES,
                };
                (entries.len(), entries.len() > most)
            }
            Operation::Flush { .. } | Operation::Watch { .. } => (0, false),
        };
        let wait = Duration::from_millis(wait_ms.into());
        let wait = match self.caller.check(&self.server.admission, &target.tenant, &operation, wait)
        {
            Ok(wait) => wait,
            Err(error) => return self.outbox.push(id, refusal(error)),
        };
        if let Operation::Read { pages, .. } = &operation
            && !load_shedder::admits(&target.tenant, pages.len())
        {
            let error = Error::overloaded("this tenant is asking for more than its share");
            return self.outbox.push(id, refusal(error));
        }
        if let Operation::Read { pages, .. } = &operation {
            self.record_work(1 + pages.len());
        }
        // A caller may hold as much as is still free, so floods always leave room for others.
        let Server { config, waiting_reads, waiting_log, .. } = &*self.server;
        let (all, own) = match frame.is_read() {
            true => (waiting_reads, &self.caller.waiting()[0]),
            false => (waiting_log, &self.caller.waiting()[1]),
        };
        let may_wait = own.bytes() <= config.waiting_bytes().saturating_sub(all.bytes())
            || frame.is_read() && self.server.is_modest(&target.tenant, own, bytes as u64);
        // A caller that holds nothing always gets in, but a crowd of them must not hold megabytes each.
        if bytes > UNSENT_BYTES && (!may_wait || all.bytes() > 2 * config.waiting_bytes()) {
            return self.outbox.push(id, too_many_waiting());
        }
        let own_reader = self.reader.as_ref().filter(|_| frame.is_read());
        // Sharing costs two wake-ups, which only a read that others queue behind is worth.
        let is_shared = self.advice == Advice::Share
            && self.inbox.has_more()
            && own_reader.is_some()
            && may_wait;
        self.shared_reads = self.shared_reads.wrapping_add(is_shared.into());
        let sharer = is_shared.then(|| self.server.threads.sharer(self.shared_reads));
        let relief = sharer.or_else(|| self.server.threads.relief_for(own_reader?));
        // A read that is more than a copy must neither pass a backlog nor begin work for another thread.
        let is_put_off = is_heavy
            || sharer.is_some()
            || may_wait
                && (relief.is_some() || fair_scheduler::is_long())
                && self.server.is_slow_read(&target.tenant, &operation);
        let tenant = target.tenant.clone();
        let highest_lsn = self.caller.highest_lsn(&operation);
        let mut answer =
            Box::pin(answer(self.server.clone(), target, wait, may_wait, highest_lsn, operation));
        if !is_put_off && let Some(response) = answer.as_mut().now_or_never() {
            return self.outbox.push(id, response);
        }
        if !may_wait {
            return self.outbox.push(id, too_many_waiting());
        }

        let charges = [all, own].map(|meter| meter.charge((bytes + TASK_BYTES) as u64));
        let task = async move { (id, answer.await, charges) };
        match relief.or(own_reader) {
            Some(ReadThread { runtime, waiting, .. }) => {
                let counted = waiting.charge(1);
                let task = fair_scheduler::in_turns(tenant, task).inspect(|_| drop(counted));
                self.tasks.spawn_on(task, runtime)
            }
            None if is_heavy => self.tasks.spawn_on(task, &self.server.threads.ingest),
            None => self.tasks.spawn(task),
        };
        if frame.is_read() && !is_shared {
            self.record_work(WORK_PER_MISS);
        }
    }

    fn record_work(&mut self, work: usize) {
        if let Some(own) = &self.reader {
            let news = self.server.threads.record_read(own, &mut self.rate, work);
            self.advice = news.unwrap_or(self.advice);
        }
    }

    /// Says why the connection is closing.
    async fn refuse(&mut self, error: Error) -> io::Result<()> {
        self.outbox.push(CONNECTION_ID, refusal(error));
        let farewell = async {
            poll_fn(|context| self.outbox.poll_send(&mut self.stream, context)).await?;
            // Closing with input unread would reset the connection, and the client might miss this.
            self.stream.shutdown().await?;
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.map(drop)
        };
        timeout(FAREWELL_LIMIT, farewell).await?
    }
}
