//! A [`Bucket`] in S3, through `object_store` with its retries and timeouts turned off.

mod uploads;

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{
    ClientConfigKey, ClientOptions, GetOptions, ObjectStore, PutMode, RetryConfig, UpdateVersion,
};

use crate::answer::{ExpectedHeader, classify, is_conflict, status_of, unsettled};
use crate::bucket::{
    Body, Bucket, Condition, Failure, Listed, ObjectInfo, StoredPart, UnfinishedUpload, Version,
};
use crate::credentials::RenewedCredentials;
use crate::http_client;
use crate::interceptor::{Connector, Listing};
use crate::listing;
use crate::payload::Payload;
use crate::signing::{Amendment, CHECKSUM_HEADER, ReportedChecksum, encode_checksum};
use crate::variables::{OpenError, Variables, check_virtual_host};

/// Makes a multipart upload's checksum that of the whole object, as it is for a single PUT.
const FULL_OBJECT: (&str, &str) = ("x-amz-checksum-type", "FULL_OBJECT");

/// See the module's description.
#[derive(Debug)]
pub struct S3Bucket {
    s3: AmazonS3,
    /// Empty, or ends in `/`.
    prefix: String,
    region: Arc<str>,
    endpoint: String,
    connector: Connector,
    signs_payloads: AtomicBool,
    /// MinIO lists the uploads of one key or of the whole bucket, but not those of a folder.
    lists_all_uploads: AtomicBool,
    /// S3's reply to a write repeats its checksum. A store may do so for PUTs and not for parts.
    put_echo: ExpectedHeader,
    part_echo: ExpectedHeader,
}

/// The one spelling of an endpoint. It leaves out any user and password, since it is stored and shown.
fn endpoint_name(url: Option<&str>, region: &str) -> String {
    let Some(url) = url else { return format!("AWS ({region})") };
    let address = match reqwest::Url::parse(url) {
        Ok(url) if url.has_host() => url.origin().ascii_serialization() + url.path(),
        _ => url.rsplit('@').next().unwrap_or_default().escape_default().to_string(),
    };
    format!("{} ({region})", address.trim_end_matches('/'))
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
        let variables = Variables::checked(variables)?;
        for (name, value) in &variables.0 {
            match name.to_ascii_lowercase().parse() {
                // Every write has a CRC-32C, and S3 refuses a request with two checksums.
                Ok(AmazonS3ConfigKey::Checksum) | Err(_) => {}
                Ok(key) => builder = builder.with_config(key, value),
            }
        }
        let endpoint = (builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
            .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint));
        let style = builder.get_config_value(&AmazonS3ConfigKey::VirtualHostedStyleRequest);
        if let Some((endpoint, style)) = endpoint.as_deref().zip(style) {
            check_virtual_host(&style, endpoint, bucket)?;
        }
        let fixed_keys = variables.has_keys();
        let mut is_local = false;
        if let Some(endpoint) = endpoint.as_ref().filter(|endpoint| endpoint.starts_with("http://"))
        {
            // Loading certificates is slow, and with fixed keys no other service is asked for any.
            is_local = fixed_keys && http_client::is_loopback(endpoint);
            let no_certificates = AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates);
            builder =
                builder.with_allow_http(true).with_config(no_certificates, fixed_keys.to_string());
        }
        let region = builder.get_config_value(&AmazonS3ConfigKey::Region);
        let region: Arc<str> = region.as_deref().unwrap_or("us-east-1").into();
        let endpoint = endpoint_name(endpoint.as_deref(), &region);
        builder = builder
            .with_region(&*region)
            .with_bucket_name(bucket)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_unsigned_payload(true);
        let authorities = variables.authorities()?;
        if !fixed_keys {
            let connector = Connector::new(false, authorities.clone());
            let sources = Arc::new(builder.clone().with_http_connector(connector));
            let credentials = RenewedCredentials::new(sources)?;
            builder = builder.with_credentials(Arc::new(credentials));
        }
        let connector = Connector::new(is_local, authorities);
        let s3 = builder.with_http_connector(connector.clone()).build()?;
        Ok(S3Bucket {
            s3,
            prefix,
            region,
            endpoint,
            connector,
            signs_payloads: false.into(),
            lists_all_uploads: false.into(),
            put_echo: ExpectedHeader::default(),
            part_echo: ExpectedHeader::default(),
        })
    }

    /// Prepares to add `headers` to a request.
    async fn adding(&self, headers: &[(&'static str, &str)]) -> Result<Amendment, Failure> {
        let credential = self.s3.credentials().get_credential().await.map_err(classify)?;
        Ok(Amendment {
            headers: headers.iter().map(|&(name, value)| (name, value.to_owned())).collect(),
            body: None,
            sha256: None,
            echo: Cell::new(None),
            credential,
            region: self.region.clone(),
        })
    }

    /// Makes a call that writes `payload`, and holds the store to the payload's checksum.
    async fn write<T>(
        &self,
        payload: &Payload,
        expected: &ExpectedHeader,
        call: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let adding = self.adding(&[(CHECKSUM_HEADER, &encode_checksum(payload.checksum))]).await?;
        let sha256 = self.signs_payloads.load(Ordering::Relaxed).then(|| payload.sha256());
        let (reply, echo) = Amendment { sha256, ..adding }.with_echo(call).await;
        let reply = reply?;
        // The probe sends a wrong checksum, and must hear that a store has taken those bytes.
        let is_right = echo.is_none_or(|it| it == payload.checksum || payload.has_checksum(it));
        if is_right && expected.accepts(echo.is_some()) {
            return Ok(reply);
        }
        Err(unsettled("the reply to a write does not repeat its checksum"))
    }

    /// One page of a listing of objects, not yet decoded. `prefix` includes the bucket's own.
    async fn list_page(
        &self,
        prefix: &str,
        mut options: PaginatedListOptions,
    ) -> Result<Bytes, Failure> {
        options.extensions.insert(Listing::default());
        let page = self.s3.list_paginated(Some(prefix), options).await.map_err(classify)?;
        Ok(Listing::body(&page.result.extensions))
    }

    /// Hands `version` back if it is the store's word. Where no header tells the store's replies
    /// from a gateway's, a listing must show that version.
    async fn vouch(&self, path: &Path, version: Version) -> Result<Version, Failure> {
        if self.connector.request_id.was_seen() {
            return Ok(version);
        }
        let mut page_token = None;
        loop {
            // The key itself is the first that begins with it, but a page may be empty.
            let options = PaginatedListOptions {
                max_keys: Some(1),
                page_token: page_token.clone(),
                ..PaginatedListOptions::default()
            };
            let page = self.list_page(path.as_ref(), options).await?;
            if listing::shows(&page, path.as_ref(), &version)? {
                return Ok(version);
            }
            match listing::objects(&page, "")? {
                (objects, Some(next))
                    if objects.is_empty() && page_token.as_ref() != Some(&next) =>
                {
                    page_token = Some(next);
                }
                _ => return Err(unsettled("a listing does not bear out the reply")),
            }
        }
    }

    fn path(&self, key: &str) -> Result<Path, Failure> {
        Path::parse(format!("{}{key}", self.prefix)).map_err(|why| Failure::Denied(why.to_string()))
    }
}

fn split_url(url: &str) -> Option<(&str, String)> {
    let rest = url.strip_prefix("s3://")?;
    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
    let prefix = Path::parse(prefix).ok()?.to_string();
    let prefix = if prefix.is_empty() { prefix } else { prefix + "/" };
    // The bucket becomes part of a host name or a path unescaped. A restore takes it from a
    // request, which must not be able to lead signed requests to another endpoint.
    let is_plain = bucket.starts_with(|first: char| first.is_ascii_alphanumeric())
        && bucket.len() <= 255
        && bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
    (is_plain && prefix.len() < 1024).then_some((bucket, prefix))
}

#[async_trait]
impl Bucket for S3Bucket {
    fn endpoint(&self) -> Option<&str> {
        Some(&self.endpoint)
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Body, Failure> {
        let options = GetOptions::new().with_range(range);
        let reply = self.s3.get_opts(&self.path(key)?, options).await.map_err(classify)?;
        Ok(Body {
            version: version(reply.meta.e_tag.clone())?,
            object_bytes: reply.meta.size,
            // A missing `Last-Modified` is read as 0.
            modified_seconds: u64::try_from(reply.meta.last_modified.timestamp())
                .ok()
                .filter(|&it| it > 0),
            pieces: reply.into_stream().map_err(unsettled).boxed(),
        })
    }

    async fn head(&self, key: &str) -> Result<ObjectInfo, Failure> {
        let (path, options) = (self.path(key)?, GetOptions::new().with_head(true));
        let amendment = self.adding(&[("x-amz-checksum-mode", "ENABLED")]).await?;
        let reply = match amendment.during(self.s3.get_opts(&path, options)).await {
            // Its reply has no body, so only a GET shows whose 404 that was.
            Err(error) if status_of(&error) == Some(404) => {
                self.get(key, None).await?;
                return Err(unsettled(error));
            }
            reply => reply.map_err(classify)?,
        };
        Ok(ObjectInfo {
            version: self.vouch(&path, version(reply.meta.e_tag)?).await?,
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
        let creates = condition == Condition::Absent;
        let mode = match condition {
            Condition::None => PutMode::Overwrite,
            Condition::Absent => PutMode::Create,
            Condition::Matches(Version(tag)) => {
                PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None })
            }
        };
        let (path, body) = (self.path(key)?, payload.pieces.iter().cloned().collect());
        let put = self.s3.put_opts(&path, body, mode.into()).map_err(|error| {
            // Some stores refuse `If-None-Match` with 304, which has no body to give a code in.
            let exists = creates && status_of(&error) == Some(304);
            if exists { Failure::ConditionFailed } else { classify(error) }
        });
        match self.write(&payload, &self.put_echo, put).await {
            Ok(reply) if self.put_echo.was_seen() => version(reply.e_tag),
            Ok(reply) => self.vouch(&path, version(reply.e_tag)?).await,
            Err(Failure::Missing) if conditional => Err(Failure::ConditionFailed),
            Err(Failure::Missing) => Err(Failure::Denied("the bucket does not exist".into())),
            Err(failure) => Err(failure),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let paths = keys.iter().map(|key| self.path(key)).collect::<Result<Vec<_>, _>>()?;
        let results = self.s3.delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        match results.try_collect::<Vec<_>>().await.map_err(classify) {
            Ok(_) => Ok(()),
            Err(Failure::NotDeleted { keys: named, why }) => {
                let asked = |name: &String| {
                    let key = name.strip_prefix(&self.prefix)?;
                    keys.iter().find(|it| *it == key).cloned()
                };
                // A key that is not spelt as in the request may stand for any of them.
                let refused: Option<_> = named.iter().map(asked).collect();
                Err(Failure::NotDeleted { keys: refused.unwrap_or_else(|| keys.to_vec()), why })
            }
            Err(failure) if failure.is_answer() => Err(unsettled(failure)),
            Err(failure) => Err(failure),
        }
    }

    async fn list_folders(
        &self,
        prefix: &str,
        token: Option<&str>,
    ) -> Result<(Vec<String>, Option<String>), Failure> {
        let (delimiter, page_token) = (Some("/".into()), token.map(str::to_owned));
        let options = PaginatedListOptions { delimiter, page_token, ..Default::default() };
        let prefix = format!("{}{prefix}", self.prefix);
        listing::folders(&self.list_page(&prefix, options).await?, &prefix)
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        token: Option<&str>,
        most_keys: Option<usize>,
    ) -> Result<(Vec<Listed>, Option<String>), Failure> {
        let options = PaginatedListOptions {
            offset: after.map(|key| format!("{}{key}", self.prefix)),
            page_token: token.map(str::to_owned),
            max_keys: most_keys,
            ..PaginatedListOptions::default()
        };
        let page = self.list_page(&format!("{}{prefix}", self.prefix), options).await?;
        listing::objects(&page, &self.prefix)
    }

    async fn begin_upload(&self, key: &str) -> Result<UnfinishedUpload, Failure> {
        let amendment = self.adding(&[("x-amz-checksum-algorithm", "CRC32C"), FULL_OBJECT]).await?;
        let path = self.path(key)?;
        let id = amendment.during(self.s3.create_multipart(&path)).await.map_err(classify)?;
        Ok(UnfinishedUpload { key: key.to_owned(), id })
    }

    async fn put_part(
        &self,
        upload: &UnfinishedUpload,
        part: usize,
        payload: Payload,
    ) -> Result<StoredPart, Failure> {
        let (path, body) = (self.path(&upload.key)?, payload.pieces.iter().cloned().collect());
        let put = self.s3.put_part(&path, &upload.id, part, body).map_err(classify);
        let tag = self.write(&payload, &self.part_echo, put).await?.content_id;
        Ok(StoredPart { tag, checksum: payload.checksum })
    }

    async fn complete_upload(
        &self,
        upload: &UnfinishedUpload,
        parts: &[StoredPart],
        checksum: u32,
        condition: Condition,
    ) -> Result<(), Failure> {
        let checksum = encode_checksum(checksum);
        let mut headers = vec![(CHECKSUM_HEADER, checksum.as_str()), FULL_OBJECT];
        match &condition {
            Condition::None => {}
            Condition::Absent => headers.push(("if-none-match", "*")),
            Condition::Matches(Version(tag)) => headers.push(("if-match", tag)),
        }
        let adding = self.adding(&headers).await?;
        let amendment = Amendment { body: Some(completion(parts)), ..adding };
        let parts = parts.iter().map(|it| PartId { content_id: it.tag.clone() }).collect();
        let path = self.path(&upload.key)?;
        let reply = amendment.during(self.s3.complete_multipart(&path, &upload.id, parts)).await;
        if reply.as_ref().is_err_and(is_conflict) {
            _ = self.abort_upload(upload).await;
            return Err(Failure::Missing);
        }
        reply.map(drop).map_err(classify)
    }

    async fn abort_upload(&self, upload: &UnfinishedUpload) -> Result<(), Failure> {
        self.s3.abort_multipart(&self.path(&upload.key)?, &upload.id).await.map_err(classify)
    }

    async fn list_uploads(
        &self,
        prefix: &str,
        after: Option<&UnfinishedUpload>,
    ) -> Result<(Vec<UnfinishedUpload>, Option<UnfinishedUpload>), Failure> {
        if self.lists_all_uploads.load(Ordering::Relaxed) {
            return Ok((self.pick_uploads(prefix).await?, None));
        }
        self.page_of_uploads(&self.prefix, prefix, after).await
    }

    async fn learn_to_list_uploads(
        &self,
        folder: &str,
        upload: &UnfinishedUpload,
    ) -> Result<(), Failure> {
        let (listed, next) = self.page_of_uploads(&self.prefix, folder, None).await?;
        if listed.is_empty()
            && next.is_none()
            && self.pick_uploads(folder).await?.iter().any(|it| it.key == upload.key)
        {
            self.lists_all_uploads.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    fn sign_payloads(&self) {
        self.signs_payloads.store(true, Ordering::Relaxed);
    }

    fn clock_seconds(&self) -> Option<u64> {
        self.connector.date.lock().seconds()
    }
}

/// The body that completes an upload. The library's own would leave out the parts' checksums.
fn completion(parts: &[StoredPart]) -> String {
    let parts = parts.iter().zip(1..).map(|(StoredPart { tag, checksum }, number)| {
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
