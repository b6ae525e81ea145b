//! One request's way through the emulator: it arrives, uploads, awaits its turn, runs, and replies.
//!
//! Its faults and its fate are fixed when it arrives. Its whole body is taken in before any stall or
//! hold, so that from then on it needs nothing from its sender.

use std::sync::{Arc, OnceLock};

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use hyper::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use s3s::dto::StreamingBlob;
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};
use tokio::time::Instant;

use super::clients::{Client, Clients};
use super::holds::{Holds, Released};
use super::log::{Request, RequestLog};
use super::pace::Transfer;
use crate::api::{Method, Stage};
use crate::faults::{Fate, Faults, Mishap};

/// What all requests share.
pub struct Traffic {
    pub clients: Clients,
    pub holds: Holds,
    pub log: RequestLog,
}

/// Carries a call from the S3 operation, which knows what is asked, out to the HTTP layer, which
/// can spoil the reply. It stays empty for a request that is malformed or wrongly signed.
pub type CallSlot = Arc<OnceLock<Arc<Call>>>;

pub struct Call {
    pub faults: Faults,
    pub(super) fate: Fate,
    pub(super) client: Arc<Client>,
    pub(super) request: Arc<Request>,
    traffic: Arc<Traffic>,
    reply_at: OnceLock<Instant>,
    released: Mutex<Option<Released>>,
}

/// A page of a listing that ends early, as S3's do where it steps over many delete markers.
pub struct ShortPage {
    pub entries: usize,
    /// Makes the page's continuation token differ from the one that was given.
    pub nonce: u32,
}

impl Traffic {
    pub fn new(seed: u64, faults: Faults) -> Self {
        let clients = Clients::new(seed, faults);
        Self { clients, holds: Holds::default(), log: RequestLog::default() }
    }

    /// Counts and logs a request, and decides its fate.
    pub fn arrive<T>(
        self: &Arc<Self>,
        from: &S3Request<T>,
        method: Method,
        keys: Vec<String>,
    ) -> S3Result<Arc<Call>> {
        let access_key = &from.credentials.as_ref().ok_or(s3_error!(AccessDenied))?.access_key;
        let client =
            self.clients.get(access_key).map_err(|error| s3_error!(AccessDenied, "{error}"))?;
        let range = from.headers.get("range").and_then(|range| range.to_str().ok());
        let request = Arc::new(Request {
            access_key: access_key.clone(),
            method,
            keys,
            range: range.map(str::to_owned),
            progress: Mutex::default(),
        });
        self.log.record(&request);
        let faults = self.clients.faults_for(&client);
        let call = Arc::new(Call {
            faults,
            fate: client.attempt(method, &faults),
            client,
            request,
            traffic: self.clone(),
            reply_at: OnceLock::new(),
            released: Mutex::default(),
        });
        if let Some(slot) = from.extensions.get::<CallSlot>() {
            slot.get_or_init(|| call.clone());
        }
        Ok(call)
    }
}

impl Call {
    pub fn access_key(&self) -> &str {
        &self.client.access_key
    }

    /// How many entries a listing gives, if it is to end before its `limit`.
    pub fn short_page(&self, limit: usize) -> Option<ShortPage> {
        let nonce = self.fate.short_page?;
        let entries = if nonce % 2 == 0 { 0 } else { 1 + nonce as usize / 2 % 4 };
        Some(ShortPage { entries: entries.min(limit), nonce })
    }

    /// Whether a conditional write is to be refused as if it had raced another write of its key.
    pub fn conflicts(&self) -> bool {
        self.fate.conflicts
    }

    /// Hands the request's body of `length` bytes to `keep`, at the pace of the link.
    pub async fn receive(
        &self,
        body: Option<StreamingBlob>,
        length: u64,
        mut keep: impl FnMut(&Bytes) -> S3Result<()>,
    ) -> S3Result<()> {
        let Some(mut body) = body else { return Ok(()) };
        // The body of a request that is turned away is still read, or its sender would see a broken
        // connection instead of the refusal.
        let turned_away = matches!(self.fate.mishap, Some(Mishap::Down | Mishap::Throttled));
        let mut transfer = Transfer::start(&self.faults);
        let mut until_corrupt = self.fate.corrupt_upload_at.map(|at| (length as f64 * at) as usize);
        while let Some(piece) = body.next().await {
            let mut piece = piece.map_err(|error| match error.to_string() {
                why if why.ends_with("Sha256Mismatch") => signed_payload_mismatch(),
                why => s3_error!(IncompleteBody, "{why}"),
            })?;
            if turned_away {
                continue;
            }
            if let Some(at) = until_corrupt.filter(|at| *at < piece.len()) {
                let mut changed = BytesMut::from(piece);
                changed[at] ^= 0xff;
                piece = changed.freeze();
            }
            until_corrupt = until_corrupt.and_then(|at| at.checked_sub(piece.len()));
            keep(&piece)?;
            for chunk in piece.chunks(transfer.chunk_bytes()) {
                transfer.pass(chunk.len(), &self.client.upstream).await;
                self.client.counters.lock().put_bytes += chunk.len() as u64;
                self.request.progress.lock().bytes += chunk.len() as u64;
            }
        }
        Ok(())
    }

    /// Refuses a body that `corrupt_upload` has changed, if the request's signature covers it.
    /// `s3s` checks the signature before that change, which stands for one in transit.
    pub fn check_signed_payload(&self, headers: &HeaderMap, length: u64) -> S3Result<()> {
        let is_signed = headers.get("x-amz-content-sha256").is_some_and(|hex| hex.len() == 64);
        let is_changed = length > 0 && self.fate.corrupt_upload_at.is_some();
        if is_signed && is_changed { Err(signed_payload_mismatch()) } else { Ok(()) }
    }

    /// Waits until the request is to take effect, or fails if it is to have none.
    pub async fn await_turn(&self) -> S3Result<()> {
        let now = Instant::now();
        self.reply_at.get_or_init(|| now + self.fate.until_reply);
        sleep_until(now + self.fate.until_effect).await;
        let released = self.pass_holds(Stage::Before).await;
        *self.released.lock() = released;
        match self.fate.mishap {
            Some(Mishap::Down) => Err(s3_error!(ServiceUnavailable, "the store is down")),
            Some(Mishap::Throttled) => {
                Err(s3_error!(SlowDown, "the request rate is above max_rps"))
            }
            Some(Mishap::FailsBeforeEffect | Mishap::Intercepted(_)) => Err(injected_failure()),
            _ => Ok(()),
        }
    }

    /// Notes that the request has run, and waits until its reply is due.
    pub(super) async fn await_reply(&self) {
        self.released.lock().take();
        self.pass_holds(Stage::After).await;
        if let Some(reply_at) = self.reply_at.get() {
            sleep_until(*reply_at).await;
        }
    }

    async fn pass_holds(&self, stage: Stage) -> Option<Released> {
        let Request { access_key, method, keys, .. } = &*self.request;
        self.traffic.holds.pass(stage, access_key, *method, keys).await
    }
}

fn signed_payload_mismatch() -> S3Error {
    let code = S3ErrorCode::Custom("XAmzContentSHA256Mismatch".into());
    let mut mismatch = S3Error::with_message(code, "the body does not have the SHA-256 signed");
    mismatch.set_status_code(StatusCode::BAD_REQUEST);
    mismatch
}

/// The same whether or not the request took effect: its sender must not be able to tell.
pub(super) fn injected_failure() -> S3Error {
    s3_error!(InternalError, "injected failure")
}

/// Tokio's own would round a deadline that has just passed up to its next tick.
async fn sleep_until(deadline: Instant) {
    if deadline > Instant::now() {
        tokio::time::sleep_until(deadline).await;
    }
}
