//! Whole-object reads, writes and listings, with their retries.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use futures::{Stream, TryFutureExt, TryStreamExt};
use tidewell_types::TenantName;

use crate::bucket::{Body, Condition, Failure, Listed, UnfinishedUpload, Version};
use crate::client::Store;
use crate::link::{Lane, Request, Tries};
use crate::metrics::Operation;
use crate::payload::Payload;
use crate::read::ReadError;
use crate::turns::REQUEST_BYTES;

impl<'a> Request<'a> {
    /// A request that nobody waits for.
    pub fn chore(
        operation: Operation,
        tenant: Option<&'a TenantName>,
        key: &'a str,
        tries: Tries,
    ) -> Self {
        Request { operation, lane: Lane::Background, tenant, key, bytes: 0, tries }
    }
}

impl Store {
    /// Reads a whole object, or the first `most_bytes` of one that is larger, and tells when the
    /// store wrote it.
    pub async fn get(
        &self,
        request: Request<'_>,
        most_bytes: u64,
    ) -> Result<(Version, Bytes, Option<u64>), Failure> {
        self.send(request, || async {
            let body = self.bucket().get(request.key, None).await?;
            let (version, bytes) = (body.version.clone(), body.object_bytes.min(most_bytes));
            let modified_seconds = body.modified_seconds;
            Ok((version, self.collect(request, body, bytes as usize).await?, modified_seconds))
        })
        .await
    }

    /// Reads a range that the object must have in full.
    pub async fn get_part(
        &self,
        request: Request<'_>,
        range: Range<u64>,
    ) -> Result<(Version, Bytes), Failure> {
        self.send(request, || async {
            let body = self.get_range(request.key, range.clone()).await?;
            let version = body.version.clone();
            Ok((version, self.collect(request, body, (range.end - range.start) as usize).await?))
        })
        .await
    }

    /// The first `bytes` of a body.
    pub(crate) async fn collect(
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
    pub async fn put(&self, lane: Lane, tenant: &TenantName, key: &str, payload: Payload) {
        self.put_if(lane, tenant, key, payload, &Condition::None).await;
    }

    /// The same, if `condition` holds. It may also be refused because an earlier attempt has landed.
    pub async fn put_if(
        &self,
        lane: Lane,
        tenant: &TenantName,
        key: &str,
        payload: Payload,
        condition: &Condition,
    ) -> bool {
        let bytes = payload.bytes();
        let (operation, tenant, tries) = (Operation::Put, Some(tenant), Tries::ForEver);
        let put = || async {
            match self.bucket().put(key, payload.clone(), condition.clone()).await {
                Err(Failure::ConditionFailed) if *condition != Condition::None => Ok(false),
                outcome => outcome.map(|_| true),
            }
        };
        let request = Request { operation, lane, tenant, key, bytes, tries };
        self.retry_forever(|| {
            self.upload(request, &put).inspect_err(|why| warn_of_refusal(key, why))
        })
        .await
    }

    /// Sends a request that has no reason to be refused until it succeeds.
    pub async fn insist<T, F>(&self, request: Request<'_>, send: impl Fn() -> F) -> T
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.retry_forever(|| {
            self.send(request, &send).inspect_err(|why| warn_of_refusal(request.key, why))
        })
        .await
    }

    /// Discards an unfinished upload, however long the store takes to answer. False if it refuses.
    pub async fn abort_upload(&self, tenant: &TenantName, upload: &UnfinishedUpload) -> bool {
        let key = &upload.key;
        let request = Request::chore(Operation::Delete, Some(tenant), key, Tries::UntilDenied);
        match self.send(request, || self.bucket().abort_upload(upload)).await {
            Ok(()) | Err(Failure::Missing) => true,
            Err(failure) => {
                tracing::warn!(key, %failure, "the store refuses to abort an upload");
                false
            }
        }
    }

    /// Every folder under `prefix`.
    pub async fn list_folders(
        &self,
        prefix: &str,
        tries: Tries,
    ) -> Result<BTreeSet<String>, Failure> {
        let request = Request::chore(Operation::List, None, prefix, tries);
        let (mut all, mut token) = (BTreeSet::new(), None);
        loop {
            let list = || async {
                let (page, next) =
                    self.bucket().list_folders(prefix, Option::as_deref(&token)).await?;
                if next.is_some() && next == token { Err(stuck()) } else { Ok((page, next)) }
            };
            let (page, next) = self.send(request, list).await?;
            all.extend(page);
            if next.is_none() {
                return Ok(all);
            }
            token = next;
        }
    }

    /// Every object under `prefix`, a page at a time.
    pub fn list_pages(
        &self,
        tenant: &TenantName,
        prefix: &str,
    ) -> impl Stream<Item = Result<Vec<Listed>, ReadError>> {
        let next_page = move |(after, more): (Option<String>, bool)| async move {
            if !more {
                return Ok(None);
            }
            let page = self.list_page(Some(tenant), prefix, after.as_deref(), Tries::Many).await;
            let (page, more) = page.map_err(|why| ReadError::unavailable(prefix, why))?;
            let last = page.last().map(|object| object.key.clone());
            Ok(Some((page, (last, more))))
        };
        futures::stream::try_unfold((None, true), next_page)
    }

    /// Every object under `prefix`, in the order of their keys.
    pub async fn list(
        &self,
        tenant: Option<&TenantName>,
        prefix: &str,
        tries: Tries,
    ) -> Result<Vec<Listed>, Failure> {
        self.list_as(Request::chore(Operation::List, tenant, prefix, tries)).await
    }

    /// As [`Store::list`], in any lane. The request's key is the prefix.
    pub async fn list_as(&self, request: Request<'_>) -> Result<Vec<Listed>, Failure> {
        let mut all: Vec<Listed> = Vec::new();
        loop {
            let after = all.last().map(|object| object.key.as_str());
            let (page, more) = self.list_page_as(request, after, None).await?;
            all.extend(page);
            if !more {
                return Ok(all);
            }
        }
    }

    /// The groups that the objects under the request's key belong to, without listing all of a large group.
    ///
    /// `group_of` gives the group of a key, if it has one, and the text that the keys of that group
    /// have in common. A digit follows that text in each of them.
    pub async fn list_groups<G: Ord>(
        &self,
        request: Request<'_>,
        group_of: impl Fn(&str) -> Option<(G, String)>,
    ) -> Result<BTreeSet<G>, Failure> {
        let (mut groups, mut after) = (BTreeSet::new(), None::<String>);
        loop {
            let (page, more) = self.list_page_as(request, after.as_deref(), None).await?;
            groups.extend(page.iter().filter_map(|object| Some(group_of(&object.key)?.0)));
            let Some(Listed { key, .. }) = page.last().filter(|_| more) else { return Ok(groups) };
            // `~` sorts after every digit.
            after = Some(group_of(key).map_or_else(|| key.clone(), |(_, common)| common + "~"));
        }
    }

    /// The first objects under `prefix` that follow `after`, and whether more may follow. It goes
    /// past the store's empty pages, so it is empty only if there are no such objects.
    pub async fn list_page(
        &self,
        tenant: Option<&TenantName>,
        prefix: &str,
        after: Option<&str>,
        tries: Tries,
    ) -> Result<(Vec<Listed>, bool), Failure> {
        self.list_page_as(Request::chore(Operation::List, tenant, prefix, tries), after, None).await
    }

    /// As [`Store::list_page`], in any lane and with a limit on the first request. The request's key is
    /// the prefix.
    pub async fn list_page_as(
        &self,
        request: Request<'_>,
        after: Option<&str>,
        mut most_keys: Option<usize>,
    ) -> Result<(Vec<Listed>, bool), Failure> {
        let (prefix, mut token) = (request.key, None);
        loop {
            let list = || async {
                let (page, next) =
                    self.bucket().list(prefix, after, Option::as_deref(&token), most_keys).await?;
                let is_stuck = match page.last() {
                    Some(last) => Some(last.key.as_str()) <= after,
                    None => next == token,
                };
                if next.is_some() && is_stuck { Err(stuck()) } else { Ok((page, next)) }
            };
            let (page, next) = self.send(request, list).await?;
            if !page.is_empty() || next.is_none() {
                return Ok((page, next.is_some()));
            }
            // Thousands of another cluster's keys may come first.
            (token, most_keys) = (next, None);
        }
    }

    /// Every unfinished upload under `prefix`.
    pub async fn list_uploads(
        &self,
        tenant: Option<&TenantName>,
        prefix: &str,
        tries: Tries,
    ) -> Result<Vec<UnfinishedUpload>, Failure> {
        let request = Request::chore(Operation::List, tenant, prefix, tries);
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let list = || async {
                let (page, next) = self.bucket().list_uploads(prefix, after.as_ref()).await?;
                if next.is_some() && next == after { Err(stuck()) } else { Ok((page, next)) }
            };
            let (page, next) = self.send(request, list).await?;
            all.extend(page);
            if next.is_none() {
                return Ok(all);
            }
            after = next;
        }
    }
}

fn warn_of_refusal(key: &str, failure: &Failure) {
    tracing::warn!(key, %failure, "unexpected refusal");
}

fn stuck() -> Failure {
    Failure::Unsettled("a listing does not advance".into())
}
