//! Adds S3's checksum fields to the requests that `object_store` builds.
//!
//! `object_store` can only send a checksum that it has computed itself, just before sending. It
//! cannot send one that was computed earlier, one for a whole multipart upload, or the wrong one
//! that the start-up probe needs. So the library builds each request, with whatever the `AWS_*`
//! variables add to it, and the HTTP client below the library amends it and signs it again.

use std::cell::Cell;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderValue};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};

pub(crate) const CHECKSUM_HEADER: &str = "x-amz-checksum-crc32c";

tokio::task_local! {
    /// Several of the library's calls take no options that could carry this to the HTTP client.
    static AMENDMENT: Amendment;
}

/// What is changed in one request, and what it is then signed with.
pub(crate) struct Amendment {
    pub(crate) headers: Vec<(&'static str, String)>,
    /// Replaces the body that the library wrote.
    pub(crate) body: Option<String>,
    /// The digest of the body, if the signature is to cover the body.
    pub(crate) sha256: Option<Vec<u8>>,
    /// The checksum in the reply, which the library does not pass on for a part.
    pub(crate) echo: Cell<Option<u32>>,
    pub(crate) credential: Arc<AwsCredential>,
    pub(crate) region: Arc<str>,
}

impl Amendment {
    /// Runs a call of the library, and amends the request that the call sends to S3.
    pub(crate) async fn during<T>(self, call: impl Future<Output = T>) -> T {
        AMENDMENT.scope(self, call).await
    }

    /// As [`Amendment::during`], and also gives the checksum that the reply had.
    pub(crate) async fn with_echo<T>(self, call: impl Future<Output = T>) -> (T, Option<u32>) {
        self.during(async { (call.await, AMENDMENT.with(|amendment| amendment.echo.get())) }).await
    }

    /// Notes the checksum in the reply to the current call.
    pub(crate) fn note_echo(ReportedChecksum(checksum): ReportedChecksum) {
        _ = AMENDMENT.try_with(|amendment| amendment.echo.set(Some(checksum)));
    }

    /// Applies the current call's amendment, if it has one.
    pub(crate) fn apply_current(request: &mut HttpRequest) -> Result<(), HttpError> {
        if !is_for_s3(request) {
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
        let signer = signer.with_sign_payload(self.sha256.is_some());
        signer.try_authorize(request, self.sha256.as_deref()).map_err(invalid)
    }
}

/// A call of the library may also ask another service for fresh credentials.
pub(crate) fn is_for_s3(request: &HttpRequest) -> bool {
    let signature = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    signature.is_some_and(|signature| signature.contains("/s3/aws4_request"))
}

pub(crate) fn invalid(why: impl ToString) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(why.to_string()))
}

/// A CRC-32C as S3 writes it in headers and XML.
pub(crate) fn encode_checksum(checksum: u32) -> String {
    BASE64_STANDARD.encode(checksum.to_be_bytes())
}

/// The CRC-32C of the whole object, if a reply gives one.
#[derive(Clone, Copy)]
pub(crate) struct ReportedChecksum(pub(super) u32);

impl ReportedChecksum {
    pub(crate) fn of(headers: &HeaderMap) -> Option<Self> {
        let bytes = BASE64_STANDARD.decode(headers.get(CHECKSUM_HEADER)?).ok()?;
        Some(ReportedChecksum(u32::from_be_bytes(bytes.try_into().ok()?)))
    }
}
