//! One attempt at an HTTP call, with every way that it can fail turned into an [`Error`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, StatusCode, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_auth::{Credentials, Token};
use tidewell_net::{HttpOptions, MOST_REDIRECTS, Network};
use tidewell_protocol::http::ErrorBody;
use tidewell_types::{Error, TenantName};
use tokio::sync::Semaphore;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Each call in flight takes a socket, and there may be more sessions than file descriptors.
const SESSION_CALLS_AT_ONCE: usize = 64;

/// Which token a call carries.
#[derive(Debug)]
enum Bearer {
    /// The caller's token for this tenant, or else its general one.
    Own(Option<TenantName>),
    /// That of whoever asked for a lookup, which may be another session.
    Asker(Option<Token>),
}

/// A request, apart from whom it is sent to.
#[derive(Debug)]
pub(crate) struct Call {
    pub method: Method,
    /// The path, and the query if there is one.
    pub path: String,
    body: Option<Bytes>,
    bearer: Bearer,
}

impl Call {
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Call { method, path: path.into(), body: None, bearer: Bearer::Own(None) }
    }

    pub fn about(self, tenant: &TenantName) -> Self {
        Call { bearer: Bearer::Own(Some(tenant.clone())), ..self }
    }

    pub fn looking_up_with(self, token: Option<Token>) -> Self {
        Call { bearer: Bearer::Asker(token), ..self }
    }

    pub fn with_body(self, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("the API's bodies are plain JSON");
        Call { body: Some(body.into()), ..self }
    }

    pub fn url(&self, base: &str) -> Result<Url, Error> {
        parse_url(&format!("{}{}", base.trim_end_matches('/'), self.path))
    }
}

pub(crate) fn parse_url(text: &str) -> Result<Url, Error> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| Error::invalid(format!("{text:?} is not a URL like http://HOST:PORT")))
}

/// A cluster speaks TLS on all of its ports or on none, and its controllers' URLs say which.
pub(crate) fn network_for(network: Network, controllers: &[Url]) -> Result<Network, Error> {
    let is_secure = network.has_tls() || controllers.iter().any(|url| url.scheme() == "https");
    if let Some(plain) = controllers.iter().find(|url| is_secure && url.scheme() != "https") {
        return Err(Error::invalid(format!("with TLS, {plain} must start with https://")));
    }
    // The machine may lack CA certificates, so they are loaded only if they are needed.
    match is_secure && !network.has_tls() {
        true => network.with_tls(None).map_err(|why| Error::invalid(format!("no TLS: {why}"))),
        false => Ok(network),
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Http {
    client: tidewell_net::Http,
    pub credentials: Credentials,
    is_session: bool,
    /// Bounds the calls of all sessions together, apart from lookups, which the router bounds.
    session_calls: Arc<Semaphore>,
}

impl Http {
    pub fn new(network: &Network, credentials: Credentials) -> Result<Self, Error> {
        let options = HttpOptions { connect_limit: CONNECT_TIMEOUT, ..Default::default() };
        let cannot_start = |why| Error::invalid(format!("HTTP cannot start: {why}"));
        Ok(Http {
            client: network.http(&options).map_err(cannot_start)?,
            credentials,
            is_session: false,
            session_calls: Arc::new(Semaphore::new(SESSION_CALLS_AT_ONCE)),
        })
    }

    /// Makes calls on the same connections with other tokens. HTTP carries a token in each request.
    pub fn session(&self, credentials: Credentials) -> Http {
        Http { credentials, is_session: true, ..self.clone() }
    }

    /// Sends the call to the process at `url` alone: a redirect to any other is returned as `moved`.
    pub async fn send<T: DeserializeOwned>(&self, call: &Call, url: Url) -> Result<T, Error> {
        let origin = url.origin();
        let mut response = self.request(call, url).await?;
        for _ in 0..MOST_REDIRECTS {
            let next = tidewell_net::Http::redirection(&response);
            let Some(next) = next.filter(|next| next.origin() == origin) else { break };
            response = self.request(call, next).await?;
        }
        decode(response).await
    }

    /// Sends the call to `base`, and on to wherever that redirects it.
    pub async fn follow<T: DeserializeOwned>(&self, call: &Call, base: &str) -> Result<T, Error> {
        self.follow_openly(call, &Mutex::new(call.url(base)?)).await
    }

    /// The same, starting at the URL in `asked`, which always shows where the call is.
    pub async fn follow_openly<T: DeserializeOwned>(
        &self,
        call: &Call,
        asked: &Mutex<Url>,
    ) -> Result<T, Error> {
        let first = asked.lock().clone();
        let mut response = self.request(call, first).await?;
        for _ in 0..MOST_REDIRECTS {
            let Some(next) = tidewell_net::Http::redirection(&response) else { break };
            asked.lock().clone_from(&next);
            response = self.request(call, next).await?;
        }
        decode(response).await
    }

    async fn request(&self, call: &Call, url: Url) -> Result<reqwest::Response, Error> {
        let _permit = match call.bearer {
            Bearer::Own(_) if self.is_session => self.session_calls.acquire().await.ok(),
            _ => None,
        };
        let token = match &call.bearer {
            Bearer::Own(tenant) => self.credentials.token(tenant.as_ref()),
            Bearer::Asker(token) => token.clone(),
        };
        let mut request = self.client.request(call.method.clone(), url.clone());
        if let Some(token) = token {
            request = request.bearer_auth(token.expose());
        }
        if let Some(body) = &call.body {
            request = request.header(CONTENT_TYPE, "application/json").body(body.clone());
        }
        self.client.send(request).await.map_err(|why| unanswered(&url, &why))
    }
}

async fn decode<T: DeserializeOwned>(response: reqwest::Response) -> Result<T, Error> {
    let (status, url) = (response.status(), response.url().clone());
    let body = response.bytes().await.map_err(|why| unanswered(&url, &why))?;
    if status.is_success() {
        return serde_json::from_slice(if body.is_empty() { b"null" } else { &body })
            .map_err(|why| Error::invalid(format!("{url} gave an unexpected answer: {why}")));
    }
    if let Ok(refusal) = serde_json::from_slice::<ErrorBody>(&body) {
        return Err(refusal.into());
    }
    // Without an error body it comes from the router, whose 404 says nothing about any tenant.
    let message = format!("{url} answered {status}");
    Err(match status {
        StatusCode::TOO_MANY_REQUESTS => Error::overloaded(message),
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => Error::unauthorized(message),
        _ if status.is_redirection() => Error::moved(message),
        _ if status.is_server_error() => Error::unavailable(message),
        _ => Error::invalid(message),
    })
}

fn unanswered(url: &Url, error: &dyn std::error::Error) -> Error {
    let cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
    Error::unavailable(format!("{url} did not answer: {cause}"))
}
