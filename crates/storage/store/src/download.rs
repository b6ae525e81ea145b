//! A long read, streamed by one GET that resumes where it was cut.
//!
//! A task owns the connection, so that it can give the connection up while its reader is busy with
//! something else. Without that, a compaction that reads several layers and uploads one would wait
//! for a slot that it holds itself.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use tidewell_layer::Layer;
use tidewell_resources::PROCESS_MEMORY;
use tidewell_types::TenantName;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::bucket::Failure;
use crate::client::{Setbacks, Store};
use crate::link::{Lane, Request, Slot, Tries};
use crate::metrics::Operation;
use crate::read::{Priority, ReadError};

/// How long an unused connection is kept from others that wait for it.
const IDLE: Duration = Duration::from_millis(100);
/// A GET that brought this much before it failed starts the count of failures afresh.
pub(crate) const PROGRESS_BYTES: u64 = 1 << 20;

type Reply = Result<Bytes, ReadError>;

/// See the module's description. Dropping it ends the request.
pub struct Download {
    key: String,
    unread_bytes: u64,
    /// The task's state, until the first call of `next` starts it.
    unstarted: Option<(Stream, mpsc::Receiver<Ask>)>,
    task: Option<AbortOnDropHandle<()>>,
    asks: mpsc::Sender<Ask>,
    /// Set while a call is under way, and for good if it fails or is cancelled.
    broken: Option<ReadError>,
}

struct Ask {
    bytes: usize,
    reply: oneshot::Sender<Reply>,
}

impl Store {
    /// Prepares to read a range of a layer. Nothing is sent before [`Download::next`].
    pub fn download(&self, layer: &Layer, range: Range<u64>, priority: Priority) -> Download {
        let (asks, asked) = mpsc::channel(1);
        let key = layer.key();
        let unread_bytes = range.end.saturating_sub(range.start);
        let stream = Stream {
            store: self.clone(),
            tenant: layer.object.namespace.tenant.clone(),
            key: key.clone(),
            lane: if priority == Priority::Reader { Lane::Download } else { Lane::Background },
            unreceived: range,
            received: Bytes::new(),
            connection: None,
            setbacks: Setbacks::default(),
        };
        let unstarted = Some((stream, asked));
        Download { key, unread_bytes, unstarted, task: None, asks, broken: None }
    }
}

impl Download {
    /// Exactly the next `bytes` of the range. The caller checks them.
    ///
    /// After a call that failed or was cancelled, every later one fails.
    pub async fn next(&mut self, bytes: usize) -> Result<Bytes, ReadError> {
        if let Some(error) = &self.broken {
            return Err(error.clone());
        }
        let past_the_end = || ReadError::Missing { key: self.key.clone() };
        self.unread_bytes = self.unread_bytes.checked_sub(bytes as u64).ok_or_else(past_the_end)?;
        if let Some((stream, asked)) = self.unstarted.take() {
            self.task = Some(AbortOnDropHandle::new(tokio::spawn(stream.serve(asked))));
        }
        let cancelled = ReadError::unavailable(&self.key, "its download was cancelled");
        self.broken = Some(cancelled.clone());
        let (reply, replied) = oneshot::channel();
        // If the task is gone, so is the sender of the reply.
        let _ = self.asks.send(Ask { bytes, reply }).await;
        let result = replied.await.unwrap_or(Err(cancelled));
        self.broken = result.as_ref().err().cloned();
        result
    }
}

struct Stream {
    store: Store,
    tenant: TenantName,
    key: String,
    lane: Lane,
    unreceived: Range<u64>,
    /// What has arrived beyond what was asked for.
    received: Bytes,
    connection: Option<Connection>,
    setbacks: Setbacks,
}

struct Connection {
    pieces: BoxStream<'static, Result<Bytes, Failure>>,
    opened_at_byte: u64,
    slot: Slot,
}

impl Stream {
    async fn serve(mut self, mut asked: mpsc::Receiver<Ask>) {
        loop {
            let ask = match &mut self.connection {
                None => asked.recv().await,
                Some(connection) => match timeout(IDLE, asked.recv()).await {
                    Ok(ask) => ask,
                    Err(_) => {
                        if self.store.0.link.is_wanted(&connection.slot) {
                            self.connection = None;
                        }
                        continue;
                    }
                },
            };
            let Some(Ask { bytes, reply }) = ask else { return };
            let result = self.take(bytes).await;
            let _ = reply.send(result.map_err(|failure| ReadError::new(&self.key, failure)));
        }
    }

    async fn take(&mut self, bytes: usize) -> Result<Bytes, Failure> {
        self.store.0.inbound.admit(self.lane, bytes as u64).await;
        let (store, tenant, key) = (self.store.clone(), self.tenant.clone(), self.key.clone());
        let request = Request {
            operation: Operation::Get,
            lane: self.lane,
            tenant: Some(&tenant),
            key: &key,
            bytes: 0,
            tries: Tries::Few,
        };
        let mut taken = BytesMut::with_capacity(bytes);
        // Many denials look like an outage, which must not hide them from the caller.
        let mut denial = None;
        loop {
            let ready = self.received.len().min(bytes - taken.len());
            PROCESS_MEMORY.charge(ready);
            PROCESS_MEMORY.wait_for_room().await;
            taken.extend_from_slice(&self.received[..ready]);
            self.received.advance(ready);
            if taken.len() == bytes {
                return Ok(taken.freeze());
            }
            let connection = match self.connection.take() {
                Some(connection) => Ok(connection),
                None => {
                    store.0.turns.wait_to_request(request.tenant, bytes as u64).await;
                    let slot = store.admit(request, self.setbacks).await;
                    self.connect(request, slot.map_err(|down| denial.take().unwrap_or(down))?).await
                }
            };
            let received = match connection {
                Ok(connection) => self.receive(connection).await,
                Err(failure) => Err(failure),
            };
            denial = received.as_ref().err().filter(|it| matches!(it, Failure::Denied(_))).cloned();
            if let Err(failure) = received {
                store.back_off(request, &mut self.setbacks, failure).await?;
            }
        }
    }

    async fn connect(&mut self, request: Request<'_>, slot: Slot) -> Result<Connection, Failure> {
        let get = self.store.get_range(&self.key, self.unreceived.clone());
        let body = self.store.attempt(request, self.setbacks, get).await?;
        Ok(Connection { pieces: body.pieces, opened_at_byte: self.unreceived.start, slot })
    }

    /// Waits for one piece, and keeps the connection if it is good and has more to bring.
    async fn receive(&mut self, mut connection: Connection) -> Result<(), Failure> {
        let deadline = self.store.deadline(0, self.setbacks);
        let piece = timeout(deadline, connection.pieces.try_next()).await;
        let piece = piece.unwrap_or(Err(Failure::TimedOut))?;
        self.received = piece.ok_or_else(|| Failure::Unsettled("the body was cut short".into()))?;
        self.store.0.metrics.read_bytes.inc_by(self.received.len() as u64);
        self.unreceived.start += self.received.len() as u64;
        if self.unreceived.start - connection.opened_at_byte >= PROGRESS_BYTES {
            self.setbacks = Setbacks::default();
        }
        self.connection = (!self.unreceived.is_empty()).then_some(connection);
        self.store.0.turns.wait(Some(&self.tenant), self.received.len()).await;
        Ok(())
    }
}
