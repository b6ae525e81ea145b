//! Finds a controller that works. One that does not lead redirects to the one that does.
//!
//! One of several URLs may have passed to another cluster, which would deny all of this one's tenants.
//! So calls name the cluster of the first route, until most of the URLs have said that they lead
//! elsewhere. The cluster has then been replaced, as by a restore. For a client without handles, one
//! such URL is enough if all the others fail. A handle never leaves its cluster; see `tenant`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::{Method, Url};
use serde::de::{DeserializeOwned, IgnoredAny};
use tidewell_protocol::http::ClusterQuery;
use tidewell_protocol::peers::Peers;
use tidewell_types::{ClusterId, Error, ErrorCode};
use tokio::time::{Instant, sleep, sleep_until};

use crate::http::{Call, Http};
use crate::liveness::Liveness;

/// How often a controller that seems to be down is tried, and how long it then has to answer.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Controllers {
    /// For messages.
    pub name: String,
    pub peers: Peers,
    http: Http,
    home: Arc<Mutex<Option<HomeCluster>>>,
    handles: Arc<CountedHandle>,
    /// By origin, since a redirect can lead to a controller that is not among the `peers`.
    liveness: Arc<Mutex<BTreeMap<String, Arc<Liveness>>>>,
}

/// Each handle that has reached a tenant holds a clone. A client and its sessions share the first.
#[derive(Clone, Debug, Default)]
pub(crate) struct CountedHandle(Arc<()>);

/// The cluster that a client and its sessions belong to.
#[derive(Debug)]
struct HomeCluster {
    id: ClusterId,
    /// The URLs that have led to another cluster since this one last answered.
    foreign_urls: BTreeSet<String>,
    /// Those, and the URLs that have been unavailable since then.
    failed_urls: BTreeSet<String>,
}

impl Controllers {
    pub fn new(peers: Peers, http: Http) -> Self {
        Controllers {
            name: peers.to_string(),
            peers,
            http,
            home: Arc::default(),
            handles: Arc::default(),
            liveness: Arc::default(),
        }
    }

    /// The same controllers, asked with other tokens.
    pub fn session(&self, http: Http) -> Self {
        Controllers {
            home: self.home.clone(),
            handles: self.handles.clone(),
            liveness: self.liveness.clone(),
            ..Controllers::new(self.peers.clone(), http)
        }
    }

    /// Stays with the cluster that has given a route. A lone URL is believed in any case.
    pub fn stay_with(&self, id: ClusterId) {
        if self.peers.urls().len() > 1 {
            let (foreign_urls, failed_urls) = Default::default();
            self.home.lock().get_or_insert(HomeCluster { id, foreign_urls, failed_urls });
        }
    }

    /// Counts a handle until the result is dropped.
    pub fn count_handle(&self) -> CountedHandle {
        CountedHandle::clone(&self.handles)
    }

    /// Notes whether the `refusal` from `controller`, if any, was another cluster's.
    fn note_cluster_at(&self, controller: &str, refusal: Option<&Error>) {
        self.home.lock().take_if(|home| {
            match refusal {
                None => (home.foreign_urls, home.failed_urls) = Default::default(),
                Some(refusal) if refusal.code == ErrorCode::Unavailable => {
                    home.failed_urls.insert(controller.to_owned());
                    if *refusal == ClusterQuery::refusal(home.id) {
                        home.foreign_urls.insert(controller.to_owned());
                    }
                }
                Some(_) => {}
            }
            let (urls, foreign) = (self.peers.urls().len(), home.foreign_urls.len());
            let has_handles = Arc::strong_count(&self.handles.0) > 1;
            2 * foreign > urls || foreign > 0 && home.failed_urls.len() == urls && !has_handles
        });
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
        let mut url = call.url(controller)?;
        if let Some(home) = &*self.home.lock()
            && !url.query_pairs().any(|(key, _)| key == "cluster")
        {
            url.query_pairs_mut().append_pair("cluster", &home.id.to_string());
        }
        let asked = Mutex::new(url);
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
        self.note_cluster_at(controller, answer.as_ref().err());
        if answer.is_ok() {
            let asked = asked.lock();
            self.peers.prefer(asked.as_str());
            self.liveness_of(&asked.origin().ascii_serialization()).note_answer();
        }
        // A cluster with other keys refuses the token before it looks at the query.
        if answer.as_ref().is_err_and(|it| {
            matches!(it.code, ErrorCode::Unavailable | ErrorCode::Moved | ErrorCode::Unauthorized)
        }) {
            self.peers.pass_over(controller);
        }
        answer
    }

    /// A call may rightly take long, so a frozen controller is found by asking it something quick.
    /// It must be the very one that has the call: the others may have a new leader by now.
    /// A lone controller is waited for, unless it has redirected the call to another.
    async fn silence(&self, asked: &Mutex<Url>) {
        // Like a lookup, it does not queue behind the calls of sessions.
        let token = self.http.credentials.token(None);
        let quick = Call::new(Method::GET, "/healthz").looking_up_with(token);
        let mut quiet_since = Instant::now();
        loop {
            sleep_until(quiet_since + CHECK_INTERVAL).await;
            let controller = asked.lock().origin().ascii_serialization();
            if matches!(self.peers.urls(), [only] if is_at(only, &controller)) {
                quiet_since = Instant::now();
                continue;
            }
            let probe = self.http.follow::<IgnoredAny>(&quick, &controller);
            let liveness = self.liveness_of(&controller);
            match liveness.answer_after(quiet_since, probe, CHECK_TIMEOUT).await {
                Some(answered_at) => quiet_since = answered_at,
                None => return,
            }
        }
    }

    fn liveness_of(&self, origin: &str) -> Arc<Liveness> {
        self.liveness.lock().entry(origin.to_owned()).or_default().clone()
    }
}

fn is_at(url: &str, origin: &str) -> bool {
    Url::parse(url).is_ok_and(|url| url.origin().ascii_serialization() == origin)
}
