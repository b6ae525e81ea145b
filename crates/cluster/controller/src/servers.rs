//! The requests that the controller makes of servers. Each is made once; callers retry.
//!
//! A request to a run names it, since its URL may be mistyped, or another process's by now.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use reqwest::RequestBuilder;
use serde::de::DeserializeOwned;
use tidewell_auth::Credentials;
use tidewell_net::{Http, HttpError, HttpOptions, Network};
use tidewell_protocol::control::{
    ATTACH_BATCH_PATH, ATTACH_PATH, Attach, BATCH_LIMIT, BOOT_HEADER, CHECK_RESTORE_PATH,
    COMMIT_PATH, CheckRestore, Commit, DETACH_PATH, Detach, EXPECT_PATH, Expect, FLUSH_PATH, Flush,
    GIVE_WAY_PATH, GiveWay, HAND_OVER_PATH, HandOver, INSPECT_PATH, Inspect, LIST_REVOCATIONS_PATH,
    NEEDS_PURGE_PATH, Obstacle, Outcome, PROBE_PATH, PROLONG_PATH, PUBLISH_HEAT_PATH, PURGE_PATH,
    Prolong, PublishHeat, Purge, READ_CLAIMANT_PATH, REMOVE_REVOCATIONS_PATH, SCAN_PATH,
    STILL_EXPECTS_PATH, STOP_PATH, Stop, WARM_PATH, WRITE_REVOCATION_PATH, Warm,
};
use tidewell_protocol::http::{
    ClusterQuery, ErrorBody, LayersQuery, Route, TargetQuery, TenantState, TenantUsage,
};
use tidewell_protocol::survey::{MOST_LAYERS, Portrait};
use tidewell_protocol::wire::{Frame, GREETING, Request};
use tidewell_types::{Error, Receipt, Revocation, RevocationId, ServerId, TenantName};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use crate::health::Probed;
use crate::lookup::Reading;
use crate::roster::Run;
use crate::tenant::{Action, Call};

/// TCP takes longer than this to make up for two lost packets, and less for one.
const PROMPT_ANSWER: Duration = Duration::from_millis(400);
const CALL_LIMIT: Duration = Duration::from_secs(30);
const LISTING_LIMIT: Duration = Duration::from_secs(600);
/// Whatever listens at a wrong address may send anything.
/// The pause before a server, or a condition that no event announces, is tried again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(50);
const MOST_PONG_BYTES: u64 = 1024;

#[derive(Clone)]
pub(crate) struct Servers {
    http: Http,
    /// Keeps one connection to each server. A machine that loses power closes none of the many that
    /// `http` keeps, and each would fail a probe of the server that has come back.
    prober: Http,
    network: Network,
    credentials: Credentials,
    /// The servers whose refusal of a probe has been logged, and that have not answered one since.
    refusing: Arc<Mutex<BTreeSet<ServerId>>>,
}

impl Servers {
    pub(crate) fn new(network: &Network, credentials: Credentials) -> Result<Servers, HttpError> {
        Ok(Servers {
            http: network.http(&HttpOptions { idle_connections: 64, ..Default::default() })?,
            prober: network.http(&HttpOptions { idle_connections: 1, ..Default::default() })?,
            network: network.clone(),
            credentials,
            refusing: Arc::default(),
        })
    }

    pub(crate) async fn call(
        &self,
        name: &TenantName,
        call: &Call,
        receipts: &[Receipt],
        unix_ms: u64,
    ) -> Result<Outcome, Error> {
        let tenant = name.clone();
        let generation = call.generation;
        let receipts = receipts.to_vec();
        let post = |path| self.post_to(&call.run, path);
        let request = match call.action.clone() {
            Action::Inspect => {
                post(INSPECT_PATH).json(&Inspect { tenant, receipts }).timeout(LISTING_LIMIT)
            }
            Action::Attach { session, purpose, force, restores, last_root } => post(ATTACH_PATH)
                .json(&Attach {
                    tenant,
                    generation,
                    session,
                    purpose,
                    receipts,
                    force,
                    restores,
                    last_root,
                }),
            Action::Detach => post(DETACH_PATH).json(&Detach { tenant, generation }),
            Action::Stop { session } => post(STOP_PATH).json(&Stop { tenant, generation, session }),
            Action::HandOver { session, id, successor, successor_id } => {
                let successor = successor.map(|it| *it);
                let order = HandOver { tenant, generation, session, id, successor, successor_id };
                post(HAND_OVER_PATH).json(&order)
            }
            Action::Commit { session, change } => {
                post(COMMIT_PATH).json(&Commit { tenant, generation, session, change, unix_ms })
            }
            Action::Purge => {
                post(PURGE_PATH).json(&Purge { tenant, generation }).timeout(LISTING_LIMIT)
            }
        };
        self.send(call.run.server, request).await
    }

    /// Whether the process at a base URL, which may be a controller, answers within `limit`.
    pub(crate) async fn answers(&self, url: &str, limit: Duration) -> bool {
        let request = self.prober.get(format!("{url}/healthz")).timeout(limit);
        let Ok(response) = self.prober.send(request).await else { return false };
        response.text().await.is_ok()
    }

    pub(crate) async fn attach_batch(
        &self,
        run: &Run,
        orders: &[&Attach],
    ) -> Result<Vec<Option<Outcome>>, Error> {
        let request = self.post_to(run, ATTACH_BATCH_PATH).json(orders);
        self.send(run.server, request.timeout(4 * BATCH_LIMIT)).await
    }

    pub(crate) async fn inspect(
        &self,
        run: &Run,
        name: &TenantName,
        receipts: Vec<Receipt>,
    ) -> Result<Reading, Error> {
        let inspect = Inspect { tenant: name.clone(), receipts };
        match self.send(run.server, self.post_to(run, INSPECT_PATH).json(&inspect)).await? {
            Outcome::Read(head) => Ok(Ok(head)),
            Outcome::Blocked(obstacle) => Ok(Err(obstacle)),
            other => Err(Error::unavailable(format!("server {} answered {other:?}", run.server))),
        }
    }

    /// Whether the name has a tombstone whose purge would remove something.
    pub(crate) async fn needs_purge(&self, run: &Run, name: &TenantName) -> Result<bool, Error> {
        let request = self.post_to(run, NEEDS_PURGE_PATH).json(name).timeout(LISTING_LIMIT);
        self.send(run.server, request).await
    }

    /// The error is the server's verdict on the source, or else `unavailable`.
    pub(crate) async fn check_restore(&self, run: &Run, check: &CheckRestore) -> Result<(), Error> {
        let request = self.post_to(run, CHECK_RESTORE_PATH).json(check);
        match self.send(run.server, request).await.map_err(Error::unavailable)? {
            Some(Outcome::Refused { code, message }) => Err(Error { code, message }),
            _ => Ok(()),
        }
    }

    pub(crate) async fn scan(&self, run: &Run) -> Result<Vec<TenantName>, Error> {
        self.send(run.server, self.post_to(run, SCAN_PATH).timeout(LISTING_LIMIT)).await
    }

    pub(crate) async fn write_revocation(
        &self,
        run: &Run,
        revocation: &Revocation,
    ) -> Result<(), Error> {
        self.send(run.server, self.post_to(run, WRITE_REVOCATION_PATH).json(revocation)).await
    }

    pub(crate) async fn list_revocations(&self, run: &Run) -> Result<Vec<RevocationId>, Error> {
        self.send(run.server, self.post_to(run, LIST_REVOCATIONS_PATH)).await
    }

    /// The URL of the controller that has stored a claim, if the claim has one.
    pub(crate) async fn read_claimant(
        &self,
        run: &Run,
        claim: RevocationId,
    ) -> Result<Option<String>, Error> {
        self.send(run.server, self.post_to(run, READ_CLAIMANT_PATH).json(&claim)).await
    }

    /// Whether the controller at a base URL confirms that it has stopped leading.
    pub(crate) async fn makes_give_way(&self, url: &str, order: &GiveWay) -> bool {
        let request = self.post(format!("{url}{GIVE_WAY_PATH}")).json(order);
        let answer = async {
            let response = self.http.send(self.credentials.authorize(request, None)).await?;
            Ok::<bool, HttpError>(HttpError::unless_successful(response).await?.json().await?)
        };
        answer.await.unwrap_or(false)
    }

    pub(crate) async fn remove_revocations(
        &self,
        run: &Run,
        ids: &[RevocationId],
    ) -> Result<(), Error> {
        self.send(run.server, self.post_to(run, REMOVE_REVOCATIONS_PATH).json(ids)).await
    }

    /// A probe takes the token, as every call does, so a server that refuses it is given no tenant.
    pub(crate) async fn probe(&self, run: &Run, patience: Duration) -> Probed {
        let request = self.prober.get(format!("{}{PROBE_PATH}", run.url)).timeout(patience);
        let request = self.credentials.authorize(request.header(BOOT_HEADER, run.boot), None);
        let answer = async {
            let response = HttpError::unless_successful(self.prober.send(request).await?).await?;
            // The body is read so that the connection is kept.
            Ok(response.bytes().await?)
        };
        let asked = Instant::now();
        let answer: Result<_, HttpError> = answer.await;
        match &answer {
            Ok(_) => _ = self.refusing.lock().remove(&run.server),
            Err(why) if why.is_final() && self.refusing.lock().insert(run.server) => {
                tracing::error!(
                    "server {} refuses this controller: {}",
                    run.server,
                    why.describe()
                );
            }
            Err(_) => {}
        }
        match answer {
            Ok(_) if asked.elapsed() > PROMPT_ANSWER => Probed::Late,
            Ok(_) => Probed::Answered,
            Err(why) if HttpError::is_refusal(&why) => Probed::Refused,
            Err(_) => Probed::Unanswered,
        }
    }

    /// Connects to a server as a client does, and tells whether the server greets.
    pub(crate) async fn probe_client_port(&self, address: &str, patience: Duration) -> bool {
        let mut greeting = [0; GREETING.len()];
        let read = async { self.network.connect(address).await?.read_exact(&mut greeting).await };
        matches!(timeout(patience, read).await, Ok(Ok(_))) && greeting == GREETING
    }

    /// Whether a server answers at `address` and says that it is not `run`. Silence shows nothing.
    pub(crate) async fn leads_to_another(
        &self,
        address: &str,
        run: &Run,
        patience: Duration,
    ) -> bool {
        let answer = async {
            let mut stream = self.network.connect(address).await.ok()?;
            let mut question = BytesMut::from(&GREETING[..]);
            Request::Ping.encode(1, &mut question);
            stream.write_all(&question).await.ok()?;
            stream.flush().await.ok()?;
            let (mut greeting, mut received) = ([0; GREETING.len()], BytesMut::new());
            stream.read_exact(&mut greeting).await.ok().filter(|_| greeting == GREETING)?;
            let mut stream = stream.take(MOST_PONG_BYTES);
            loop {
                if let Some(frame) = Frame::split_from(&mut received).ok()? {
                    return frame.boot();
                }
                stream.read_buf(&mut received).await.ok().filter(|&bytes| bytes > 0)?;
            }
        };
        timeout(patience, answer).await.ok().flatten().is_some_and(|boot| boot != run.boot)
    }

    pub(crate) async fn state(&self, route: &Route) -> Result<TenantState, Error> {
        let url = format!("{}/v1/tenants/{}", route.url, route.tenant);
        self.send(
            route.server,
            self.http.get(url).query(&cluster_of(route)).timeout(CALL_LIMIT).query(&target(route)),
        )
        .await
    }

    pub(crate) async fn usage(&self, route: &Route) -> Result<TenantUsage, Error> {
        let url = format!("{}/v1/tenants/{}/usage", route.url, route.tenant);
        self.send(
            route.server,
            self.http.get(url).query(&cluster_of(route)).timeout(CALL_LIMIT).query(&target(route)),
        )
        .await
    }

    pub(crate) async fn ask_owner<T: DeserializeOwned>(
        &self,
        owner: &Route,
        path: &str,
        order: &impl serde::Serialize,
    ) -> Result<T, Error> {
        let request =
            self.post(format!("{}{path}", owner.url)).query(&cluster_of(owner)).json(order);
        self.send(owner.server, request).await.map_err(|why| match why.code {
            // It is the controller's token that was refused, and not the user's.
            tidewell_types::ErrorCode::Unauthorized => Error::unavailable(why),
            _ => why,
        })
    }

    pub(crate) async fn ask_run<T: DeserializeOwned>(
        &self,
        run: &Run,
        path: &str,
    ) -> Result<T, Error> {
        self.send(run.server, self.post_to(run, path)).await
    }

    pub(crate) async fn portrait(&self, route: &Route) -> Result<Portrait, Error> {
        let get = |path| {
            let url = format!("{}/v1/tenants/{}/{path}", route.url, route.tenant);
            let request = self
                .http
                .get(url)
                .query(&cluster_of(route))
                .query(&LayersQuery { newest: Some(MOST_LAYERS) });
            request.timeout(CALL_LIMIT).query(&target(route))
        };
        let layers = self.send(route.server, get("layers")).await?;
        let deleting = self.send(route.server, get("layers/deleting")).await?;
        let slow_reads = self.send(route.server, get("slow-reads")).await?;
        // The state comes last, so that no layer reaches above its marks.
        Ok(Portrait { state: self.state(route).await?, layers, deleting, slow_reads })
    }

    pub(crate) async fn publish_heat(&self, owner: &Route) -> Result<(), Error> {
        let request =
            self.post(format!("{}{PUBLISH_HEAT_PATH}", owner.url)).query(&cluster_of(owner));
        self.send(owner.server, request.json(&PublishHeat { tenant: owner.tenant.clone() })).await
    }

    pub(crate) async fn warm(
        &self,
        target: &Run,
        route: &Route,
    ) -> Result<Option<Obstacle>, Error> {
        let warm = Warm { tenant: route.tenant.clone(), incarnation: route.incarnation };
        self.send(target.server, self.post_to(target, WARM_PATH).json(&warm)).await
    }

    pub(crate) async fn expect(&self, target: &Run, order: &Expect) -> Result<(), Error> {
        self.send(target.server, self.post_to(target, EXPECT_PATH).json(order)).await
    }

    pub(crate) async fn still_expects(&self, target: &Run, order: &Expect) -> Result<bool, Error> {
        self.send(target.server, self.post_to(target, STILL_EXPECTS_PATH).json(order)).await
    }

    pub(crate) async fn prolong(&self, owner: &Run, order: &Prolong) -> Result<u64, Error> {
        self.send(owner.server, self.post_to(owner, PROLONG_PATH).json(order)).await
    }

    /// Says whether the owner has been able to commit.
    pub(crate) async fn flush(
        &self,
        owner: &Run,
        route: &Route,
        is_being_removed: bool,
    ) -> Result<bool, Error> {
        let order =
            Flush { tenant: route.tenant.clone(), generation: route.generation, is_being_removed };
        self.send(owner.server, self.post_to(owner, FLUSH_PATH).json(&order)).await
    }

    fn post_to(&self, run: &Run, path: &str) -> RequestBuilder {
        self.post(format!("{}{path}", run.url)).header(BOOT_HEADER, run.boot)
    }

    fn post(&self, url: String) -> RequestBuilder {
        self.http.post(url).timeout(CALL_LIMIT)
    }

    async fn send<T: DeserializeOwned>(
        &self,
        server: ServerId,
        request: RequestBuilder,
    ) -> Result<T, Error> {
        let answer = async {
            let response = self.http.send(self.credentials.authorize(request, None)).await?;
            Ok::<_, HttpError>(match response.status().is_success() {
                true => Ok(response.json().await?),
                false => Err(response.json::<ErrorBody>().await?.into()),
            })
        };
        let no_answer = |why: HttpError| {
            Error::unavailable(format!("no answer from server {server}: {}", why.describe()))
        };
        answer.await.map_err(no_answer)?
    }
}

fn target(route: &Route) -> TargetQuery {
    TargetQuery { incarnation: Some(route.incarnation), generation: Some(route.generation) }
}

fn cluster_of(route: &Route) -> ClusterQuery {
    ClusterQuery { cluster: Some(route.cluster) }
}

#[cfg(test)]
pub(crate) mod tests {
    use futures::future::join_all;
    use reqwest::header::{HeaderMap, HeaderName};
    use tidewell_net::http_crc::RequestCrcs;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    /// Reads the head of a request, and returns its CRCs.
    pub(crate) async fn take_request(stream: &mut TcpStream) -> Option<RequestCrcs> {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            head.push(stream.read_u8().await.ok()?.into());
        }
        let header = |line: &str| {
            let (name, value) = line.split_once(": ")?;
            Some((name.parse::<HeaderName>().ok()?, value.parse().ok()?))
        };
        RequestCrcs::stated(&head.lines().filter_map(header).collect())
    }

    pub(crate) async fn answer(
        stream: &mut TcpStream,
        crcs: RequestCrcs,
        status: u16,
        more_headers: &str,
        body: &str,
    ) {
        let mut headers = HeaderMap::new();
        crcs.add_to_answer(status.try_into().unwrap(), &mut headers, Some(body.as_bytes()));
        let mut text = format!("HTTP/1.1 {status} So\r\ncontent-length: {}\r\n", body.len());
        for (name, value) in &headers {
            text.extend([name.as_str(), ": ", value.to_str().unwrap(), "\r\n"]);
        }
        text.extend([more_headers, "\r\n", body]);
        stream.write_all(text.as_bytes()).await.unwrap();
    }

    #[tokio::test]
    async fn a_server_that_refuses_the_controllers_token_has_not_answered_its_probe() {
        for (status, counts) in [(401, false), (400, false)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            tokio::spawn(async move {
                let (mut stream, mut start) = (listener.accept().await.unwrap().0, [0; 12]);
                stream.read_exact(&mut start).await.unwrap();
                let crcs = take_request(&mut stream).await.unwrap();
                let status = if &start == b"GET /healthz" { 200 } else { status };
                answer(&mut stream, crcs, status, "", "").await;
            });
            let servers = Servers::new(&Network::default(), Credentials::default()).unwrap();
            let probed = servers.probe(&Run { server: ServerId(0), boot: 1, url }, PATIENCE).await;
            assert_eq!(probed != Probed::Unanswered, counts, "{status}");
        }
    }

    #[tokio::test]
    async fn connections_that_a_power_loss_left_open_fail_one_probe_at_most() {
        const CALLS: usize = 20;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            let mut streams = Vec::new();
            for _ in 0..=CALLS {
                streams.push(listener.accept().await.unwrap().0);
            }
            for mut stream in streams {
                let crcs = take_request(&mut stream).await.unwrap();
                answer(&mut stream, crcs, 200, "", "{}").await;
                // From here on it looks open, until something is sent on it.
                tokio::spawn(async move { take_request(&mut stream).await });
            }
            let mut stream = listener.accept().await.unwrap().0;
            let crcs = take_request(&mut stream).await.unwrap();
            answer(&mut stream, crcs, 200, "", "{}").await;
        });
        let servers = Servers::new(&Network::default(), Credentials::default()).unwrap();
        let run = Run { server: ServerId(0), boot: 1, url };
        let calls = join_all((0..CALLS).map(|_| servers.scan(&run)));
        let is_answer = |probed: &Probed| matches!(probed, Probed::Answered | Probed::Late);
        assert!(is_answer(&tokio::join!(calls, servers.probe(&run, PATIENCE)).1));

        let probes = [servers.probe(&run, PATIENCE).await, servers.probe(&run, PATIENCE).await];
        assert!(probes.iter().any(is_answer), "{probes:?}");
    }
}
