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
use tidewell_client::Credentials;
use tidewell_net::{Http, HttpError, HttpOptions};
use tidewell_protocol::http::ErrorBody;
use tidewell_types::Error;

use crate::door::Door;

/// Longer than a controller waits for an operation.
const OPERATION: Duration = Duration::from_secs(25);
const A_GLANCE: Duration = Duration::from_millis(500);

pub(crate) struct Api {
    http: Http,
    credentials: Credentials,
    controllers: Vec<String>,
    rng: Rng,
    /// Set when a request that changes something got no answer, and so may take effect at any time.
    pub is_in_doubt: bool,
}

impl Api {
    pub fn new(door: &Door, rng: Rng) -> Api {
        let http = door.network.http(&HttpOptions::default()).expect("the door has worked before");
        let controllers = door.url.split(',').map(|url| url.trim_end_matches('/').into()).collect();
        Api { http, credentials: door.credentials.clone(), controllers, rng, is_in_doubt: false }
    }

    /// Asks any controller, whether it leads or not.
    pub async fn get(&mut self, path: &str, patience: Duration) -> Result<Bytes, Error> {
        let url = format!("{}{path}", self.controllers[self.rng.usize(..self.controllers.len())]);
        self.send(Method::GET, &url, None, patience).await.map_err(unanswered)?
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
        let outcome = self.send(method, &format!("{url}{path}"), body, OPERATION).await;
        self.is_in_doubt |= outcome.as_ref().is_err_and(|why| !why.is_refusal());
        outcome.map_err(unanswered)?
    }

    /// The outer error is the lack of an answer, and the inner one a refusal.
    async fn send(
        &self,
        method: Method,
        url: &str,
        body: Option<Value>,
        patience: Duration,
    ) -> Result<Result<Bytes, Error>, HttpError> {
        let request = |url: &str| {
            let request = self.http.request(method.clone(), url).timeout(patience);
            body.iter().fold(self.credentials.authorize(request, None), |it, body| it.json(body))
        };
        let answer = self.http.follow(url, request).await?;
        let (is_success, body) = (answer.status().is_success(), answer.bytes().await?);
        Ok(if is_success {
            Ok(body)
        } else {
            parse::<ErrorBody>(&body).and_then(|it| Err(it.into()))
        })
    }
}

pub(crate) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(body).map_err(|why| {
        Error::invalid(format!("{why}, in the answer {}", String::from_utf8_lossy(body)))
    })
}

fn unanswered(why: HttpError) -> Error {
    Error::unavailable(format!("no answer: {why}"))
}
