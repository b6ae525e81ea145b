//! The layer between `object_store` and the HTTP client, which sees every request and every reply.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;
use reqwest::Certificate;
use tidewell_net::FailingHosts;
use tokio::time::Instant;

use crate::answer::ExpectedHeader;
use crate::bucket::Failure;
use crate::date::StoreClock;
use crate::payload::SLICE_BYTES;
use crate::secrets::Secrets;
use crate::signing::{Amendment, ReportedChecksum, invalid, is_for_s3};
use crate::{deletion_reply, http_client, large_body};

/// On a request, asks that the body of a successful reply be kept from the library's decoder. On the
/// reply, holds that body.
#[derive(Clone, Default)]
pub(crate) struct Listing(Bytes);

impl Listing {
    pub(crate) fn body(extensions: &http::Extensions) -> Bytes {
        extensions.get().map(|Listing(body)| body.clone()).unwrap_or_default()
    }

    async fn set_aside(reply: HttpResponse) -> Result<HttpResponse, HttpError> {
        let (mut parts, body) = reply.into_parts();
        parts.extensions.insert(Listing(body.bytes().await?));
        Ok(HttpResponse::from_parts(parts, Bytes::from("<ListBucketResult/>").into()))
    }
}

/// Makes `object_store`'s HTTP clients, and keeps the last, which is the one for the bucket.
#[derive(Clone, Debug, Default)]
pub(crate) struct Connector {
    /// That of the last client. The others ask for credentials, often on this very machine.
    pub(crate) date: Arc<Mutex<Arc<StoreClock>>>,
    pub(crate) latest: Arc<Mutex<Option<HttpClient>>>,
    pub(crate) request_id: Arc<ExpectedHeader>,
    is_local: bool,
    authorities: Vec<Certificate>,
}

impl Connector {
    /// The arguments are those of [`http_client::build`].
    pub(crate) fn new(is_local: bool, authorities: Vec<Certificate>) -> Connector {
        Connector { is_local, authorities, ..Connector::default() }
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let unusable = |source| object_store::Error::Generic { store: "HTTP client", source };
        let inner = http_client::build(options, self.is_local, &self.authorities);
        let inner = inner.map_err(unusable)?;
        let date = Arc::<StoreClock>::default();
        *self.date.lock() = date.clone();
        let (request_id, failing_hosts) = (self.request_id.clone(), FailingHosts::default());
        let client = HttpClient::new(Interceptor { inner, date, request_id, failing_hosts });
        *self.latest.lock() = Some(client.clone());
        Ok(client)
    }
}

/// Amends requests, turns away replies that are not the store's, and takes from the others what
/// `object_store` does not pass on.
#[derive(Debug)]
struct Interceptor {
    inner: reqwest::Client,
    date: Arc<StoreClock>,
    request_id: Arc<ExpectedHeader>,
    failing_hosts: FailingHosts,
}

impl Interceptor {
    async fn execute(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.extensions().get::<Listing>().is_some();
        let is_deletion = request.uri().query() == Some("delete");
        let is_for_store = is_listing || is_for_s3(&request);
        let secrets = Secrets::of(&request);
        let host = request.uri().host().unwrap_or_default().to_owned();
        self.failing_hosts.prepare(&host, request.headers_mut());
        let reply = match request.body().content_length() > SLICE_BYTES
            && request.headers().contains_key(http::header::CONTENT_LENGTH)
        {
            true => large_body::send(&self.inner, request).await?,
            false => HttpService::call(&self.inner, request).await?,
        };
        let has_request_id = reply.headers().contains_key("x-amz-request-id");
        let is_foreign = is_for_store && !has_request_id && self.request_id.was_seen();
        if reply.status().is_server_error() || is_foreign {
            self.failing_hosts.note_failure(&host);
        }
        if !reply.status().is_success() && reply.status() != http::StatusCode::NOT_MODIFIED {
            return redact(reply, &secrets).await;
        }
        if !is_for_store {
            return Ok(reply);
        }
        let is_usual = self.request_id.accepts(has_request_id);
        match (is_listing, is_usual) {
            // A listing shows by its body whose it is.
            (true, _) => Listing::set_aside(reply).await,
            (false, true) if is_deletion => check_deletion(reply, &secrets).await,
            (false, true) => Ok(reply),
            (false, false) => Err(invalid("the reply is not the store's: it has no request id")),
        }
    }
}

/// Keeps the reply to a deletion from the library's decoder, and fails if it refuses a key.
async fn check_deletion(reply: HttpResponse, secrets: &Secrets) -> Result<HttpResponse, HttpError> {
    let (parts, body) = reply.into_parts();
    deletion_reply::check(&secrets.redact(&body.bytes().await?))
        .map_err(|failure| HttpError::new(HttpErrorKind::Unknown, failure))?;
    Ok(HttpResponse::from_parts(parts, Bytes::from(deletion_reply::NONE_REFUSED).into()))
}

/// Passes on a reply that is not a success, without the secrets that it may quote.
async fn redact(reply: HttpResponse, secrets: &Secrets) -> Result<HttpResponse, HttpError> {
    let (parts, body) = reply.into_parts();
    let body = secrets.redact(&body.bytes().await?);
    if parts.status.is_redirection() {
        // The library would drop this body, which names the right endpoint.
        let failure = Failure::of_reply(parts.status.as_u16(), &body);
        return Err(HttpError::new(HttpErrorKind::Unknown, failure));
    }
    Ok(HttpResponse::from_parts(parts, body.into()))
}

#[async_trait]
impl HttpService for Interceptor {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        Amendment::apply_current(&mut request)?;
        let sent = Instant::now();
        let mut reply = self.execute(request).await?;
        if let Some(checksum) = ReportedChecksum::of(reply.headers()) {
            reply.extensions_mut().insert(checksum);
            Amendment::note_echo(checksum);
        }
        let date = reply.headers().get(http::header::DATE).and_then(|date| {
            httpdate::parse_http_date(date.to_str().ok()?).ok()?.duration_since(UNIX_EPOCH).ok()
        });
        // An error may come from a proxy, and a success shows that the store took our signature's time.
        if let Some(date) = date.filter(|_| reply.status().is_success()) {
            self.date.note_reply(date.as_secs(), sent);
        }
        Ok(reply)
    }
}
