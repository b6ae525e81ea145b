//! A reply's way back: delayed, paced, and perhaps lost, cut short or corrupted.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use hyper::Response;
use hyper::body::Body as _;
use hyper::header::{CONTENT_LENGTH, HeaderValue};
use s3s::{Body, StdError};

use super::call::{Call, injected_failure};
use super::gateway::REQUEST_ID;
use super::pace::Transfer;
use crate::api::Method;
use crate::faults::Mishap;

/// Makes the HTTP server close the connection.
#[derive(Debug, thiserror::Error)]
#[error("the connection was cut")]
pub struct ConnectionCut;

/// Turns the store's reply into what the client gets, when it gets it.
pub async fn deliver(
    call: Arc<Call>,
    reply: Response<Body>,
) -> Result<Response<axum::body::Body>, ConnectionCut> {
    call.await_reply().await;
    let has_content =
        reply.status().is_success() && matches!(call.request.method, Method::Get | Method::List);
    let length = if has_content { content_length(&reply) } else { 0 };
    let mut reply = match call.fate.mishap {
        Some(Mishap::ReplyLost) => return Err(ConnectionCut),
        Some(Mishap::CutAt(_)) if length == 0 => return Err(ConnectionCut),
        Some(Mishap::FailsAfterEffect) => {
            injected_failure().to_http_response().map_err(|_| ConnectionCut)?
        }
        Some(Mishap::Intercepted(gateway)) => {
            let reply = gateway.reply();
            call.request.progress.lock().status = Some(reply.status().as_u16());
            return Ok(reply);
        }
        _ => reply,
    };
    if !call.faults.no_request_ids {
        reply.headers_mut().insert(REQUEST_ID, HeaderValue::from_static("emulator"));
    }
    call.request.progress.lock().status = Some(reply.status().as_u16());
    if length == 0 {
        return Ok(reply.map(axum::body::Body::new));
    }
    reply.headers_mut().insert(CONTENT_LENGTH, length.into());
    Ok(reply.map(|source| {
        let download = Download::start(call, source, length);
        axum::body::Body::from_stream(futures::stream::try_unfold(download, Download::next))
    }))
}

fn content_length(reply: &Response<Body>) -> u64 {
    let declared = reply.headers().get(CONTENT_LENGTH).and_then(|value| value.to_str().ok());
    declared.and_then(|text| text.parse().ok()).unwrap_or(reply.body().size_hint().lower())
}

struct Download {
    call: Arc<Call>,
    source: Body,
    /// Read from the source, and not yet sent.
    pending: Bytes,
    transfer: Transfer,
    sent: u64,
    cut_at: u64,
    corrupt_at: u64,
}

impl Download {
    fn start(call: Arc<Call>, source: Body, length: u64) -> Self {
        let offset = |fraction: f64| ((length as f64 * fraction) as u64).min(length - 1);
        let (cut_at, corrupt_at) = match (call.fate.mishap, call.request.method) {
            (Some(Mishap::CutAt(fraction)), _) => (offset(fraction), u64::MAX),
            (Some(Mishap::CorruptAt(fraction)), Method::Get) => (u64::MAX, offset(fraction)),
            _ => (u64::MAX, u64::MAX),
        };
        let transfer = Transfer::start(&call.faults);
        Self { call, source, pending: Bytes::new(), transfer, sent: 0, cut_at, corrupt_at }
    }

    async fn next(mut self) -> Result<Option<(Bytes, Self)>, StdError> {
        if self.sent == self.cut_at {
            // The HTTP server flushes when a body pauses, and drops what it holds when one fails.
            tokio::task::yield_now().await;
            return Err(ConnectionCut.into());
        }
        if self.pending.is_empty() {
            let Some(piece) = self.source.next().await else { return Ok(None) };
            self.pending = piece?;
        }
        let most = self.pending.len().min(self.transfer.chunk_bytes()) as u64;
        let length = most.min(self.cut_at - self.sent);
        let mut chunk = self.pending.split_to(length as usize);
        if (self.sent..self.sent + length).contains(&self.corrupt_at) {
            let mut changed = BytesMut::from(chunk);
            changed[(self.corrupt_at - self.sent) as usize] ^= 0xff;
            chunk = changed.freeze();
        }
        self.transfer.pass(chunk.len(), &self.call.client.downstream).await;
        self.sent += length;
        if self.call.request.method == Method::Get {
            self.call.client.counters.lock().get_bytes += length;
            self.call.request.progress.lock().bytes += length;
        }
        Ok(Some((chunk, self)))
    }
}
