//! What must work again once the faults have ended, with no help from an operator.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tidewell_client::{Position, Tenant};
use tidewell_local::Node;
use tidewell_protocol::wire::Marks;
use tidewell_types::{Error, Lsn};
use tokio::time::{Instant, sleep};

use crate::clients::read_patiently;
use crate::record::Asked;
use crate::stage::{PATIENCE, SERVERS, Stage, Subject};

/// Has every tenant save its log and read it back. Then has it sweep, wipes every server, and has
/// it read back from what is left in the store; and once more with one server dead for good.
pub(crate) async fn recover(stage: &Stage, seed: u64) {
    for_each_tenant(stage, "recover", async |subject, tenant| {
        subject.ask_state(Asked::Other, tenant.flush()).await?;
        read_back(subject, tenant, seed).await?;
        subject.ask_state(Asked::Other, tenant.compact()).await?;
        sweep_clean(stage, subject, tenant).await
    })
    .await;
    for node in (0..SERVERS).map(Node::Server) {
        if let Err(why) = stage.cluster.wipe(node).await.and(stage.cluster.start(node).await) {
            stage.broke(format!("the last wipe failed: {why}"));
        }
    }
    let again = async |subject: &Subject, tenant: &Tenant| read_back(subject, tenant, !seed).await;
    for_each_tenant(stage, "come back from the store", again).await;
    stage.cluster.kill(Node::Server((seed % u64::from(SERVERS)) as u32)).await;
    for_each_tenant(stage, "fail over", again).await;
}

async fn for_each_tenant(
    stage: &Stage,
    what: &str,
    work: impl AsyncFn(&Subject, &Tenant) -> Result<(), Error>,
) {
    let client = stage.client(0, PATIENCE);
    let tenants = stage.subjects.iter().map(async |subject| {
        if let Err(why) = work(subject, &client.tenant(&subject.name)).await {
            stage.broke(format!("{} did not {what}: {why}", subject.name));
        }
    });
    join_all(tenants).await;
}

/// Reads every page at the tip, at the horizon and between. Nobody writes any more, so there is one
/// history; but a horizon may still rise, and the judge says whether that refusal is right.
async fn read_back(subject: &Subject, tenant: &Tenant, seed: u64) -> Result<(), Error> {
    let Marks { generation, durable, horizon, .. } =
        subject.ask_state(Asked::Other, tenant.state()).await?;
    let (mut rng, pages) = (Rng::with_seed(seed), subject.author(0).pages());
    let between = (0..8).map(|_| Lsn(rng.u64(horizon.0.min(durable.lsn.0)..=durable.lsn.0)));
    for lsn in [durable.lsn, horizon, Lsn(horizon.0.saturating_sub(1))].into_iter().chain(between) {
        match read_patiently(subject, tenant, Position { lsn, generation }, &pages).await {
            Err(error) if error.code.is_retryable() => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Sweeps until the tenant's layers in the bucket are those that its index names. One sweep may not
/// do, since stalled uploads still land and compactions still run.
async fn sweep_clean(stage: &Stage, subject: &Subject, tenant: &Tenant) -> Result<(), Error> {
    let (prefix, deadline) = (format!("objects/{}/", subject.name), Instant::now() + PATIENCE);
    loop {
        subject.ask_state(Asked::Other, tenant.sweep()).await?;
        let named: BTreeSet<_> = tenant.layers().await?.into_iter().map(|it| it.object).collect();
        let listed = stage.store.list(&prefix).await.map_err(Error::unavailable)?;
        let keys = listed.into_iter().map(|object| object.key);
        let stored: BTreeSet<_> = keys.filter(|key| !key.ends_with(".chunk")).collect();
        if named == stored {
            return Ok(());
        } else if Instant::now() > deadline {
            let (missing, leaked) =
                (few(named.difference(&stored)), few(stored.difference(&named)));
            return Err(Error::corrupt(format!(
                "its bucket lacks [{missing}], and has [{leaked}]"
            )));
        }
        sleep(Duration::from_millis(200)).await;
    }
}

fn few(keys: impl Iterator<Item = impl Display>) -> String {
    keys.take(5).map(|key| key.to_string()).collect::<Vec<_>>().join(", ")
}
