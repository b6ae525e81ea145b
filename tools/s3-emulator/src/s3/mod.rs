//! The S3 operations. `s3s` parses requests and checks their signatures; this runs them.
//!
//! Each operation announces itself, takes in its body and awaits its turn before it touches what
//! others can see. File I/O of one piece at a time runs on the request's own thread, since the
//! directory is expected to be in memory; only copying and freeing whole objects is handed off.

mod checksums;
mod rules;

use std::ops::Range;
use std::sync::Arc;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as TOKEN_ENCODING, Engine};
use bytes::Bytes;
use hyper::HeaderMap;
use s3s::auth::{S3Auth, SecretKey};
use s3s::dto::{self, StreamingBlob};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use tokio_util::task::TaskTracker;

use self::checksums::Verifier;
use self::rules::{ReadConditions, etag, put_rules};
use crate::api::Method;
use crate::clock::Clock;
use crate::config::SECRET_ACCESS_KEY;
use crate::store::{Completion, Draft, ListQuery, Listed, Meta, Part, Store};
use crate::traffic::{Call, Traffic};

/// The most entries in a page of a listing, and the most keys in a batch delete.
const MAX_KEYS: usize = 1_000;
const MAX_PART_NUMBER: i32 = 10_000;

type Reply<T> = S3Result<S3Response<T>>;

pub struct Backend {
    pub bucket: String,
    pub clock: Clock,
    pub store: Arc<Store>,
    pub traffic: Arc<Traffic>,
    pub tasks: TaskTracker,
}

struct AnyAccessKey;

#[async_trait::async_trait]
impl S3Auth for AnyAccessKey {
    async fn get_secret_key(&self, _access_key: &str) -> S3Result<SecretKey> {
        Ok(SECRET_ACCESS_KEY.into())
    }
}

impl Backend {
    pub fn into_service(self) -> S3Service {
        let mut builder = S3ServiceBuilder::new(self);
        builder.set_auth(AnyAccessKey);
        builder.build()
    }

    fn arrive<T>(
        &self,
        request: &S3Request<T>,
        method: Method,
        bucket: &str,
        keys: impl IntoIterator<Item = impl Into<String>>,
    ) -> S3Result<Arc<Call>> {
        if bucket != self.bucket {
            return Err(s3_error!(NoSuchBucket, "the only bucket is `{}`", self.bucket));
        }
        self.traffic.arrive(request, method, keys.into_iter().map(Into::into).collect())
    }

    async fn blocking<T: Send + 'static, E: Into<S3Error>>(
        &self,
        work: impl FnOnce(&Store) -> Result<T, E> + Send + 'static,
    ) -> S3Result<T> {
        let store = self.store.clone();
        let task = self.tasks.spawn_blocking(move || work(&store).map_err(Into::into));
        task.await.map_err(S3Error::internal_error)?
    }

    /// Runs a write, which takes long only if it is synced.
    async fn writing<T: Send + 'static, E: Into<S3Error>>(
        &self,
        work: impl FnOnce(&Store) -> Result<T, E> + Send + 'static,
    ) -> S3Result<T> {
        match self.store.writes_block {
            true => self.blocking(work).await,
            false => work(&self.store).map_err(Into::into),
        }
    }

    async fn delete(&self, call: Arc<Call>, keys: Vec<String>) -> S3Result<()> {
        call.await_turn().await?;
        self.blocking(move |store| store.objects.delete_all(&keys, Some(call.access_key()))).await
    }
}

/// Takes in the body of a PUT or of a part, and refuses it unless it has the checksum given.
async fn upload(
    call: &Call,
    headers: &HeaderMap,
    (body, length): (Option<StreamingBlob>, Option<i64>),
    is_unverified: bool,
    draft: &mut Draft,
) -> S3Result<()> {
    let mut verifier = match is_unverified {
        true => Verifier::default(),
        false => Verifier::for_request(headers)?,
    };
    let keep = |piece: &Bytes| {
        verifier.update(piece);
        Ok(draft.append(piece)?)
    };
    let length = length.unwrap_or(0) as u64;
    call.receive(body, length, keep).await?;
    call.await_turn().await?;
    draft.crc32c = verifier.finish()?;
    call.check_signed_payload(headers, length)
}

fn ignores_part_checksums(call: &Call) -> bool {
    call.faults.ignore_checksums || call.faults.ignore_part_checksums
}

/// A CRC-32C that a completion gives, unless the store is to ignore it.
fn given_crc32c(call: &Call, text: Option<String>) -> S3Result<Option<u32>> {
    text.filter(|_| !ignores_part_checksums(call)).as_deref().map(checksums::decode).transpose()
}

/// The bytes that a read asks for, and the `Content-Range` of its reply.
fn select(meta: &Meta, range: Option<dto::Range>) -> S3Result<(Range<u64>, Option<String>)> {
    let Some(range) = range else { return Ok((0..meta.size, None)) };
    let range = range.check(meta.size)?;
    let last = range.end.checked_sub(1).ok_or(s3_error!(InvalidRange))?;
    let header = format!("bytes {}-{last}/{}", range.start, meta.size);
    Ok((range, Some(header)))
}

fn page_limit(asked: Option<i32>) -> S3Result<usize> {
    let limit = asked.map_or(Ok(MAX_KEYS), usize::try_from);
    Ok(limit.map_err(|_| s3_error!(InvalidArgument, "the page size is negative"))?.min(MAX_KEYS))
}

/// A token is the last name so far, and after a short page also a dot and a number.
fn decode_token(token: &str) -> S3Result<String> {
    let token = token.split_once('.').map_or(token, |(name, _nonce)| name);
    let name = TOKEN_ENCODING.decode(token).ok().and_then(|name| String::from_utf8(name).ok());
    name.ok_or(s3_error!(InvalidArgument, "the continuation token is not one of ours"))
}

#[async_trait::async_trait]
impl S3 for Backend {
    async fn get_object(
        &self,
        request: S3Request<dto::GetObjectInput>,
    ) -> Reply<dto::GetObjectOutput> {
        let call =
            self.arrive(&request, Method::Get, &request.input.bucket, [&request.input.key])?;
        call.await_turn().await?;
        let dto::GetObjectInput {
            key,
            range,
            if_match,
            if_none_match,
            if_modified_since,
            if_unmodified_since,
            ..
        } = request.input;
        let object = self.store.objects.get(&key)?.ok_or(s3_error!(NoSuchKey))?;
        ReadConditions { if_match, if_none_match, if_modified_since, if_unmodified_since }
            .check(&object.meta)?;
        let (range, content_range) = select(&object.meta, range)?;
        Ok(S3Response::new(dto::GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range,
            e_tag: etag(&object.meta),
            last_modified: Some(object.meta.modified().into()),
            body: Some(StreamingBlob::wrap(futures::stream::iter(object.pieces(range)))),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<dto::HeadObjectInput>,
    ) -> Reply<dto::HeadObjectOutput> {
        let call =
            self.arrive(&request, Method::Head, &request.input.bucket, [&request.input.key])?;
        call.await_turn().await?;
        let dto::HeadObjectInput {
            checksum_mode,
            key,
            range,
            if_match,
            if_none_match,
            if_modified_since,
            if_unmodified_since,
            ..
        } = request.input;
        let object = self.store.objects.get(&key)?.ok_or(s3_error!(NoSuchKey))?;
        let meta = object.meta.clone();
        ReadConditions { if_match, if_none_match, if_modified_since, if_unmodified_since }
            .check(&meta)?;
        let (range, content_range) = select(&meta, range)?;
        let is_asked = checksum_mode.is_some() && content_range.is_none();
        // S3 never serves bytes that differ from the checksum which it reports. This directory can
        // be damaged, so the checksum is computed from what a GET would be given.
        let crc32c = match meta.crc32c.filter(|_| is_asked && !call.faults.ignore_checksums) {
            Some(_) => Some(self.blocking(move |_| object.compute_crc32c()).await?),
            None => None,
        };
        Ok(S3Response::new(dto::HeadObjectOutput {
            checksum_crc32c: crc32c.map(checksums::encode),
            content_length: Some((range.end - range.start) as i64),
            content_range,
            e_tag: etag(&meta),
            last_modified: Some(meta.modified().into()),
            ..Default::default()
        }))
    }

    async fn put_object(
        &self,
        request: S3Request<dto::PutObjectInput>,
    ) -> Reply<dto::PutObjectOutput> {
        let call =
            self.arrive(&request, Method::Put, &request.input.bucket, [&request.input.key])?;
        let input = request.input;
        let mut draft = self.store.objects.draft(&input.key)?;
        let body = (input.body, input.content_length);
        upload(&call, &request.headers, body, call.faults.ignore_checksums, &mut draft).await?;
        let rules = put_rules(&call, input.if_match, input.if_none_match)?;
        draft.clock_skew_seconds = self.clock.skew_seconds();
        let meta = self.writing(move |store| store.objects.put(draft, &rules)).await?;
        Ok(S3Response::new(dto::PutObjectOutput {
            e_tag: etag(&meta),
            checksum_crc32c: meta.crc32c.map(checksums::encode),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<dto::DeleteObjectInput>,
    ) -> Reply<dto::DeleteObjectOutput> {
        let input = &request.input;
        if input.if_match.is_some() {
            return Err(s3_error!(NotImplemented, "deletes take no conditions"));
        }
        let call = self.arrive(&request, Method::Delete, &input.bucket, [&input.key])?;
        self.delete(call, vec![request.input.key]).await?;
        Ok(S3Response::new(dto::DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<dto::DeleteObjectsInput>,
    ) -> Reply<dto::DeleteObjectsOutput> {
        let dto::Delete { objects, quiet } = &request.input.delete;
        if !(1..=MAX_KEYS).contains(&objects.len()) {
            return Err(s3_error!(MalformedXML, "a batch has 1 to {MAX_KEYS} keys"));
        }
        if objects.iter().any(|object| object.e_tag.is_some()) {
            return Err(s3_error!(NotImplemented, "deletes take no conditions"));
        }
        let keys: Vec<String> = objects.iter().map(|object| object.key.clone()).collect();
        let call = self.arrive(&request, Method::Delete, &request.input.bucket, &keys)?;
        let is_locked = |key: &String| {
            call.faults.locked_objects && matches!(self.store.objects.get(key), Ok(Some(_)))
        };
        let (locked, keys): (Vec<_>, Vec<_>) = keys.into_iter().partition(is_locked);
        self.delete(call, keys.clone()).await?;
        let refuse = |key| dto::Error {
            key: Some(key),
            code: Some("AccessDenied".into()),
            message: Some("the object is locked".into()),
            ..Default::default()
        };
        let errors = Some(locked.into_iter().map(refuse).collect());
        let report = |key| dto::DeletedObject { key: Some(key), ..Default::default() };
        let deleted = (*quiet != Some(true)).then(|| keys.into_iter().map(report).collect());
        Ok(S3Response::new(dto::DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<dto::ListObjectsV2Input>,
    ) -> Reply<dto::ListObjectsV2Output> {
        let input = &request.input;
        let prefix = input.prefix.as_deref().unwrap_or_default();
        let call = self.arrive(&request, Method::List, &input.bucket, [prefix])?;
        let keys_at_arrival = self.store.objects.keys_created();
        call.await_turn().await?;
        let resume = input.continuation_token.as_deref().map(decode_token).transpose()?;
        let limit = page_limit(input.max_keys)?;
        let after = resume.as_deref().or(input.start_after.as_deref()).unwrap_or_default();
        let short = call.short_page(limit);
        let page = self.store.objects.list(&ListQuery {
            prefix,
            delimiter: input.delimiter.as_deref().unwrap_or_default(),
            after,
            limit: short.as_ref().map_or(limit, |short| short.entries),
            max_ordinal: if call.faults.non_atomic_listings { keys_at_arrival } else { u64::MAX },
        });
        let last = TOKEN_ENCODING.encode(page.entries.last().map_or(after, Listed::name));
        let token = match short {
            Some(short) => Some(format!("{last}.{}", short.nonce)),
            None => page.truncated.then_some(last),
        };
        let mut output = dto::ListObjectsV2Output {
            name: Some(request.input.bucket),
            prefix: request.input.prefix,
            delimiter: request.input.delimiter,
            start_after: request.input.start_after,
            continuation_token: request.input.continuation_token,
            is_truncated: Some(token.is_some()),
            next_continuation_token: token,
            key_count: Some(page.entries.len() as i32),
            max_keys: Some(limit as i32),
            ..Default::default()
        };
        for entry in page.entries {
            match entry {
                Listed::Object(meta) => output.contents.get_or_insert_default().push(dto::Object {
                    key: Some(meta.key.to_string()),
                    size: Some(meta.size as i64),
                    e_tag: etag(&meta),
                    last_modified: Some(meta.modified().into()),
                    ..Default::default()
                }),
                Listed::CommonPrefix(prefix) => {
                    let prefixes = output.common_prefixes.get_or_insert_default();
                    prefixes.push(dto::CommonPrefix { prefix: Some(prefix) });
                }
            }
        }
        Ok(S3Response::new(output))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<dto::CreateMultipartUploadInput>,
    ) -> Reply<dto::CreateMultipartUploadOutput> {
        let call =
            self.arrive(&request, Method::Part, &request.input.bucket, [&request.input.key])?;
        call.await_turn().await?;
        let dto::CreateMultipartUploadInput { checksum_algorithm, checksum_type, .. } =
            &request.input;
        let with_crc32c = checksum_algorithm.as_ref().is_some_and(|it| it.as_str() == "CRC32C")
            && checksum_type.as_ref().is_some_and(|it| it.as_str() == "FULL_OBJECT");
        if with_crc32c && call.faults.refuse_full_object {
            return Err(s3_error!(InvalidRequest, "the checksum type FULL_OBJECT is not offered"));
        }
        Ok(S3Response::new(dto::CreateMultipartUploadOutput {
            upload_id: Some(self.store.uploads.start(&request.input.key, with_crc32c)?),
            bucket: Some(request.input.bucket),
            key: Some(request.input.key),
            ..Default::default()
        }))
    }

    async fn upload_part(
        &self,
        request: S3Request<dto::UploadPartInput>,
    ) -> Reply<dto::UploadPartOutput> {
        let call =
            self.arrive(&request, Method::Part, &request.input.bucket, [&request.input.key])?;
        let input = request.input;
        if !(1..=MAX_PART_NUMBER).contains(&input.part_number) {
            return Err(s3_error!(InvalidArgument, "parts are numbered 1 to {MAX_PART_NUMBER}"));
        }
        let mut draft = self.store.uploads.draft_part(&input.upload_id, input.part_number)?;
        let body = (input.body, input.content_length);
        upload(&call, &request.headers, body, ignores_part_checksums(&call), &mut draft).await?;
        let (key, id) = (input.key, input.upload_id);
        let meta = self.writing(move |store| store.uploads.put_part(&key, &id, draft)).await?;
        Ok(S3Response::new(dto::UploadPartOutput {
            e_tag: etag(&meta),
            checksum_crc32c: meta.crc32c.map(checksums::encode),
            ..Default::default()
        }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<dto::CompleteMultipartUploadInput>,
    ) -> Reply<dto::CompleteMultipartUploadOutput> {
        let call =
            self.arrive(&request, Method::Put, &request.input.bucket, [&request.input.key])?;
        call.await_turn().await?;
        let input = request.input;
        let rules = put_rules(&call, input.if_match, input.if_none_match)?;
        let parts = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let parts = parts.into_iter().map(|part| {
            let (number, etag) = part.part_number.zip(part.e_tag).ok_or(s3_error!(MalformedXML))?;
            let crc32c = given_crc32c(&call, part.checksum_crc32c)?;
            Ok(Part { number, etag: etag.into_value(), crc32c })
        });
        let parts = parts.collect::<S3Result<_>>()?;
        let whole = Completion { parts, crc32c: given_crc32c(&call, input.checksum_crc32c)? };
        let meta = self.blocking(move |store| {
            store.uploads.complete(&input.key, &input.upload_id, &whole, &store.objects, &rules)
        });
        let meta = meta.await?;
        Ok(S3Response::new(dto::CompleteMultipartUploadOutput {
            bucket: Some(self.bucket.clone()),
            key: Some(meta.key.to_string()),
            e_tag: etag(&meta),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<dto::AbortMultipartUploadInput>,
    ) -> Reply<dto::AbortMultipartUploadOutput> {
        let call =
            self.arrive(&request, Method::Delete, &request.input.bucket, [&request.input.key])?;
        call.await_turn().await?;
        let input = request.input;
        self.blocking(move |store| store.uploads.abort(&input.key, &input.upload_id)).await?;
        Ok(S3Response::new(dto::AbortMultipartUploadOutput::default()))
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<dto::ListMultipartUploadsInput>,
    ) -> Reply<dto::ListMultipartUploadsOutput> {
        let input = &request.input;
        if input.delimiter.as_ref().is_some_and(|delimiter| !delimiter.is_empty()) {
            return Err(s3_error!(NotImplemented, "uploads are listed without a delimiter"));
        }
        let prefix = input.prefix.as_deref().unwrap_or_default();
        let call = self.arrive(&request, Method::List, &input.bucket, [prefix])?;
        call.await_turn().await?;
        let limit = page_limit(input.max_uploads)?;
        let after_key = input.key_marker.as_deref().unwrap_or_default();
        let matches_folders = prefix.is_empty() || !call.faults.no_uploads_by_folder;
        let matching =
            self.store.uploads.list(prefix).filter(|it| matches_folders || it.key == prefix);
        let mut rest = matching.filter(|upload| match &input.upload_id_marker {
            Some(after_id) => (upload.key.as_str(), &upload.id) > (after_key, after_id),
            None => upload.key.as_str() > after_key,
        });
        let entries = call.short_page(limit).map_or(limit, |short| short.entries.max(1));
        let page: Vec<_> = rest.by_ref().take(entries).collect();
        let last = page.last().filter(|_| rest.next().is_some());
        Ok(S3Response::new(dto::ListMultipartUploadsOutput {
            bucket: Some(self.bucket.clone()),
            prefix: input.prefix.clone(),
            max_uploads: Some(limit as i32),
            is_truncated: Some(last.is_some()),
            next_key_marker: last.map(|upload| upload.key.clone()),
            next_upload_id_marker: last.map(|upload| upload.id.clone()),
            uploads: Some(Vec::from_iter(page.into_iter().map(|upload| dto::MultipartUpload {
                key: Some(upload.key),
                upload_id: Some(upload.id),
                initiated: Some(upload.started.into()),
                ..Default::default()
            }))),
            ..Default::default()
        }))
    }
}
