//! Whole-object reads, writes, listings and deletions, with their retries.

use bytes::{Bytes, BytesMut};
use futures::TryStreamExt;
use tidewell_types::TenantName;

use super::bucket::{Body, Condition, Failure, Listed, UnfinishedUpload, Version};
use super::client::{Request, Store, Tries};
use super::link::Lane;
use super::metrics::Operation;
use super::payload::Payload;
use super::turns::REQUEST_BYTES;

/// The most keys that one request may delete.
pub(crate) const DELETE_BATCH_KEYS: usize = 1000;

impl<'a> Request<'a> {
    /// A request that nobody waits for.
    fn chore(
        operation: Operation,
        tenant: Option<&'a TenantName>,
        key: &'a str,
        tries: Tries,
    ) -> Self {
        Request { operation, lane: Lane::Background, tenant, key, bytes: 0, tries }
    }
}

impl Store {
    /// Reads a whole object, or the first `most_bytes` of one that is larger.
    pub(crate) async fn get(
        &self,
        request: Request<'_>,
        most_bytes: u64,
    ) -> Result<(Version, Bytes), Failure> {
        self.send(request, || async {
            let body = self.bucket().get(request.key, None).await?;
            let (version, bytes) = (body.version.clone(), body.object_bytes.min(most_bytes));
            Ok((version, self.collect(request, body, bytes as usize).await?))
        })
        .await
    }

    /// The first `bytes` of a body.
    pub(super) async fn collect(
        &self,
        request: Request<'_>,
        mut body: Body,
        bytes: usize,
    ) -> Result<Bytes, Failure> {
        // Copying also keeps a small result from holding on to the connection's large buffer.
        let mut all = BytesMut::with_capacity(bytes);
        let mut bytes_this_turn = 0;
        while let Some(piece) = body.pieces.try_next().await? {
            self.0.metrics.read_bytes.inc_by(piece.len() as u64);
            bytes_this_turn += piece.len();
            if request.lane != Lane::Index && bytes_this_turn > REQUEST_BYTES {
                self.0.turns.wait(request.tenant, std::mem::take(&mut bytes_this_turn)).await;
            }
            let room = bytes - all.len();
            all.extend_from_slice(&piece[..piece.len().min(room)]);
            if piece.len() > room {
                break;
            }
        }
        if all.len() < bytes {
            return Err(Failure::Unsettled("the body was cut short".into()));
        }
        Ok(all.freeze())
    }

    /// Writes an immutable object, however long that takes. Landing twice does no harm.
    pub(crate) async fn put(&self, lane: Lane, tenant: &TenantName, key: &str, payload: Payload) {
        let bytes = payload.bytes();
        let (operation, tenant, tries) = (Operation::Put, Some(tenant), Tries::ForEver);
        self.insist(Request { operation, lane, tenant, key, bytes, tries }, || {
            self.bucket().put(key, payload.clone(), Condition::None)
        })
        .await;
    }

    /// Sends a request that has no reason to be refused until it succeeds.
    pub(crate) async fn insist<T, F>(&self, request: Request<'_>, send: impl Fn() -> F) -> T
    where
        F: Future<Output = Result<T, Failure>>,
    {
        loop {
            match self.send(request, &send).await {
                Ok(reply) => return reply,
                Err(failure) => tracing::warn!(key = request.key, %failure, "unexpected refusal"),
            }
            self.pause(u32::MAX).await;
        }
    }

    /// Deletes objects, however long that takes.
    pub(crate) async fn delete(&self, tenant: Option<&TenantName>, keys: &[String]) {
        for batch in keys.chunks(DELETE_BATCH_KEYS) {
            let request = Request::chore(Operation::Delete, tenant, &batch[0], Tries::ForEver);
            // The store does a piece of work for each key, so a batch is given time like a transfer.
            let request = Request { bytes: 4096 * batch.len() as u64, ..request };
            self.insist(request, || self.bucket().delete(batch)).await;
        }
    }

    /// Discards an unfinished upload, however long that takes.
    pub(crate) async fn abort_upload(&self, tenant: &TenantName, upload: &UnfinishedUpload) {
        let request = Request::chore(Operation::Delete, Some(tenant), &upload.key, Tries::ForEver);
        // The only failure that ends the retries is that the upload is gone already.
        let _ = self.send(request, || self.bucket().abort_upload(upload)).await;
    }

    /// Every object under `prefix`, in the order of their keys.
    pub(crate) async fn list(
        &self,
        tenant: Option<&TenantName>,
        prefix: &str,
        tries: Tries,
    ) -> Result<Vec<Listed>, Failure> {
        let mut all: Vec<Listed> = Vec::new();
        loop {
            let after = all.last().map(|object| object.key.as_str());
            let page = self.list_page(tenant, prefix, after, tries).await?;
            if !extend(&mut all, page)? {
                return Ok(all);
            }
        }
    }

    /// As [`Bucket::list`](super::Bucket::list).
    pub(crate) async fn list_page(
        &self,
        tenant: Option<&TenantName>,
        prefix: &str,
        after: Option<&str>,
        tries: Tries,
    ) -> Result<(Vec<Listed>, bool), Failure> {
        let request = Request::chore(Operation::List, tenant, prefix, tries);
        self.send(request, || self.bucket().list(prefix, after)).await
    }

    /// Every unfinished upload under `prefix`.
    pub(crate) async fn list_uploads(
        &self,
        tenant: Option<&TenantName>,
        prefix: &str,
        tries: Tries,
    ) -> Result<Vec<UnfinishedUpload>, Failure> {
        let request = Request::chore(Operation::List, tenant, prefix, tries);
        let mut all = Vec::new();
        loop {
            let page =
                self.send(request, || self.bucket().list_uploads(prefix, all.last())).await?;
            if !extend(&mut all, page)? {
                return Ok(all);
            }
        }
    }
}

/// Adds a page to a listing, and says whether to ask for another.
fn extend<T: PartialEq>(all: &mut Vec<T>, (page, more): (Vec<T>, bool)) -> Result<bool, Failure> {
    if more && (page.is_empty() || page.last() == all.last()) {
        return Err(Failure::Unsettled("a listing does not advance".into()));
    }
    all.extend(page);
    Ok(more)
}
