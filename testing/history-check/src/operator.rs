//! An operator who moves tenants and drains servers, whatever state the cluster is in.

use std::collections::HashMap;
use std::time::Duration;

use fastrand::Rng;
use futures::StreamExt;
use futures::channel::mpsc::unbounded;
use reqwest::Method;
use tidewell_protocol::http::{Duty, Migrate};
use tidewell_types::{SERVING_LEASE_WAIT, ServerId, TenantName};
use tokio::time::{Instant, timeout};

use crate::api::Api;
use crate::stage::{PATIENCE, Stage, dawdle};

/// How long after a fill got no answer it may yet land, and end the next drain by right.
const DOUBT: Duration = Duration::from_secs(60);
const MOVE_WAIT: Duration = Duration::from_secs(1);

/// Works until the calm, and then fills every server.
pub(crate) async fn operate(stage: &Stage, mut rng: Rng) {
    let (one, two) = (move_tenants(stage, rng.fork()), move_tenants(stage, rng.fork()));
    let work = async { tokio::join!(one, two, drain_servers(stage, rng.fork())) };
    stage.calm.run_until_cancelled(work).await;
    end_drain(stage);
    let client = stage.client(rng.u64(..), PATIENCE);
    for &server in &stage.servers {
        if let Err(why) = client.fill(server).await {
            stage.broke(format!("server {server} could not be filled: {why}"));
        }
    }
}

/// Goes on to the next move after a second. A move's answer may take [`SERVING_LEASE_WAIT`] longer, if
/// the former owner is slow to let go, and the move counts all the same.
async fn move_tenants(stage: &Stage, mut rng: Rng) {
    let client = stage.client(rng.u64(..), MOVE_WAIT + SERVING_LEASE_WAIT);
    let make = async |name: TenantName, migrate: Migrate| {
        if client.migrate(&name, &migrate).await.is_ok() {
            let kind = if migrate.force { "operator: forced move" } else { "operator: move" };
            stage.injected(kind, format!("{name} to server-{}", migrate.server));
        }
    };
    let (slow, slow_moves) = unbounded();
    let choose = async {
        loop {
            dawdle(&mut rng, 1000).await;
            let Some(subject) = rng.choice(stage.subjects()) else { continue };
            // A move empties a tenant's caches, and a hot one is there to fill them.
            if subject.part.is_hot && rng.u8(..3) > 0 {
                continue;
            }
            let migrate = Migrate { server: stage.any_server(&mut rng), force: rng.bool() };
            let mut moving = Box::pin(make(subject.name.clone(), migrate));
            if timeout(MOVE_WAIT, &mut moving).await.is_err() {
                _ = slow.unbounded_send(moving);
            }
        }
    };
    tokio::join!(choose, slow_moves.for_each_concurrent(None, |moving| moving));
}

async fn drain_servers(stage: &Stage, mut rng: Rng) {
    let client = stage.client(rng.u64(..), Duration::from_secs(1));
    let (mut api, mut doubted) = (Api::new(&stage.door, rng.fork()), HashMap::new());
    let mut rest_ms = 5000;
    loop {
        dawdle(&mut rng, rest_ms).await;
        let server = stage.any_server(&mut rng);
        if ask(&mut api, server, "drain").await {
            stage.injected("operator: drain", format!("server-{server}"));
            if doubted.get(&server).is_none_or(|since: &Instant| since.elapsed() > DOUBT) {
                let during = stage.start.elapsed()..Duration::MAX;
                stage.record.lock().setting.drains.push((server, during));
            }
            dawdle(&mut rng, 10_000).await;
            end_drain(stage);
            rest_ms = 40_000;
        }
        // Old records may have brought an earlier drain back.
        let others = client.servers().await.unwrap_or_default().into_iter();
        let others = others.filter(|it| it.duty == Duty::Draining && it.server != server);
        for server in others.map(|it| it.server).chain([server]) {
            api.is_in_doubt = false;
            if ask(&mut api, server, "fill").await {
                stage.injected("operator: fill", format!("server-{server}"));
            }
            doubted.extend(api.is_in_doubt.then(|| (server, Instant::now())));
        }
    }
}

/// Tries a few times, since a leader may be changing, and says whether it was done.
async fn ask(api: &mut Api, server: ServerId, what: &str) -> bool {
    for _ in 0..4 {
        if api.change(Method::POST, &format!("/v1/servers/{server}/{what}"), None).await.is_ok() {
            return true;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    false
}

fn end_drain(stage: &Stage) {
    if let Some((_, during)) = stage.record.lock().setting.drains.last_mut() {
        during.end = during.end.min(stage.start.elapsed());
    }
}
