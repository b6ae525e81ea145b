//! An HTTP client. Requests are built by `reqwest`, and carried by it or by a simulation.
//!
//! Every request gets its [CRCs](crate::http_crc) here, and every answer is verified here.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use reqwest::header::{HOST, HeaderValue, LOCATION};
use reqwest::redirect::Policy;
use reqwest::{
    IntoUrl, Method, Request, RequestBuilder, Response, ResponseBuilderExt, StatusCode, Url,
};
use rustls::ClientConfig;

use crate::causes::{describe, excerpt, is_tls_mismatch};
use crate::http_crc::{CrcError, ECHO_CRC, HEAD_CRC, RequestCrcs, Rewritable};
use crate::names::{FailingHosts, ShufflingResolver};
use crate::simulated::Exchange;

/// How many redirects a request follows.
pub const MOST_REDIRECTS: usize = 4;
/// How often in a row a request must arrive with the same changes, for them to count as a proxy's.
const EQUAL_ECHOES: usize = 3;

/// How an [`Http`] keeps its connections.
#[derive(Clone, Debug)]
pub struct HttpOptions {
    /// How long connecting may take. A request has a limit of its own.
    pub connect_limit: Duration,
    /// How many unused connections to one host are kept.
    pub idle_connections: usize,
    /// Whether to load the machine's CA certificates, which it may lack.
    pub needs_certificates: bool,
    /// Whether requests carry CRCs and answers must. Turn it off only for a service that is not a
    /// Tidewell server or controller, such as etcd.
    pub uses_crcs: bool,
}

impl Default for HttpOptions {
    fn default() -> Self {
        HttpOptions {
            connect_limit: Duration::from_secs(3),
            idle_connections: usize::MAX,
            needs_certificates: false,
            uses_crcs: true,
        }
    }
}

/// Why a request got no answer, or not one that can be used.
#[derive(Debug, thiserror::Error)]
pub enum HttpError {
    /// As `reqwest` tells it.
    #[error(transparent)]
    Reqwest(#[from] reqwest::Error),
    /// The answer has no CRC, or a wrong one. The request may have been carried out.
    #[error(transparent)]
    Crc(#[from] CrcError),
    /// The answer is not a success.
    #[error("it answered {status}: {reason}")]
    Status {
        /// The answer's status.
        status: StatusCode,
        /// The beginning of its body.
        reason: String,
    },
    /// As a simulation tells it.
    #[error("the request failed: {0}")]
    Simulated(#[source] Box<dyn Error + Send + Sync>),
}

impl HttpError {
    /// Passes on a successful answer. Any other becomes an error with the other side's reason.
    pub async fn unless_successful(response: Response) -> Result<Response, HttpError> {
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        Err(HttpError::Status { status, reason: excerpt(&response.text().await?) })
    }

    /// Whether the request will go on failing until somebody changes a setting on either side.
    pub fn is_final(&self) -> bool {
        match self {
            HttpError::Status { status, .. } => matches!(status.as_u16(), 400..=405 | 501),
            other => is_tls_mismatch(other),
        }
    }

    /// The message with all its causes.
    pub fn describe(&self) -> String {
        describe(self)
    }

    /// Whether the machine is there, and nothing listens on the port.
    pub fn is_refusal(&self) -> bool {
        let causes = std::iter::successors(self.source(), |&cause| cause.source());
        let mut causes = causes.filter_map(|cause| cause.downcast_ref::<io::Error>());
        causes.any(|cause| cause.kind() == io::ErrorKind::ConnectionRefused)
    }
}

/// An HTTP client. Clones share connections.
#[derive(Clone, Debug)]
pub struct Http {
    client: reqwest::Client,
    simulated: Option<Arc<dyn Exchange>>,
    uses_crcs: bool,
    failing_hosts: Arc<FailingHosts>,
}

impl Http {
    pub(crate) fn new(
        options: &HttpOptions,
        tls: Option<&ClientConfig>,
        simulated: Option<Arc<dyn Exchange>>,
    ) -> Result<Http, HttpError> {
        let builder = reqwest::Client::builder()
            .no_proxy()
            .dns_resolver(ShufflingResolver)
            .redirect(Policy::none())
            .connect_timeout(options.connect_limit)
            .pool_max_idle_per_host(options.idle_connections);
        let builder = match tls {
            // No redirect or route can then lead a token into the clear.
            Some(config) => builder.tls_backend_preconfigured(config.clone()).https_only(true),
            None if options.needs_certificates => builder,
            None => builder.tls_certs_only([]),
        };
        Ok(Http {
            client: builder.build()?,
            simulated,
            uses_crcs: options.uses_crcs,
            failing_hosts: Arc::default(),
        })
    }

    /// Begins a request, which must be given to [`Http::send`] and not sent by itself.
    pub fn request(&self, method: Method, url: impl IntoUrl) -> RequestBuilder {
        self.client.request(method, url)
    }

    /// Begins a GET.
    pub fn get(&self, url: impl IntoUrl) -> RequestBuilder {
        self.request(Method::GET, url)
    }

    /// Begins a POST.
    pub fn post(&self, url: impl IntoUrl) -> RequestBuilder {
        self.request(Method::POST, url)
    }

    /// Sends a request. A redirect is an answer like any other.
    ///
    /// With CRCs, this returns only when the whole answer has arrived and has been verified. A request
    /// that was refused or redirected for headers that changed in transit is sent again.
    pub async fn send(&self, request: RequestBuilder) -> Result<Response, HttpError> {
        let mut request = request.build()?;
        if !self.uses_crcs {
            return self.exchange(request).await;
        }
        if let Ok(host) = HeaderValue::try_from(host_and_port(request.url())) {
            request.headers_mut().entry(HOST).or_insert(host);
        }
        let sent = Rewritable::of(request.headers());
        let mut echoes = Vec::new();
        loop {
            let copy = request.try_clone().expect("a body with a CRC is not a stream");
            let response = self.exchange_with_crcs(copy).await?;
            let expected = sent.echo(response.status());
            match response.headers().get(ECHO_CRC) {
                Some(echo) if Some(echo) != expected.as_ref() => echoes.push(echo.clone()),
                _ => return Ok(response),
            }
            if echoes.len() == EQUAL_ECHOES {
                let is_rewritten = echoes.iter().all(|echo| *echo == echoes[0]);
                return if is_rewritten { Ok(response) } else { Err(CrcError::Garbled.into()) };
            }
        }
    }

    async fn exchange_with_crcs(&self, mut request: Request) -> Result<Response, HttpError> {
        let url = request.url().clone();
        let crcs = add_crcs(&mut request);
        let mut response = self.exchange(request).await?;
        let status = response.status();
        let headers = std::mem::take(response.headers_mut());
        let body = crcs.verify_answer(status, &headers, response.bytes().await?)?;
        let verified = http::Response::builder().status(status).url(url).body(body);
        let mut verified = verified.expect("a status and a URL are valid parts");
        *verified.headers_mut() = headers;
        Ok(verified.into())
    }

    async fn exchange(&self, mut request: Request) -> Result<Response, HttpError> {
        if let Some(exchange) = &self.simulated {
            return exchange.send(request).await;
        }
        let host = request.url().host_str().unwrap_or_default().to_owned();
        self.failing_hosts.prepare(&host, request.headers_mut());
        let response = self.client.execute(request).await?;
        // A refusal with a CRC is Tidewell's own, and new connections would only add to its load.
        if !response.status().is_success() && !response.headers().contains_key(HEAD_CRC) {
            self.failing_hosts.note_failure(&host);
        }
        Ok(response)
    }

    /// Sends the request that `make` makes for `url`, and again wherever that is redirected.
    /// Each hop gets CRCs of its own, since a redirect changes the path or the query.
    pub async fn follow(
        &self,
        url: &str,
        make: impl Fn(&str) -> RequestBuilder,
    ) -> Result<Response, HttpError> {
        let mut response = self.send(make(url)).await?;
        for _ in 0..MOST_REDIRECTS {
            let Some(next) = Http::redirection(&response) else { break };
            response = self.send(make(next.as_str())).await?;
        }
        Ok(response)
    }

    /// Where a response sends its request, if anywhere.
    pub fn redirection(response: &Response) -> Option<Url> {
        let location = response.headers().get(LOCATION)?.to_str().ok()?;
        response.url().join(location).ok().filter(|_| response.status().is_redirection())
    }
}

fn host_and_port(url: &Url) -> &str {
    url.authority().rsplit('@').next().unwrap_or_default()
}

fn add_crcs(request: &mut Request) -> RequestCrcs {
    let mut headers = std::mem::take(request.headers_mut());
    let path = request.url().path();
    let target = request.url().query().map_or_else(|| path.into(), |it| format!("{path}?{it}"));
    let body = request.body().and_then(reqwest::Body::as_bytes).unwrap_or_default();
    let crcs = RequestCrcs::add(request.method(), &target, &mut headers, body);
    *request.headers_mut() = headers;
    crcs
}
