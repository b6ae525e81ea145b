//! Single HTTP requests to a controller, as `curl -L` makes them.
//!
//! The client library repeats a request that gets no answer. Here the caller learns of that, which
//! matters when the request would do harm by landing late.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use reqwest::Method;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tidewell_protocol::http::ErrorBody;
use tidewell_types::Error;

/// Longer than a controller waits for an operation.
pub(crate) const OPERATION: Duration = Duration::from_secs(25);
const A_GLANCE: Duration = Duration::from_millis(500);

pub(crate) struct Api {
    http: reqwest::Client,
    controllers: Vec<String>,
    rng: Rng,
    /// Set when a request that changes something got no answer, and so may take effect at any time.
    pub is_in_doubt: bool,
}

impl Api {
    pub fn new(urls: &str, rng: Rng) -> Api {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build();
        let http = http.expect("a client with no certificates has nothing to load");
        let controllers = urls.split(',').map(|url| url.trim_end_matches('/').into()).collect();
        Api { http, controllers, rng, is_in_doubt: false }
    }

    /// Asks any controller, whether it leads or not.
    pub async fn get(&mut self, path: &str, patience: Duration) -> Result<Bytes, Error> {
        let url = format!("{}{path}", self.controllers[self.rng.usize(..self.controllers.len())]);
        send(self.http.get(url).timeout(patience)).await.map_err(unanswered)?
    }

    /// The base URL of the controller that some controller takes to lead.
    pub async fn leader(&mut self) -> Result<String, Error> {
        let answer: Value = parse(&self.get("/v1/leader", A_GLANCE).await?)?;
        answer["url"]
            .as_str()
            .map(String::from)
            .ok_or_else(|| Error::invalid("a leader has no URL"))
    }

    /// Asks for a change, of a leader that has just been heard of.
    pub async fn change(
        &mut self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<Bytes, Error> {
        let url = match &self.controllers[..] {
            [only] => only.clone(),
            _ => self.leader().await?,
        };
        let mut request = self.http.request(method, format!("{url}{path}")).timeout(OPERATION);
        if let Some(body) = body {
            request = request.json(&body);
        }
        let outcome = send(request).await;
        self.is_in_doubt |= outcome.as_ref().is_err_and(|why| !why.is_connect());
        outcome.map_err(unanswered)?
    }
}

pub(crate) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(body).map_err(|why| {
        Error::invalid(format!("{why}, in the answer {}", String::from_utf8_lossy(body)))
    })
}

async fn send(request: reqwest::RequestBuilder) -> reqwest::Result<Result<Bytes, Error>> {
    let answer = request.send().await?;
    let (is_success, body) = (answer.status().is_success(), answer.bytes().await?);
    Ok(if is_success { Ok(body) } else { parse::<ErrorBody>(&body).and_then(|it| Err(it.into())) })
}

fn unanswered(why: reqwest::Error) -> Error {
    Error::unavailable(format!("no answer: {why}"))
}
