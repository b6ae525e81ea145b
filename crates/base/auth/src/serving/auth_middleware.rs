//! Serves HTTP. Every request passes here before any router sees it, so no route can be left open.
//!
//! Its [CRCs](super::crc_layer) are checked first, so that a garbled path is not taken for a forbidden one.
//! A request without the token that it needs has none of its body kept, and is the last of its
//! connection. A request that is let in claims its connection's permit, is charged for its body and for
//! a large answer, and ends when its token does.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, StreamExt, stream};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tidewell_net::{Listener, Stream, WriteTimeout};
use tidewell_protocol::serving::{
    Refusal, SMALL_BODY_BYTES, body_error, check_host, check_same_origin,
};
use tidewell_resources::PROCESS_MEMORY;
use tidewell_types::{Error, ErrorCode};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use super::budget::{Budget, BudgetLease};
use super::connection_limiter::{ConnectionLimiter, ConnectionPermit};
use super::crc_layer::{Transport, check_crcs};
use super::early_refusal::{closing, refuse_and_close};
use super::lanes::{Lane, Lanes};
use super::pace::{STALL_LIMIT, patience};
use super::rules::{Need, need};
use super::server_keys::ServerKeys;
use crate::caller_id::CallerId;
use crate::grants::Grant;
use crate::scope::Scope;

/// Bounds a request's head, and with it what a connection holds that no budget counts.
const BUFFER_BYTES: usize = 64 << 10;
/// About the most that one connection keeps without being charged for it, as measured. The buffer of
/// a head and that of a small body each double until they hold 64 KiB, and TLS has its own.
pub const HTTP_CONNECTION_BYTES: u64 = 320 << 10;
/// A longer answer is charged only this much, so that it can be had at all.
const MOST_CHARGED_ANSWER_BYTES: u64 = 64 << 20;

/// A router, and all that protects it.
pub struct AuthMiddleware {
    /// Its handlers find the caller's [`Scope`] and [`Grant`] among the request's extensions.
    pub router: Router,
    /// The keys.
    pub keys: ServerKeys,
    /// The bound on connections.
    pub limiter: ConnectionLimiter,
    /// The bound on bodies.
    pub arriving: Budget,
    /// If not, the router discards what a tenant sends beyond [`SMALL_BODY_BYTES`], which is then
    /// not charged.
    pub keeps_large_bodies_of_tenants: bool,
}

/// Refuses a caller whose token is sound, but for something else.
pub fn forbidden(error: Error) -> Response {
    (StatusCode::FORBIDDEN, Refusal::from(error)).into_response()
}

fn unauthenticated(error: Error) -> Response {
    ([(WWW_AUTHENTICATE, "Bearer")], Refusal::from(error)).into_response()
}

impl AuthMiddleware {
    /// Serves until `stop`, and then until the requests that have begun are answered.
    pub async fn serve(self, listener: Listener, stop: CancellationToken) {
        self.serve_in(None, listener, stop).await;
    }

    /// The same, but only the cluster's own connections stay on the present runtime. All others are
    /// served on `clients`, so that no number of them delays a heartbeat.
    pub async fn serve_apart(self, clients: Handle, listener: Listener, stop: CancellationToken) {
        self.serve_in(Some(Lanes::new(clients)), listener, stop).await;
    }

    async fn serve_in(self, lanes: Option<Lanes>, mut listener: Listener, stop: CancellationToken) {
        let (middleware, mut connections) = (Arc::new(self), JoinSet::new());
        let accept = async {
            loop {
                let (stream, peer) = listener.accept().await;
                let permit = middleware.limiter.acquire(peer.ip()).await;
                let eviction = permit.eviction();
                let first = lanes.as_ref().map(|it| it.first_lane(permit.is_from_known_source()));
                let (lane, placed) = watch::channel(first.unwrap_or(Lane::Clients));
                let conversation =
                    middleware.clone().converse(stream, peer.ip(), permit, lane, stop.clone());
                match lanes.clone() {
                    Some(lanes) => connections.spawn(
                        eviction.run_until_cancelled_owned(lanes.drive(conversation, placed)),
                    ),
                    None => connections
                        .spawn(eviction.run_until_cancelled_owned(conversation.map(drop))),
                };
                while connections.try_join_next().is_some() {}
            }
        };
        stop.run_until_cancelled(accept).await;
        drop(listener);
        while connections.join_next().await.is_some() {}
    }

    async fn converse(
        self: Arc<Self>,
        mut stream: Stream,
        peer: IpAddr,
        permit: ConnectionPermit,
        lane: watch::Sender<Lane>,
        stop: CancellationToken,
    ) -> io::Result<()> {
        permit.turn_to_shake_hands(stream.readable()).await;
        let (stream, permit) = (self.keys.secure(stream).await?, Mutex::new(permit));
        let transport = Transport::of(matches!(stream, Stream::Tls(_)), peer);
        let stream = WriteTimeout::new(stream, STALL_LIMIT);
        let service = service_fn(|request: Request<_>| {
            let answer = |request| self.answer(request, &permit, &lane);
            check_crcs(request.map(Body::new), transport, answer).map(Ok::<_, Infallible>)
        });
        let mut http = http1::Builder::new();
        let http = http.max_buf_size(BUFFER_BYTES).serve_connection(TokioIo::new(stream), service);
        let mut http = pin!(http);
        if stop.run_until_cancelled(http.as_mut()).await.is_none() {
            http.as_mut().graceful_shutdown();
            _ = http.await;
        }
        Ok(())
    }

    async fn answer(
        &self,
        request: Request,
        permit: &Mutex<ConnectionPermit>,
        lane: &watch::Sender<Lane>,
    ) -> Response {
        match self.admit(&request, permit) {
            // No limit on connections would bound the work of strangers who could pipeline requests.
            Ok(None) => closing(self.route(request.map(|_| Body::empty())).await),
            Ok(Some((caller, grant))) => {
                lane.send_replace(Lane::of_path(request.uri().path()));
                let eviction = permit.lock().eviction();
                let response = self.route_for(caller, grant, eviction, request).await;
                let may_stay_open = permit.lock().release();
                if may_stay_open { response } else { closing(response) }
            }
            Err(refusal) => refuse_and_close(request.into_body(), *refusal).await,
        }
    }

    /// Claims the permit, and tells the caller and its terms. `None` is a stranger
    /// who asks for what anybody may have.
    fn admit(
        &self,
        request: &Request,
        permit: &Mutex<ConnectionPermit>,
    ) -> Result<Option<(CallerId, Grant)>, Box<Response>> {
        let need = need(request.method(), request.uri().path());
        // A browser adds no token by itself, so only a process without keys can be misled by one.
        // What needs no token tells nothing, and a link from another site may lead to the console.
        if self.keys.verifier.is_none() && need != Need::Nothing {
            check_host(request.headers(), &self.keys.allowed_hosts).map_err(forbidden)?;
            check_same_origin(request.headers()).map_err(forbidden)?;
        }
        let (caller, grant) = match (self.identify(request.headers(), &need), &need) {
            (Ok(identity), _) => identity,
            (Err(_), Need::Nothing) => return Ok(None),
            (Err(error), _) => return Err(unauthenticated(error).into()),
        };
        if let Need::Token(needed) = &need {
            caller.scope.allows(needed).map_err(forbidden)?;
        }
        permit
            .lock()
            .claim(&caller, grant.time_left)
            .map_err(|full| Refusal::from(full).into_response())?;
        Ok(Some((caller, grant)))
    }

    fn identify(&self, headers: &HeaderMap, need: &Need) -> Result<(CallerId, Grant), Error> {
        let Some(verifier) = &self.keys.verifier else {
            return Ok((CallerId::ADMIN, Grant::UNLIMITED));
        };
        let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let bearer = header.and_then(|header| header.split_once(' '));
        let Some((_, token)) = bearer.filter(|(kind, _)| kind.eq_ignore_ascii_case("bearer"))
        else {
            return Err(Error::unauthorized(match need {
                Need::Token(needed) => format!("this takes a token for {needed}"),
                Need::AnyToken | Need::Nothing => "this takes a token for its tenants".into(),
            }));
        };
        let claims = verifier.verify(&token.trim().parse()?)?;
        let grant =
            Grant { time_left: claims.time_left((verifier.clock)())?, subject: claims.subject() };
        Ok((claims.caller(), grant))
    }

    async fn route_for(
        &self,
        caller: CallerId,
        grant: Grant,
        eviction: CancellationToken,
        request: Request,
    ) -> Response {
        let is_admin = caller.scope == Scope::Admin;
        // It outlasts the body, since the handler keeps what it has made of that.
        let lease = (is_admin || self.keeps_large_bodies_of_tenants)
            .then(|| Arc::new(Mutex::new(self.arriving.lease(&caller, eviction.clone()))));
        let mut request = request.map(|body| metered(body, lease.clone()));
        request.extensions_mut().insert(caller.scope.clone());
        request.extensions_mut().insert(grant);
        // From here on the handler may have acted, so only a request that reads can still be refused.
        let only_reads = request.method().is_safe();
        // The cluster's own calls are few at a time, and a failover must not wait for room.
        let is_internal = matches!(Lane::of_path(request.uri().path()), Lane::Cluster);
        let cut_short = |error: Error| match error.code {
            _ if !only_reads => Refusal::from(error.in_doubt()).into_response(),
            ErrorCode::Unauthorized => unauthenticated(error),
            _ => Refusal::from(error).into_response(),
        };
        let expired = |_| cut_short(Error::unauthorized("the token expired meanwhile"));
        let response = timeout(grant.time_left, self.route(request)).await.unwrap_or_else(expired);
        match response.body().size_hint().exact() {
            Some(bytes) if bytes > SMALL_BODY_BYTES as u64 && !is_internal => {
                let lease = self.arriving.lease_for_answer(&caller, eviction);
                charged(response, bytes, lease).await.unwrap_or_else(cut_short)
            }
            _ => response,
        }
    }

    async fn route(&self, request: Request) -> Response {
        let Ok(response) = self.router.clone().oneshot(request).await;
        response
    }
}

/// The same answer of so many `bytes`, which `lease` pays for until it has been sent.
async fn charged(
    response: Response,
    bytes: u64,
    mut lease: BudgetLease,
) -> Result<Response, Error> {
    struct Charged {
        bytes: Bytes,
        _lease: BudgetLease,
    }
    impl AsRef<[u8]> for Charged {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    lease.grow(bytes.min(MOST_CHARGED_ANSWER_BYTES))?;
    lease.mark_filled();
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(Error::unavailable)?;
    Ok(Response::from_parts(head, Bytes::from_owner(Charged { bytes, _lease: lease }).into()))
}

/// The same body, which fails with an [`Error`] if it is too slow or if `lease` cannot grow to cover it.
fn metered(body: Body, lease: Option<Arc<Mutex<BudgetLease>>>) -> Body {
    if body.is_end_stream() {
        return body;
    }
    let start = (body.into_data_stream(), lease, 0, Duration::ZERO);
    Body::from_stream(stream::try_unfold(start, |(mut parts, lease, bytes, waited)| async move {
        let stalled = |_| Error::unavailable("the rest of the body has not come");
        let began = Instant::now();
        let next = timeout(patience(bytes, waited), parts.next()).await.map_err(stalled)?;
        let Some(part) = next.transpose().map_err(|why| body_error(&why))? else {
            return Ok::<_, Error>(None);
        };
        let (bytes, waited) = (bytes + part.len(), waited + began.elapsed());
        // A heartbeat must get through whatever the floods have left.
        if let Some(lease) = lease.as_ref().filter(|_| bytes > SMALL_BODY_BYTES) {
            lease.lock().grow(part.len() as u64)?;
            lease.lock().note_arrival(part.len() as u64);
            PROCESS_MEMORY.wait_for_room().await;
        }
        Ok(Some((part, (parts, lease, bytes, waited))))
    }))
}
