//! What the controller asks of a server.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use parking_lot::MutexGuard;
use tidewell_engine::{AttachFailure, Loss};
use tidewell_index::{
    DeleteError, Identity, NameState, Tombstone, accept_tombstone, announce_creation,
    delete_tenant, delete_unattached, delete_unreadable, fence_announced_creations,
    forget_creation, has_challenge, identify, identify_with_objects, purge_dead,
};
use tidewell_protocol::bucket::FindChallenge;
use tidewell_protocol::control::{
    Attach, Census, Delete, Detach, Ended, ForceDelete, Inspect, Intent, Outcome, PublishHeat,
    Purge, WARM_LIMIT, Warm,
};
use tidewell_protocol::serving::{Refusal, SMALL_BODY_BYTES, parse_body};
use tidewell_types::{Error, ErrorCode, Generation, TenantName};
use tokio::time::Instant;

use crate::heartbeat;
use crate::server::Server;

/// Before any index is used, the store must have proved that it honours conditions, and the leader
/// must have accepted the bucket. The last run at this address may have had another.
const START_LIMIT: Duration = Duration::from_secs(5);

type Shared = State<Arc<Server>>;

/// Refuses a call that was made for another run or registration. None begins while the lock is held.
async fn admit(
    server: &Server,
    boot: u64,
    attempt: Option<u64>,
) -> Result<MutexGuard<'_, u64>, Error> {
    if boot != server.boot {
        return Err(Error::unavailable("that call is for another run of this server"));
    }
    server.wait_until_registered(START_LIMIT).await?;
    let latest = server.attempt.lock();
    if attempt.is_some_and(|named| named != *latest) {
        return Err(Error::unavailable("that call follows another registration"));
    }
    Ok(latest)
}

/// The leader must still lead after a creation has been announced, so that every later leader finds
/// the announcement.
pub async fn attach(State(server): Shared, body: Body) -> Result<Json<Outcome>, Refusal> {
    let request: Attach = parse_body(body, SMALL_BODY_BYTES).await?;
    let (name, generation) = (request.tenant.clone(), request.generation);
    let is_creation = matches!(request.intent, Intent::Create { .. });
    if is_creation {
        drop(admit(&server, request.boot, request.attempt).await?);
        if announce_creation(&server.store, &name, generation).await {
            server.leader_check.goes_on().await;
        }
    }
    let attached = {
        let _attempt = admit(&server, request.boot, request.attempt).await?;
        heartbeat::attach(&server, request)
    };
    let attached = attached.await;
    // After any other outcome the PUT may still be on its way.
    if is_creation && attached.is_ok() {
        forget_announcement(&server, name, generation);
    }
    Ok(Json(match attached {
        Ok(tenant) => Outcome::Attached { incarnation: tenant.namespace().incarnation },
        Err(AttachFailure::Superseded(stored)) => Outcome::Superseded { stored },
        Err(AttachFailure::Deleted(stored)) => Outcome::Deleted { stored },
        Err(AttachFailure::Failed(error)) => return Err(error.into()),
    }))
}

/// Nobody waits for this. An announcement that stays only has a later leader look its name up.
fn forget_announcement(server: &Server, tenant: TenantName, generation: Generation) {
    let store = server.store.clone();
    server
        .threads
        .background
        .spawn(async move { forget_creation(&store, &tenant, generation).await });
}

/// It answers before the files are dropped, since the next owner's clients wait for this answer.
pub async fn detach(State(server): Shared, body: Body) -> Result<Json<Option<Outcome>>, Refusal> {
    let Detach { tenant, generation } = parse_body(body, SMALL_BODY_BYTES).await?;
    // Whoever asked may have been forgotten, so the present controller is told. It ignores the loss
    // unless it wants the tenant here in a generation that this ends.
    server.host.record_loss(Loss { tenant: tenant.clone(), generation, stored: generation });
    server.store.floors().forget(&tenant, generation);
    drop(server.host.detach(&tenant, generation));
    let ended = server.host.take_ended(&tenant);
    Ok(Json(ended.map(|(incarnation, generation)| Outcome::Ended { incarnation, generation })))
}

pub async fn ended(State(server): Shared, body: Body) -> Result<Json<()>, Refusal> {
    let Ended { tenant, incarnation, generation } = parse_body(body, SMALL_BODY_BYTES).await?;
    server.host.attached(&tenant).inspect(|it| it.open_after((incarnation, generation)));
    Ok(Json(()))
}

pub async fn publish_heat(State(server): Shared, body: Body) -> Result<Json<()>, Refusal> {
    let PublishHeat { tenant } = parse_body(body, SMALL_BODY_BYTES).await?;
    // `moved` would be a redirect, and there is nowhere to send the controller.
    let tenant = server
        .find(&tenant, None, None, Instant::now(), START_LIMIT)
        .await
        .map_err(Error::unavailable)?;
    Ok(Json(tenant.publish_heat().await.map_err(Error::unavailable)?))
}

pub async fn warm(State(server): Shared, body: Body) -> Result<Json<()>, Refusal> {
    let Warm { tenant, incarnation } = parse_body(body, SMALL_BODY_BYTES).await?;
    server.wait_until_registered(START_LIMIT).await?;
    Ok(Json(server.host.warm(tenant, incarnation, WARM_LIMIT).await?))
}

/// The attachment ends before the server can register again. So no later leader vouches for it, and
/// that leader's first attach either finds the tombstone or keeps the tombstone out for ever.
/// Only an attachment that has opened is found, so no earlier one outlives the tombstone either.
pub async fn delete(State(server): Shared, body: Body) -> Result<Json<Outcome>, Refusal> {
    let Delete { tenant, incarnation, generation, boot, attempt } =
        parse_body(body, SMALL_BODY_BYTES).await?;
    let owner = server.find(&tenant, None, None, Instant::now(), START_LIMIT).await;
    {
        let _attempt = admit(&server, boot, attempt).await?;
        match owner {
            Ok(it)
                if (it.namespace().incarnation, it.generation()) == (incarnation, generation) =>
            {
                server.host.resign(it);
            }
            Err(attaching) if attaching.code == ErrorCode::Unavailable => {
                return Err(attaching.into());
            }
            _ => return Ok(Json(Outcome::Superseded { stored: generation })),
        }
    }
    let next = Generation(generation.0.saturating_add(1));
    let deleted = delete_tenant(&server.store, &tenant, incarnation, next).await;
    Ok(Json(outcome_of_deletion(deleted, generation)))
}

/// The leader must still lead after the index has been read, or the order could be for an earlier
/// tenant of the name than the one whose index that is.
pub async fn force_delete(State(server): Shared, body: Body) -> Result<Json<Outcome>, Refusal> {
    let ForceDelete {
        tenant,
        incarnation,
        is_unfit,
        generation,
        floor,
        other_floors,
        boot,
        attempt,
    } = parse_body(body, SMALL_BODY_BYTES).await?;
    drop(admit(&server, boot, attempt).await?);
    for floor in other_floors.into_iter().chain([floor]) {
        server.store.floors().expect(&tenant, Generation(0), Some(floor));
    }
    let permission = async {
        server.leader_check.goes_on().await;
        admit(&server, boot, attempt).await.map(drop)
    };
    let store = &server.store;
    let deleted = match incarnation.filter(|_| is_unfit) {
        Some(meant) => delete_unattached(store, &tenant, meant, generation, permission).await,
        None => delete_unreadable(store, &tenant, incarnation, generation, permission).await,
    };
    Ok(Json(outcome_of_deletion(deleted?, generation)))
}

fn outcome_of_deletion(deleted: Result<Tombstone, DeleteError>, ordered: Generation) -> Outcome {
    match deleted {
        Ok(tombstone) => Outcome::Deleted { stored: tombstone.generation() },
        Err(DeleteError::Superseded { stored }) => Outcome::Superseded { stored },
        Err(DeleteError::Spared { incarnation, stored }) => Outcome::Found { incarnation, stored },
        // The attach that follows will report the damage.
        Err(DeleteError::Corrupt(_)) => Outcome::Superseded { stored: ordered },
    }
}

pub async fn purge(State(server): Shared, body: Body) -> Result<Json<()>, Refusal> {
    let Purge { tenant, floors } = parse_body(body, SMALL_BODY_BYTES).await?;
    server.wait_until_registered(START_LIMIT).await?;
    purge_dead(&server.store, &tenant, &floors.into_iter().collect()).await;
    Ok(Json(()))
}

pub async fn inspect(State(server): Shared, body: Body) -> Result<Json<Outcome>, Refusal> {
    let Inspect { tenant, fence, is_accepted, floors } = parse_body(body, SMALL_BODY_BYTES).await?;
    let floors = floors.into_iter().collect();
    server.wait_until_registered(START_LIMIT).await?;
    let is_accepted = is_accepted && accept_tombstone(&server.store, &tenant, &floors).await;
    for generation in fence_announced_creations(&server.store, &tenant, fence, &floors).await {
        forget_announcement(&server, tenant.clone(), generation);
    }
    let identity = match is_accepted {
        true => identify(&server.store, &tenant).await,
        false => identify_with_objects(&server.store, &tenant, &floors).await,
    };
    let Identity { incarnation, generation: stored } = identity.map_err(|why| why.refusal())?;
    Ok(Json(match incarnation {
        Some(incarnation) => Outcome::Found { incarnation, stored },
        None => Outcome::Deleted { stored },
    }))
}

pub async fn census(State(server): Shared) -> Result<Json<Census>, Refusal> {
    server.wait_until_registered(START_LIMIT).await?;
    let names = tidewell_index::census(&server.store).await.map_err(Error::unavailable)?;
    let mut census = Census::default();
    for (name, state) in names {
        match state {
            NameState::Living => census.living.push(name),
            NameState::Purged => census.deleted.push(name),
            NameState::Unpurged(tombstone) => {
                census.deleted.push(name.clone());
                census.unpurged.push((name, tombstone));
            }
        }
    }
    Ok(Json(census))
}

/// The call names a run that has been admitted, so it need not wait until that run has heard so.
pub async fn find_challenge(State(server): Shared, body: Body) -> Result<Json<bool>, Refusal> {
    let FindChallenge { challenge } = parse_body(body, SMALL_BODY_BYTES).await?;
    Ok(Json(has_challenge(&server.store, challenge).await.map_err(Error::unavailable)?))
}
