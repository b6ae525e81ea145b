//! An HTTP client. Requests are built by `reqwest`, and carried by it or by a simulation.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use reqwest::header::LOCATION;
use reqwest::redirect::Policy;
use reqwest::{IntoUrl, Method, RequestBuilder, Response, Url};
use rustls::ClientConfig;

use crate::simulated::Exchange;

const MOST_REDIRECTS: usize = 4;

/// How an [`Http`] keeps its connections.
#[derive(Clone, Debug)]
pub struct HttpOptions {
    /// How long connecting may take. A request has a limit of its own.
    pub connect_limit: Duration,
    /// How many unused connections to one host are kept.
    pub idle_connections: usize,
    /// Whether to load the machine's CA certificates, which it may lack.
    pub needs_certificates: bool,
}

impl Default for HttpOptions {
    fn default() -> Self {
        HttpOptions {
            connect_limit: Duration::from_secs(3),
            idle_connections: usize::MAX,
            needs_certificates: false,
        }
    }
}

/// Why a request got no answer, or not one that can be used.
#[derive(Debug, thiserror::Error)]
pub enum HttpError {
    /// As `reqwest` tells it.
    #[error(transparent)]
    Reqwest(#[from] reqwest::Error),
    /// As a simulation tells it.
    #[error("the request failed: {0}")]
    Simulated(#[source] Box<dyn Error + Send + Sync>),
}

impl HttpError {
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
}

impl Http {
    pub(crate) fn new(
        options: &HttpOptions,
        tls: Option<&ClientConfig>,
        simulated: Option<Arc<dyn Exchange>>,
    ) -> Result<Http, HttpError> {
        let builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(Policy::none())
            .connect_timeout(options.connect_limit)
            .pool_max_idle_per_host(options.idle_connections);
        let builder = match tls {
            // No redirect or route can then lead a token into the clear.
            Some(config) => builder.tls_backend_preconfigured(config.clone()).https_only(true),
            None if options.needs_certificates => builder,
            None => builder.tls_certs_only([]),
        };
        Ok(Http { client: builder.build()?, simulated })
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

    /// Sends a request once. A redirect is an answer like any other.
    pub async fn send(&self, request: RequestBuilder) -> Result<Response, HttpError> {
        let request = request.build()?;
        match &self.simulated {
            None => Ok(self.client.execute(request).await?),
            Some(exchange) => exchange.send(request).await,
        }
    }

    /// Sends the request that `make` makes for `url`, and again wherever that is redirected.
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
