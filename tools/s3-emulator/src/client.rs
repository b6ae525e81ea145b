//! The client of the control API.

use std::time::Duration;

use bytes::Bytes;
use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;

use crate::api::{Changes, FeedFilter, Hold, HoldId, LoggedRequest, ObjectInfo, Stats};
use crate::faults::Faults;
use crate::forged::ForgedTenant;

/// Long enough for a busy machine, and makes a test fail whose awaited request never comes.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Why a call to the control API failed.
#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// The emulator did not answer, or not within a minute.
    #[error("no answer from the emulator: {0}")]
    Unreachable(#[from] reqwest::Error),
    /// The emulator answered with an error.
    #[error("the emulator refused ({status}): {message}")]
    Refused {
        /// The HTTP status.
        status: u16,
        /// What was wrong.
        message: String,
    },
}

type Result<T> = std::result::Result<T, ControlError>;

/// Steers and observes a running emulator. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Control {
    http: reqwest::Client,
    base: String,
}

impl Control {
    /// For the emulator whose base URL is `url`. Sends nothing yet.
    pub fn new(url: &str) -> Result<Self> {
        let http =
            reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build()?;
        Ok(Self { http, base: format!("{}/_emulator", url.trim_end_matches('/')) })
    }

    /// The faults of every client that has none of its own.
    pub async fn faults(&self) -> Result<Faults> {
        fetch(self.request(Method::GET, "faults")).await
    }

    /// Replaces those faults, for requests that arrive from now on.
    pub async fn set_faults(&self, faults: &Faults) -> Result<()> {
        order(self.request(Method::PUT, "faults").json(faults)).await
    }

    /// The faults that one client meets.
    pub async fn faults_for(&self, access_key: &str) -> Result<Faults> {
        fetch(self.request(Method::GET, &format!("faults/{access_key}"))).await
    }

    /// Gives one client faults of its own, in place of everyone's.
    pub async fn set_faults_for(&self, access_key: &str, faults: &Faults) -> Result<()> {
        order(self.request(Method::PUT, &format!("faults/{access_key}")).json(faults)).await
    }

    /// Returns one client to everyone's faults.
    pub async fn clear_faults_for(&self, access_key: &str) -> Result<()> {
        order(self.request(Method::PUT, &format!("faults/{access_key}")).json(&None::<Faults>))
            .await
    }

    /// Each client's counters, and what the store holds.
    pub async fn stats(&self) -> Result<Stats> {
        fetch(self.request(Method::GET, "stats")).await
    }

    /// Switches the request log on, and empties it.
    pub async fn start_log(&self) -> Result<()> {
        order(self.request(Method::PUT, "log")).await
    }

    /// The requests since the log was started, in order of arrival, open ones included.
    pub async fn log(&self) -> Result<Vec<LoggedRequest>> {
        fetch(self.request(Method::GET, "log")).await
    }

    /// Switches the request log off, and discards it.
    pub async fn stop_log(&self) -> Result<()> {
        order(self.request(Method::DELETE, "log")).await
    }

    /// Stops matching requests from now until [`Self::release`].
    pub async fn hold(&self, hold: Hold) -> Result<HoldId> {
        fetch(self.request(Method::POST, "holds").json(&hold)).await
    }

    /// How many requests a hold has.
    pub async fn held(&self, id: HoldId) -> Result<usize> {
        self.wait_until_held(id, 0).await
    }

    /// Waits, for up to a minute, until a hold has `at_least` requests, and says how many it has.
    pub async fn wait_until_held(&self, id: HoldId, at_least: usize) -> Result<usize> {
        fetch(self.request(Method::GET, &format!("holds/{}?at_least={at_least}", id.0))).await
    }

    /// Removes a hold, and says how many requests it had. On return each of them has taken effect,
    /// even if its sender is gone, unless another hold has caught it.
    pub async fn release(&self, id: HoldId) -> Result<usize> {
        fetch(self.request(Method::DELETE, &format!("holds/{}", id.0))).await
    }

    /// Releases every hold that names this client, also one whose number never reached the caller.
    pub async fn release_all_for(&self, access_key: &str) -> Result<()> {
        order(self.request(Method::DELETE, "holds").query(&[("access_key", access_key)])).await
    }

    /// Switches the change feed on, empty. Its first cursor is 0.
    pub async fn start_feed(&self, filter: &FeedFilter) -> Result<()> {
        order(self.request(Method::PUT, "feed").json(filter)).await
    }

    /// Returns up to about 32 MB of the changes from `cursor` on, at once, and makes the emulator
    /// forget those before it. Fails rather than skip any.
    pub async fn read_feed(&self, cursor: u64) -> Result<Changes> {
        fetch(self.request(Method::GET, &format!("feed?cursor={cursor}"))).await
    }

    /// Switches the change feed off, and discards it.
    pub async fn stop_feed(&self) -> Result<()> {
        order(self.request(Method::DELETE, "feed")).await
    }

    /// Every object whose key starts with `prefix`, in order of key.
    ///
    /// This and the next three meet no faults or holds, and are neither counted nor logged. Their
    /// changes do appear in the feed.
    pub async fn list(&self, prefix: &str) -> Result<Vec<ObjectInfo>> {
        let mut objects: Vec<ObjectInfo> = Vec::new();
        loop {
            let query =
                [("prefix", prefix), ("after", objects.last().map_or("", |last| &last.key))];
            let page: Vec<_> = fetch(self.request(Method::GET, "objects").query(&query)).await?;
            if page.is_empty() {
                return Ok(objects);
            }
            objects.extend(page);
        }
    }

    /// An object's bytes, if it exists.
    pub async fn get(&self, key: &str) -> Result<Option<Bytes>> {
        match send(self.object(Method::GET, key)).await {
            Ok(response) => Ok(Some(response.bytes().await?)),
            Err(ControlError::Refused { status: 404, .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Makes or replaces an object.
    pub async fn put(&self, key: &str, body: impl Into<Bytes>) -> Result<()> {
        order(self.object(Method::PUT, key).body(body.into())).await
    }

    /// Deletes an object, and says whether it existed.
    pub async fn delete(&self, key: &str) -> Result<bool> {
        fetch(self.object(Method::DELETE, key)).await
    }

    /// Adds a tenant whose layers are computed on demand. They last until the emulator stops.
    pub async fn forge(&self, tenant: &ForgedTenant) -> Result<()> {
        order(self.request(Method::POST, "tenants").json(tenant)).await
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}/{path}", self.base))
    }

    fn object(&self, method: Method, key: &str) -> RequestBuilder {
        self.request(method, "object").query(&[("key", key)])
    }
}

async fn send(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await?;
    if response.status().is_success() {
        return Ok(response);
    }
    let status = response.status().as_u16();
    Err(ControlError::Refused { status, message: response.text().await? })
}

async fn order(request: RequestBuilder) -> Result<()> {
    send(request).await.map(drop)
}

async fn fetch<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    Ok(send(request).await?.json().await?)
}
