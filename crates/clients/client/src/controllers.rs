//! Finds a controller that works. One that does not lead redirects to the one that does.

use std::time::Duration;

use parking_lot::Mutex;
use reqwest::{Method, Url};
use serde::de::{DeserializeOwned, IgnoredAny};
use tidewell_protocol::peers::Peers;
use tidewell_types::{Error, ErrorCode};
use tokio::time::{sleep, timeout};

use crate::http::{Call, Http};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Controllers {
    /// For messages.
    pub name: String,
    pub peers: Peers,
    http: Http,
}

impl Controllers {
    pub fn new(peers: Peers, http: Http) -> Self {
        Controllers { name: peers.to_string(), peers, http }
    }

    /// Makes one attempt. If that finds nobody, the next goes to another controller.
    pub async fn ask<T: DeserializeOwned>(&self, call: &Call) -> Result<T, Error> {
        self.ask_until(call, None).await
    }

    /// The same for a call that is answered within `limit`. It needs no second connection to find
    /// out that its controller is frozen.
    pub async fn ask_within<T: DeserializeOwned>(
        &self,
        call: &Call,
        limit: Duration,
    ) -> Result<T, Error> {
        self.ask_until(call, Some(limit)).await
    }

    async fn ask_until<T: DeserializeOwned>(
        &self,
        call: &Call,
        limit: Option<Duration>,
    ) -> Result<T, Error> {
        let controller = self.peers.current();
        let asked = Mutex::new(call.url(controller)?);
        let silence = async {
            match limit {
                Some(limit) => sleep(limit).await,
                None => self.silence(&asked).await,
            }
            let controller = asked.lock().origin().ascii_serialization();
            Error::unavailable(format!("the controller at {controller} is silent"))
        };
        let answer = tokio::select! {
            biased;
            answer = self.http.follow_openly(call, &asked) => answer,
            silent = silence => Err(silent),
        };
        if answer.is_ok() {
            self.peers.prefer(asked.lock().as_str());
        }
        if answer
            .as_ref()
            .is_err_and(|it| matches!(it.code, ErrorCode::Unavailable | ErrorCode::Moved))
        {
            self.peers.pass_over(controller);
        }
        answer
    }

    /// A call may rightly take long, so a frozen controller is found by asking it something quick.
    /// It must be the very one that has the call: the others may have a new leader by now.
    /// A lone controller is waited for, unless it has redirected the call to another.
    async fn silence(&self, asked: &Mutex<Url>) {
        let quick = Call::new(Method::GET, "/healthz");
        loop {
            sleep(CHECK_INTERVAL).await;
            let controller = asked.lock().origin().ascii_serialization();
            if matches!(self.peers.urls(), [only] if is_at(only, &controller)) {
                continue;
            }
            if timeout(CHECK_TIMEOUT, self.http.follow::<IgnoredAny>(&quick, &controller))
                .await
                .is_err()
            {
                return;
            }
        }
    }
}

fn is_at(url: &str, origin: &str) -> bool {
    Url::parse(url).is_ok_and(|url| url.origin().ascii_serialization() == origin)
}
