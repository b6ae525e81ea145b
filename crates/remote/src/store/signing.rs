//! Adds S3's checksum fields to the requests that `object_store` builds.
//!
//! `object_store` can only send a checksum that it has computed itself, just before sending. It
//! cannot send one that was computed earlier, one for a whole multipart upload, or the wrong one
//! that the start-up probe needs. So the library builds each request, with whatever the `AWS_*`
//! variables add to it, and the HTTP client below the library amends it and signs it again.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderValue};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};

pub(super) const CHECKSUM_HEADER: &str = "x-amz-checksum-crc32c";

tokio::task_local! {
    /// Several of the library's calls take no options that could carry this to the HTTP client.
    static AMENDMENT: Amendment;
}

/// What is changed in one request, and what it is then signed with.
pub(super) struct Amendment {
    pub(super) headers: Vec<(&'static str, String)>,
    /// Replaces the body that the library wrote.
    pub(super) body: Option<String>,
    pub(super) credential: Arc<AwsCredential>,
    pub(super) region: Arc<str>,
}

impl Amendment {
    /// Runs a call of the library, and amends the request that the call sends to S3.
    pub(super) async fn during<T>(self, call: impl Future<Output = T>) -> T {
        AMENDMENT.scope(self, call).await
    }

    /// Applies the current call's amendment, if it has one.
    pub(super) fn apply_current(request: &mut HttpRequest) -> Result<(), HttpError> {
        // The same call may also ask another service for fresh credentials.
        let signature = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        if !signature.is_some_and(|signature| signature.contains("/s3/aws4_request")) {
            return Ok(());
        }
        AMENDMENT.try_with(|amendment| amendment.apply(request)).unwrap_or(Ok(()))
    }

    fn apply(&self, request: &mut HttpRequest) -> Result<(), HttpError> {
        for (name, value) in &self.headers {
            request.headers_mut().insert(*name, HeaderValue::from_str(value).map_err(invalid)?);
        }
        if let Some(body) = &self.body {
            request.headers_mut().insert(http::header::CONTENT_LENGTH, body.len().into());
            *request.body_mut() = body.clone().into();
        }
        let signer = AwsAuthorizer::new(&self.credential, "s3", &self.region);
        signer.with_sign_payload(false).try_authorize(request, None).map_err(invalid)
    }
}

fn invalid(why: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, why)
}

/// A CRC-32C as S3 writes it in headers and XML.
pub(super) fn encode_checksum(checksum: u32) -> String {
    BASE64_STANDARD.encode(checksum.to_be_bytes())
}

/// The CRC-32C of the whole object, if a reply gives one.
#[derive(Clone, Copy)]
pub(super) struct ReportedChecksum(pub(super) u32);

impl ReportedChecksum {
    pub(super) fn of(headers: &HeaderMap) -> Option<Self> {
        let bytes = BASE64_STANDARD.decode(headers.get(CHECKSUM_HEADER)?).ok()?;
        Some(ReportedChecksum(u32::from_be_bytes(bytes.try_into().ok()?)))
    }
}
