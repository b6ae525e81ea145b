//! A [`Bucket`] in S3, through `object_store` with its retries and timeouts turned off.

use std::error::Error as _;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpRequestBody, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use object_store::{
    ClientConfigKey, ClientOptions, GetOptions, ObjectStore, PutMode, RetryConfig, RetryError,
    UpdateVersion,
};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::Instant;

use super::bucket::{
    Body, Bucket, Condition, Failure, Listed, ObjectInfo, Receipt, UnfinishedUpload, Version,
};
use super::payload::Payload;
use super::signing::{Amendment, CHECKSUM_HEADER, ReportedChecksum, encode_checksum};

/// Makes a multipart upload's checksum that of the whole object, as it is for a single PUT.
const FULL_OBJECT: (&str, &str) = ("x-amz-checksum-type", "FULL_OBJECT");

/// The store's address or settings are wrong.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The URL has another form.
    #[error("the store must be s3://BUCKET or s3://BUCKET/PREFIX, not {0}")]
    Url(String),
    /// The `AWS_*` variables do not make sense.
    #[error("check the AWS_* variables: {0}")]
    Settings(#[from] object_store::Error),
}

/// See the module's description.
#[derive(Debug)]
pub struct S3Bucket {
    s3: AmazonS3,
    /// Empty, or ends in `/`.
    prefix: String,
    region: Arc<str>,
    connector: Connector,
}

impl S3Bucket {
    /// Prepares to reach `s3://BUCKET[/PREFIX]`, configured by those of `variables` that are
    /// named `AWS_*`, and keeping at most `connections` open while idle. It sends nothing.
    pub fn open(
        url: &str,
        variables: impl IntoIterator<Item = (String, String)>,
        connections: usize,
    ) -> Result<Self, OpenError> {
        let (bucket, prefix) = split_url(url).ok_or_else(|| OpenError::Url(url.to_owned()))?;
        let client = ClientOptions::new().with_timeout_disabled();
        let mut builder = AmazonS3Builder::new()
            .with_client_options(client.with_pool_max_idle_per_host(connections));
        for (name, value) in variables.into_iter().filter(|(name, _)| name.starts_with("AWS_")) {
            match name.to_ascii_lowercase().parse() {
                // Every write has a CRC-32C, and S3 refuses a request with two checksums.
                Ok(AmazonS3ConfigKey::Checksum) | Err(_) => {}
                Ok(key) => builder = builder.with_config(key, value),
            }
        }
        let endpoint = (builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
            .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint));
        if endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")) {
            // Loading certificates is slow, and with fixed keys no other service is asked for any.
            let fixed_keys = builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some();
            let no_certificates = AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates);
            builder =
                builder.with_allow_http(true).with_config(no_certificates, fixed_keys.to_string());
        }
        let region = builder.get_config_value(&AmazonS3ConfigKey::Region);
        let region: Arc<str> = region.as_deref().unwrap_or("us-east-1").into();
        let connector = Connector::default();
        let s3 = builder
            .with_region(&*region)
            .with_bucket_name(bucket)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_unsigned_payload(true)
            .with_http_connector(connector.clone())
            .build()?;
        Ok(S3Bucket { s3, prefix, region, connector })
    }

    /// Prepares to add `headers` to a request.
    async fn adding(&self, headers: &[(&'static str, &str)]) -> Result<Amendment, Failure> {
        Ok(Amendment {
            headers: headers.iter().map(|&(name, value)| (name, value.to_owned())).collect(),
            body: None,
            credential: self.s3.credentials().get_credential().await.map_err(classify)?,
            region: self.region.clone(),
        })
    }

    fn path(&self, key: &str) -> Result<Path, Failure> {
        Path::parse(format!("{}{key}", self.prefix)).map_err(|why| Failure::Denied(why.to_string()))
    }

    fn key(&self, path: &str) -> Option<String> {
        path.strip_prefix(&self.prefix).map(str::to_owned)
    }
}

fn split_url(url: &str) -> Option<(&str, String)> {
    let rest = url.strip_prefix("s3://")?;
    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
    let prefix = Path::parse(prefix).ok()?.to_string();
    let prefix = if prefix.is_empty() { prefix } else { prefix + "/" };
    (!bucket.is_empty()).then_some((bucket, prefix))
}

#[async_trait]
impl Bucket for S3Bucket {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Body, Failure> {
        let options = GetOptions::new().with_range(range);
        let reply = self.s3.get_opts(&self.path(key)?, options).await.map_err(classify)?;
        Ok(Body {
            version: version(reply.meta.e_tag.clone())?,
            object_bytes: reply.meta.size,
            pieces: reply.into_stream().map_err(unsettled).boxed(),
        })
    }

    async fn head(&self, key: &str) -> Result<ObjectInfo, Failure> {
        let (path, options) = (self.path(key)?, GetOptions::new().with_head(true));
        let amendment = self.adding(&[("x-amz-checksum-mode", "ENABLED")]).await?;
        let reply = amendment.during(self.s3.get_opts(&path, options)).await.map_err(classify)?;
        Ok(ObjectInfo {
            version: version(reply.meta.e_tag)?,
            bytes: reply.meta.size,
            checksum: reply.extensions.get().map(|&ReportedChecksum(checksum)| checksum),
        })
    }

    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Version, Failure> {
        let conditional = matches!(condition, Condition::Matches(_));
        let mode = match condition {
            Condition::None => PutMode::Overwrite,
            Condition::Absent => PutMode::Create,
            Condition::Matches(Version(tag)) => {
                PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None })
            }
        };
        let amendment =
            self.adding(&[(CHECKSUM_HEADER, &encode_checksum(payload.checksum))]).await?;
        let (path, body) = (self.path(key)?, payload.pieces.into_iter().collect());
        match amendment.during(self.s3.put_opts(&path, body, mode.into())).await.map_err(classify) {
            Ok(reply) => version(reply.e_tag),
            Err(Failure::Missing) if conditional => Err(Failure::ConditionFailed),
            Err(Failure::Missing) => Err(Failure::Denied("the bucket does not exist".into())),
            Err(failure) => Err(failure),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let paths = keys.iter().map(|key| self.path(key)).collect::<Result<Vec<_>, _>>()?;
        let deleted = self.s3.delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        deleted.try_for_each(|_| async { Ok(()) }).await.map_err(unsettled)
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
    ) -> Result<(Vec<Listed>, bool), Failure> {
        let offset = after.map(|key| format!("{}{key}", self.prefix));
        let options = PaginatedListOptions { offset, ..PaginatedListOptions::default() };
        let prefix = format!("{}{prefix}", self.prefix);
        let page = self.s3.list_paginated(Some(&prefix), options).await.map_err(classify)?;
        let objects = page.result.objects.iter().filter_map(|object| {
            Some(Listed { key: self.key(object.location.as_ref())?, bytes: object.size })
        });
        Ok((objects.collect(), page.page_token.is_some()))
    }

    async fn begin_upload(&self, key: &str) -> Result<UnfinishedUpload, Failure> {
        let amendment = self.adding(&[("x-amz-checksum-algorithm", "CRC32C"), FULL_OBJECT]).await?;
        let path = self.path(key)?;
        let id = amendment.during(self.s3.create_multipart(&path)).await.map_err(unsettled)?;
        Ok(UnfinishedUpload { key: key.to_owned(), id })
    }

    async fn put_part(
        &self,
        upload: &UnfinishedUpload,
        part: usize,
        payload: Payload,
    ) -> Result<Receipt, Failure> {
        let Payload { pieces, checksum } = payload;
        let amendment = self.adding(&[(CHECKSUM_HEADER, &encode_checksum(checksum))]).await?;
        let (path, body) = (self.path(&upload.key)?, pieces.into_iter().collect());
        let reply = amendment.during(self.s3.put_part(&path, &upload.id, part, body)).await;
        Ok(Receipt { tag: reply.map_err(classify)?.content_id, checksum })
    }

    async fn complete_upload(
        &self,
        upload: &UnfinishedUpload,
        receipts: &[Receipt],
        checksum: u32,
    ) -> Result<(), Failure> {
        let adding =
            self.adding(&[(CHECKSUM_HEADER, &encode_checksum(checksum)), FULL_OBJECT]).await?;
        let amendment = Amendment { body: Some(completion(receipts)), ..adding };
        let parts = receipts.iter().map(|it| PartId { content_id: it.tag.clone() }).collect();
        let path = self.path(&upload.key)?;
        let reply = amendment.during(self.s3.complete_multipart(&path, &upload.id, parts)).await;
        reply.map(drop).map_err(classify)
    }

    async fn abort_upload(&self, upload: &UnfinishedUpload) -> Result<(), Failure> {
        self.s3.abort_multipart(&self.path(&upload.key)?, &upload.id).await.map_err(classify)
    }

    async fn list_uploads(
        &self,
        prefix: &str,
        after: Option<&UnfinishedUpload>,
    ) -> Result<(Vec<UnfinishedUpload>, bool), Failure> {
        let mut query = vec![("uploads", String::new()), ("prefix", self.prefix.clone() + prefix)];
        if let Some(after) = after {
            query.push(("key-marker", self.prefix.clone() + &after.key));
            query.push(("upload-id-marker", after.id.clone()));
        }
        let page: UploadsPage = self.query_bucket(query).await?;
        let uploads = page.upload.into_iter().filter_map(|upload| {
            Some(UnfinishedUpload { key: self.key(&upload.key)?, id: upload.upload_id })
        });
        Ok((uploads.collect(), page.is_truncated))
    }

    fn clock_seconds(&self) -> Option<u64> {
        self.connector.date.lock().map(|(seconds, seen)| seconds + seen.elapsed().as_secs())
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct UploadsPage {
    #[serde(default)]
    upload: Vec<UploadEntry>,
    #[serde(default)]
    is_truncated: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct UploadEntry {
    key: String,
    upload_id: String,
}

impl S3Bucket {
    /// A GET of the bucket itself that `object_store` has no call for, but can sign.
    async fn query_bucket(&self, query: Vec<(&str, String)>) -> Result<UploadsPage, Failure> {
        let options = SignedUrlOptions::default().with_query(query);
        let (root, valid_for) = (Path::default(), Duration::from_secs(900));
        let url = self.s3.signed_url_opts(http::Method::GET, &root, valid_for, &options).await;
        let request = http::Request::get(url.map_err(unsettled)?.as_str());
        let request = request.body(HttpRequestBody::empty()).map_err(unsettled)?;
        let client = self.connector.latest.lock().clone();
        let client = client.ok_or_else(|| unsettled("there is no HTTP client"))?;
        let reply = client.execute(request).await.map_err(unsettled)?;
        if !reply.status().is_success() {
            return Err(unsettled(format!("listing uploads gave {}", reply.status())));
        }
        let body = reply.into_body().bytes().await.map_err(unsettled)?;
        quick_xml::de::from_reader(&body[..]).map_err(unsettled)
    }
}

/// The body that completes an upload. The library's own would leave out the parts' checksums.
fn completion(receipts: &[Receipt]) -> String {
    let parts = receipts.iter().zip(1..).map(|(Receipt { tag, checksum }, number)| {
        let (tag, checksum) = (quick_xml::escape::escape(tag), encode_checksum(*checksum));
        format!(
            "<Part><PartNumber>{number}</PartNumber><ETag>{tag}</ETag>\
             <ChecksumCRC32C>{checksum}</ChecksumCRC32C></Part>"
        )
    });
    format!("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", parts.collect::<String>())
}

fn version(tag: Option<String>) -> Result<Version, Failure> {
    tag.map(Version).ok_or_else(|| Failure::Denied("its replies have no ETag".into()))
}

fn unsettled(why: impl ToString) -> Failure {
    Failure::Unsettled(why.to_string())
}

/// Goes by the HTTP status, because `object_store`'s variants mix up 409 with 412.
fn classify(error: object_store::Error) -> Failure {
    let reply = std::iter::successors(error.source(), |&cause| cause.source())
        .find_map(|cause| cause.downcast_ref::<RetryError>());
    let body = reply.and_then(RetryError::body).unwrap_or_default();
    let says = |codes: &[&str]| codes.iter().any(|code| body.contains(&format!("{code}</Code>")));
    match reply.and_then(RetryError::status).map(|status| status.as_u16()) {
        // A completion may fail after its reply has begun with 200, so these two go by the body.
        _ if says(&["BadDigest", "InvalidDigest", "ChecksumMismatch"]) => Failure::ChecksumMismatch,
        _ if says(&["InvalidPart"]) => Failure::Missing,
        Some(404) if body.contains("NoSuchBucket") => {
            Failure::Denied("the bucket does not exist".into())
        }
        Some(404 | 416) => Failure::Missing,
        Some(304 | 412) => Failure::ConditionFailed,
        Some(401 | 403 | 501) => Failure::Denied(error.to_string()),
        _ => unsettled(error),
    }
}

/// The `Date` of the latest reply in Unix seconds, and when it arrived.
type LatestDate = Arc<Mutex<Option<(u64, Instant)>>>;

/// Makes `object_store`'s HTTP clients, and keeps the last, which is the one for the bucket.
#[derive(Clone, Debug, Default)]
struct Connector {
    date: LatestDate,
    latest: Arc<Mutex<Option<HttpClient>>>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let inner = ReqwestConnector::default().connect(options)?;
        let client = HttpClient::new(Interceptor { inner, date: self.date.clone() });
        *self.latest.lock() = Some(client.clone());
        Ok(client)
    }
}

/// Amends requests, and takes from replies the headers that `object_store` does not pass on.
#[derive(Debug)]
struct Interceptor {
    inner: HttpClient,
    date: LatestDate,
}

#[async_trait]
impl HttpService for Interceptor {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        Amendment::apply_current(&mut request)?;
        let mut reply = self.inner.execute(request).await?;
        if let Some(checksum) = ReportedChecksum::of(reply.headers()) {
            reply.extensions_mut().insert(checksum);
        }
        let date = reply.headers().get(http::header::DATE).and_then(|date| {
            httpdate::parse_http_date(date.to_str().ok()?).ok()?.duration_since(UNIX_EPOCH).ok()
        });
        if let Some(date) = date {
            *self.date.lock() = Some((date.as_secs(), Instant::now()));
        }
        Ok(reply)
    }
}
