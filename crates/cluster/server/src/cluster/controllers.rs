//! Sends JSON requests to the controllers.

use std::time::Duration;

use futures::future::select_ok;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_auth::Credentials;
use tidewell_net::{Http, HttpError};
use tidewell_protocol::control::{STARTING_PATH, Starting};
use tidewell_protocol::peers::Peers;
use tokio::time::{Instant, sleep};

use super::hedge::hedged;

/// A request that the leader has not answered by then is also sent to every other controller.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const ANNOUNCEMENT_LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Controllers {
    pub peers: Peers,
    pub http: Http,
    pub credentials: Credentials,
}

impl Controllers {
    /// Asks the controller that is thought to lead. If that fails, the next request goes to another.
    pub async fn ask_leader<Reply: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        limit: Duration,
    ) -> Result<Reply, HttpError> {
        self.ask_leader_at(self.peers.current(), path, body, Instant::now() + limit).await
    }

    /// The same for a request that may arrive twice, and must not wait for a frozen controller.
    pub async fn ask_leader_hedged<Reply: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        limit: Duration,
    ) -> Result<Reply, HttpError> {
        let deadline = Instant::now() + limit;
        let send = |controller| self.ask_leader_at(controller, path, body, deadline);
        hedged(&self.peers, HEDGE_DELAY, send).await
    }

    /// Tells the leader that this run is starting. The controllers may be starting too, so it keeps trying.
    pub async fn announce(&self, run: Starting) {
        loop {
            for _ in self.peers.urls() {
                if self
                    .ask_leader_hedged::<()>(STARTING_PATH, &run, ANNOUNCEMENT_LIMIT)
                    .await
                    .is_ok()
                {
                    return;
                }
            }
            sleep(ANNOUNCEMENT_LIMIT).await;
        }
    }

    /// Asks all of them at once, and returns the first answer.
    pub async fn ask_any<Reply: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        limit: Duration,
    ) -> Result<Reply, HttpError> {
        let deadline = Instant::now() + limit;
        let urls = self.peers.urls().iter();
        let sent = urls.map(|controller| Box::pin(self.post(controller, path, body, deadline)));
        select_ok(sent).await.map(|((reply, _), _)| reply)
    }

    async fn ask_leader_at<Reply: DeserializeOwned>(
        &self,
        controller: &str,
        path: &str,
        body: &impl Serialize,
        deadline: Instant,
    ) -> Result<Reply, HttpError> {
        let answer = self.post(controller, path, body, deadline).await;
        let (reply, url) = answer.inspect_err(|_| self.peers.pass_over(controller))?;
        // A controller that does not lead redirects to the one that does. On a crowded link every
        // packet is a chance to be late, so the next request goes straight there.
        self.peers.prefer(&url);
        Ok(reply)
    }

    /// Returns the reply, and the URL that gave it.
    async fn post<Reply: DeserializeOwned>(
        &self,
        controller: &str,
        path: &str,
        body: &impl Serialize,
        deadline: Instant,
    ) -> Result<(Reply, String), HttpError> {
        let request = |url: &str| {
            let request = self.http.post(url).json(body).timeout(deadline - Instant::now());
            self.credentials.authorize(request, None)
        };
        let response = self.http.follow(&format!("{controller}{path}"), request).await?;
        let url = response.url().to_string();
        Ok((HttpError::unless_successful(response).await?.json().await?, url))
    }
}
