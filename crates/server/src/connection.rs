//! One connection of the binary protocol.
//!
//! It starts on the threads for ingest, and moves to a reader's thread with its first read. Each
//! request is tried at once, on the thread that read it, and most are answered there with no
//! wake-up. One that has to wait becomes a task, so it holds up no other.
//!
//! Everything is bounded. A client that does not take its answers is not read from, and one with
//! too many requests waiting is told `overloaded`.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use tidewell_net::{Listener, Stream};
use tidewell_protocol::wire::{
    CONNECTION_ID, Frame, GREETING, Operation, Pages, Request, Response,
};
use tidewell_residency::{Charge, Meter};
use tidewell_types::Error;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::io::poll_read_buf;

use crate::answer::{answer, refusal, too_many_waiting};
use crate::outbox::Outbox;
use crate::server::Server;

const GREETING_LIMIT: Duration = Duration::from_secs(10);
/// A client that takes no answer, or has closed its side, keeps its share of memory this long.
const STALL_LIMIT: Duration = Duration::from_secs(10);
const FAREWELL_LIMIT: Duration = Duration::from_secs(2);
/// Answers are sent when this much is ready, and no request is read while more is unsent.
const UNSENT_BYTES: usize = 128 << 10;
const RECEIVE_BYTES: usize = 16 << 10;
/// A larger append would keep the connection's other tenants waiting for too long.
const INLINE_APPEND_BYTES: usize = 256 << 10;
/// The same on a thread that answers reads.
const INLINE_APPEND_BYTES_AMONG_READS: usize = 8 << 10;
/// What a waiting request takes beside its pages or entries.
const TASK_BYTES: usize = 2 << 10;

/// Connections beyond `limit` wait to be accepted, so the disk and the store keep their descriptors.
pub async fn accept_connections(server: Arc<Server>, mut listener: Listener, limit: usize) {
    let places = Arc::new(Semaphore::new(limit));
    while let Ok(place) = places.clone().acquire_owned().await {
        let (stream, _) = listener.accept().await;
        tokio::spawn(serve(server.clone(), stream).map(move |_| drop(place)));
    }
}

async fn serve(server: Arc<Server>, mut stream: Stream) -> io::Result<()> {
    stream.write_all(&GREETING).await?;
    let mut greeting = [0; GREETING.len()];
    timeout(GREETING_LIMIT, stream.read_exact(&mut greeting)).await??;
    let mut connection = Connection {
        server,
        stream,
        received: BytesMut::new(),
        outbox: Outbox::default(),
        tasks: JoinSet::new(),
        waiting: Default::default(),
        inline_append_bytes: INLINE_APPEND_BYTES,
    };
    if greeting != GREETING {
        let error = Error::invalid("this port speaks version 1 of Tidewell's binary protocol");
        return connection.refuse(error).await;
    }
    if let Some(first_read) = connection.converse(Frame::is_read).await? {
        let Connection { server, stream, received, outbox, tasks, waiting, .. } = connection;
        let (stream, threads) = (stream.detach()?, server.threads.clone());
        let (reader, _counted) = threads.idlest_reader();
        let moved = reader.spawn(async move {
            let stream = stream.attach()?;
            let inline_append_bytes = INLINE_APPEND_BYTES_AMONG_READS;
            let mut connection = Connection {
                server,
                stream,
                received,
                outbox,
                tasks,
                waiting,
                inline_append_bytes,
            };
            connection.begin(&first_read);
            connection.converse(|_| false).await
        });
        moved.await??;
    }
    Ok(())
}

struct Connection {
    server: Arc<Server>,
    stream: Stream,
    received: BytesMut,
    outbox: Outbox,
    /// An answer stays charged until it is in the outbox.
    tasks: JoinSet<(u64, Response, [Charge; 2])>,
    /// This connection's share of [`Server::waiting_reads`], and of [`Server::waiting_log`].
    waiting: [Meter; 2],
    inline_append_bytes: usize,
}

impl Connection {
    /// Returns when the conversation is over, or with a frame that belongs `elsewhere`.
    async fn converse(&mut self, elsewhere: fn(&Frame) -> bool) -> io::Result<Option<Frame>> {
        let mut client_finished = false;
        loop {
            while self.outbox.bytes() < UNSENT_BYTES {
                if let Some(finished) = self.tasks.try_join_next() {
                    let (id, response, _charges) = finished?;
                    self.outbox.push(id, response);
                    continue;
                }
                match Frame::split_from(&mut self.received) {
                    Ok(Some(frame)) if elsewhere(&frame) => return Ok(Some(frame)),
                    Ok(Some(frame)) => self.begin(&frame),
                    Ok(None) => break,
                    Err(why) => return self.refuse(Error::invalid(why)).await.map(|()| None),
                }
            }
            if self.outbox.bytes() >= UNSENT_BYTES {
                timeout(STALL_LIMIT, poll_fn(|context| self.poll_some_sent(context))).await??;
                continue;
            }

            // Part of a frame means that the rest is coming, and it may be a large append.
            self.received.reserve(self.received.len().max(RECEIVE_BYTES / 2));
            let may_be_gone = client_finished && !self.tasks.is_empty();
            let news = poll_fn(|context| self.poll_news(context, &mut client_finished));
            let goes_on = match may_be_gone {
                true => Box::pin(timeout(STALL_LIMIT, news)).await.unwrap_or(Ok(false))?,
                false => news.await?,
            };
            if !goes_on {
                return Ok(None);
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
            let read = poll_read_buf(Pin::new(&mut self.stream), context, &mut self.received)?;
            return read.map(|bytes| *client_finished = bytes == 0).map(|()| Ok(true));
        }
        if all_sent && self.tasks.is_empty() { Poll::Ready(Ok(false)) } else { Poll::Pending }
    }

    fn begin(&mut self, frame: &Frame) {
        let id = frame.id;
        let (target, wait_ms, operation) = match Request::decode(frame) {
            Ok(Request::Tenant { target, wait_ms, operation }) => (target, wait_ms, operation),
            Ok(Request::Ping) => return self.outbox.push(id, Response::Pong),
            Err(why) => {
                let error = Error::invalid(format!("the request is malformed: {why}"));
                return self.outbox.push(id, refusal(error));
            }
        };
        let (bytes, is_heavy) = match &operation {
            Operation::Read { pages, .. } => (pages.len() * Pages::SLOT_BYTES, false),
            Operation::Append { entries, .. } => {
                (entries.len(), entries.len() > self.inline_append_bytes)
            }
            Operation::Flush { .. } | Operation::Watch { .. } => (0, false),
        };
        let wait = Duration::from_millis(wait_ms.into());
        // A connection may hold as much as is still free, so floods always leave room for others.
        let Server { config, waiting_reads, waiting_log, .. } = &*self.server;
        let (all, own) = match frame.is_read() {
            true => (waiting_reads, &self.waiting[0]),
            false => (waiting_log, &self.waiting[1]),
        };
        let may_wait = own.bytes() <= config.waiting_bytes().saturating_sub(all.bytes());
        let mut answer = Box::pin(answer(self.server.clone(), target, wait, may_wait, operation));
        if !is_heavy && let Some(response) = answer.as_mut().now_or_never() {
            return self.outbox.push(id, response);
        }
        if !may_wait {
            return self.outbox.push(id, too_many_waiting());
        }

        let charges = [all, own].map(|meter| meter.charge((bytes + TASK_BYTES) as u64));
        let task = async move { (id, answer.await, charges) };
        let runtime = if is_heavy { &self.server.threads.ingest } else { &Handle::current() };
        self.tasks.spawn_on(task, runtime);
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
