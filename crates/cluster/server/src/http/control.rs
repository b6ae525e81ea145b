//! The calls that the leader makes to a server. `tidewell_protocol::control` describes each.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use tidewell_auth::Subject;
use tidewell_index::StoredRevocation;
use tidewell_protocol::control::{
    Attach, BATCH_LIMIT, Commit, Detach, Expect, HandOver, Obstacle, Outcome, PublishHeat, Purge,
    Stop, WARM_LIMIT, Warm,
};
use tidewell_protocol::serving::{Refusal, parse_body};
use tidewell_types::{Error, RevocationId, TenantName};
use tokio::time::{Instant, timeout, timeout_at};

use crate::server::Server;

/// How long a call waits for a server that is starting.
const START_LIMIT: Duration = Duration::from_secs(5);
/// The largest order is a revocation of 4,000 long names.
const MOST_ORDER_BYTES: usize = 1 << 20;
const CONCURRENT_REMOVALS: usize = 16;
/// How long a call may hold its connection while too many others hold theirs.
const BRIEF_WAIT: Duration = Duration::from_millis(100);

type Shared = State<Arc<Server>>;
type Answer<T> = Result<Json<T>, Refusal>;

/// Reads an order, and waits until the store has passed its tests and the leader has admitted it.
async fn receive<Order: DeserializeOwned>(server: &Server, body: Body) -> Result<Order, Refusal> {
    let order = parse_body(body, MOST_ORDER_BYTES).await?;
    server.wait_until_registered(START_LIMIT).await?;
    Ok(order)
}

/// Waits for work that goes on without the call, and that the leader's repeat joins. In an outage of
/// the store no such work ends, so only some calls wait for long. The rest of the port is for clients.
async fn await_outcome<T>(server: &Server, work: impl Future<Output = T>) -> Result<T, Error> {
    let crowded_out = async {
        if let Ok(_permit) = timeout(BRIEF_WAIT, server.waiting_orders.acquire()).await {
            std::future::pending().await
        }
    };
    tokio::select! {
        biased;
        outcome = work => Ok(outcome),
        () = crowded_out => Err(Error::unavailable("the order is still being carried out")),
    }
}

pub async fn attach(State(server): Shared, body: Body) -> Answer<Outcome> {
    let order: Attach = receive(&server, body).await?;
    let attached = server.lock_session(order.session).await.map(|_locked| server.attach(order))?;
    Ok(Json(await_outcome(&server, attached).await??))
}

pub async fn attach_batch(State(server): Shared, body: Body) -> Answer<Vec<Option<Outcome>>> {
    let orders: Vec<Attach> = receive(&server, body).await?;
    let deadline = Instant::now() + BATCH_LIMIT;
    let mut attaches = Vec::new();
    for order in orders {
        let attached =
            server.lock_session(order.session).await.map(|_locked| server.attach(order))?;
        attaches.push(async move { timeout_at(deadline, attached).await.ok()?.ok() });
    }
    Ok(Json(join_all(attaches).await))
}

pub async fn commit(State(server): Shared, body: Body) -> Answer<Outcome> {
    let order: Commit = receive(&server, body).await?;
    let session = server.lock_session(order.session);
    let committed = session.await.map(|_locked| server.host.commit(order))?;
    Ok(Json(await_outcome(&server, committed).await?))
}

pub async fn stop(State(server): Shared, body: Body) -> Answer<Outcome> {
    let Stop { tenant, generation, session } = receive(&server, body).await?;
    let session = server.lock_session(session);
    let stopped = session.await.map(|_locked| server.host.stop_tenant(tenant, generation))?;
    Ok(Json(await_outcome(&server, stopped).await??))
}

/// It answers before the files are dropped, since the next owner's clients wait for this answer.
pub async fn detach(State(server): Shared, body: Body) -> Answer<Outcome> {
    let Detach { tenant, generation } = parse_body(body, MOST_ORDER_BYTES).await?;
    drop(server.host.detach(&tenant, generation));
    Ok(Json(server.host.take_ended(&tenant)))
}

pub async fn expect(State(server): Shared, body: Body) -> Answer<()> {
    let order: Expect = receive(&server, body).await?;
    let _locked = server.lock_session(order.session).await?;
    server.host.expect(order);
    Ok(Json(()))
}

pub async fn still_expects(State(server): Shared, body: Body) -> Answer<bool> {
    Ok(Json(server.host.still_expects(&receive(&server, body).await?)))
}

pub async fn prolong(State(server): Shared, body: Body) -> Answer<u64> {
    Ok(Json(server.host.prolong(receive(&server, body).await?)?))
}

pub async fn flush(State(server): Shared, body: Body) -> Answer<bool> {
    Ok(Json(server.host.flush_for_move(receive(&server, body).await?).await?))
}

pub async fn hand_over(State(server): Shared, body: Body) -> Answer<Outcome> {
    let order: HandOver = receive(&server, body).await?;
    let session = server.lock_session(order.session);
    let handed_over = session.await.map(|_locked| server.host.hand_over(order))?;
    Ok(Json(await_outcome(&server, handed_over).await?))
}

pub async fn publish_heat(State(server): Shared, body: Body) -> Answer<()> {
    let PublishHeat { tenant } = receive(&server, body).await?;
    let found = server.find(&tenant, None, None, Subject::Any, Instant::now(), START_LIMIT).await;
    // `moved` would be a redirect, and there is nowhere to send the controller.
    let tenant = found.map_err(Error::unavailable)?;
    // The target can fetch only what is durable.
    let (published, _) = tokio::join!(tenant.publish_heat(), tenant.flush(None, START_LIMIT));
    Ok(Json(published.map_err(Error::unavailable)?))
}

pub async fn warm(State(server): Shared, body: Body) -> Answer<Option<Obstacle>> {
    let Warm { tenant, incarnation } = receive(&server, body).await?;
    Ok(Json(server.host.warm(tenant, incarnation, WARM_LIMIT).await?))
}

pub async fn purge(State(server): Shared, body: Body) -> Answer<Outcome> {
    let Purge { tenant, generation } = receive(&server, body).await?;
    Ok(Json(server.host.purge(&tenant, generation).await?))
}

pub async fn inspect(State(server): Shared, body: Body) -> Answer<Outcome> {
    Ok(Json(server.host.inspect(receive(&server, body).await?).await?))
}

pub async fn needs_purge(State(server): Shared, body: Body) -> Answer<bool> {
    let name = receive(&server, body).await?;
    let found = Box::pin(tidewell_index::needs_purge(&server.store, &name)).await;
    Ok(Json(found.map_err(Error::unavailable)?))
}

pub async fn check_restore(State(server): Shared, body: Body) -> Answer<Option<Outcome>> {
    Ok(Json(server.host.check_restore(receive(&server, body).await?).await.err()))
}

pub async fn scan(State(server): Shared) -> Answer<Vec<TenantName>> {
    server.wait_until_registered(START_LIMIT).await?;
    let names = tidewell_index::list_names(&server.store).await.map_err(Error::unavailable)?;
    Ok(Json(Vec::from_iter(names)))
}

pub async fn write_revocation(State(server): Shared, body: Body) -> Answer<()> {
    let revocation = receive(&server, body).await?;
    let written = tidewell_index::write_revocation(&server.store, &revocation).await;
    Ok(Json(written.map_err(Error::unavailable)?))
}

pub async fn list_revocations(State(server): Shared) -> Answer<Vec<RevocationId>> {
    server.wait_until_registered(START_LIMIT).await?;
    Ok(Json(tidewell_index::list_revocations(&server.store).await.map_err(Error::unavailable)?))
}

pub async fn read_claimant(State(server): Shared, body: Body) -> Answer<Option<String>> {
    let id = receive(&server, body).await?;
    let found = tidewell_index::read_revocation(&server.store, id).await;
    Ok(Json(match found.map_err(Error::unavailable)? {
        StoredRevocation::Whole(claim) => claim.claimant_url,
        StoredRevocation::Removed | StoredRevocation::Unreadable => None,
    }))
}

pub async fn remove_revocations(State(server): Shared, body: Body) -> Answer<()> {
    let ids: Vec<RevocationId> = receive(&server, body).await?;
    let remove = |id| tidewell_index::remove_revocation(&server.store, id);
    let removals = stream::iter(ids).map(Ok).try_for_each_concurrent(CONCURRENT_REMOVALS, remove);
    Ok(Json(removals.await.map_err(Error::unavailable)?))
}
