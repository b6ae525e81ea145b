//! Small ranged reads, hedged when they are slow.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use tidewell_layer::Layer;
use tidewell_resources::PROCESS_MEMORY;

use crate::bucket::{Body, Failure};
use crate::client::{Setbacks, Store};
use crate::link::{Lane, Request, Tries};
use crate::metrics::Operation;

/// A larger read is given this much longer for each byte before it counts as slow: 50 MB/s.
const NANOS_PER_BYTE: u64 = 20;
/// A connection's buffer grows with the reply, up to this size.
const CONNECTION_BUFFER_BYTES: u64 = 400 << 10;

/// Who goes first when the link is busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Somebody is waiting for these bytes.
    Reader,
    /// Nobody is.
    Background,
}

/// Why bytes could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The store said that the object does not exist, or it ends before the range does.
    #[error("{key} is missing from the store, or is too short")]
    Missing {
        /// The object.
        key: String,
    },
    /// The store gave no answer, which says nothing about the object.
    #[error("{key} cannot be read for now: {why}")]
    Unavailable {
        /// The object.
        key: String,
        /// The last failure.
        why: String,
        /// Whether that was a [`Failure::Denied`], as for an object that has been archived.
        is_denied: bool,
    },
}

impl ReadError {
    /// The error for a read of `key` that ended in `failure`.
    pub fn new(key: &str, failure: Failure) -> Self {
        match failure {
            Failure::Missing => ReadError::Missing { key: key.to_owned() },
            other => ReadError::Unavailable {
                key: key.to_owned(),
                why: other.to_string(),
                is_denied: matches!(other, Failure::Denied(_)),
            },
        }
    }

    /// The error for a read of `key` that may succeed later.
    pub fn unavailable(key: &str, why: impl ToString) -> Self {
        ReadError::Unavailable { key: key.to_owned(), why: why.to_string(), is_denied: false }
    }
}

impl Store {
    /// Exactly these bytes of a layer, by one GET if all goes well. The caller checks them.
    pub async fn read(
        &self,
        layer: &Layer,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, ReadError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let key = layer.key();
        let request = Request {
            operation: Operation::Get,
            lane: if priority == Priority::Reader { Lane::Read } else { Lane::Background },
            tenant: Some(&layer.object.namespace.tenant),
            key: &key,
            bytes: range.end - range.start,
            tries: Tries::Few,
        };
        let get = || async {
            // Hundreds of replies can be on their way before the first has taken any memory.
            let _reply =
                PROCESS_MEMORY.expect(request.bytes + request.bytes.min(CONNECTION_BUFFER_BYTES));
            self.collect(
                request,
                self.get_range(&key, range.clone()).await?,
                request.bytes as usize,
            )
            .await
        };
        self.0.turns.wait_to_request(request.tenant, request.bytes).await;
        PROCESS_MEMORY.wait_for_room().await;
        let result = match priority {
            Priority::Reader => self.send(request, || self.hedged(request, &get)).await,
            Priority::Background => self.send(request, &get).await,
        };
        result.map_err(|failure| ReadError::new(&key, failure))
    }

    /// Starts to read a range that the object must have in full.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Body, Failure> {
        let body = self.bucket().get(key, Some(range.clone())).await?;
        if body.object_bytes < range.end { Err(Failure::Missing) } else { Ok(body) }
    }

    /// Runs `work`, and a second copy if that takes as long as a slow read. The first to end wins.
    ///
    /// No budget limits this, so it is only for rare requests that hold up all of a tenant's others.
    pub async fn hedge<F: Future>(&self, work: impl Fn() -> F) -> F::Output {
        let threshold = self.0.hedging.lock().threshold();
        let second = async {
            tokio::time::sleep(threshold).await;
            self.0.metrics.hedges.inc();
            work().await
        };
        tokio::select! { biased; outcome = work() => outcome, outcome = second => outcome }
    }

    /// Runs `get`, and if it is slow runs it a second time and takes the first answer.
    async fn hedged<F>(&self, request: Request<'_>, get: impl Fn() -> F) -> Result<Bytes, Failure>
    where
        F: Future<Output = Result<Bytes, Failure>>,
    {
        let transfer = Duration::from_nanos(request.bytes.saturating_mul(NANOS_PER_BYTE));
        let threshold = self.0.hedging.lock().begin() + transfer;
        let mut first = pin!(get());
        if let Ok(result) = tokio::time::timeout(threshold, &mut first).await {
            if result.is_ok() {
                self.0.hedging.lock().observe(false);
            }
            return result;
        }
        self.0.hedging.lock().observe(true);
        let spare = self.0.link.spare_slot(request.lane, request.tenant);
        let Some(_slot) = spare.filter(|_| self.0.hedging.lock().spend()) else {
            return first.await;
        };
        self.0.metrics.hedges.inc();
        self.0.inbound.admit(request.lane, request.bytes).await;
        let mut second = pin!(self.attempt(request, Setbacks::default(), get()));
        let unanswered = |result: &Result<_, Failure>| matches!(result, Err(f) if !f.is_answer());
        tokio::select! {
            biased;
            result = &mut first => if unanswered(&result) { second.await } else { result },
            result = &mut second => if unanswered(&result) { first.await } else { result },
        }
    }
}
