//! What must work again once the faults have ended, with no help from an operator.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tidewell_client::{Position, Tenant};
use tidewell_emulator::Control;
use tidewell_local::Node;
use tidewell_protocol::http::Migrate;
use tidewell_protocol::wire::{MAX_READ_PAGES, Marks};
use tidewell_types::{Error, Lsn};
use tokio::time::{Instant, sleep, timeout};

use crate::clients::{bind, read_patiently};
use crate::record::Asked;
use crate::site::Site;
use crate::stage::{PATIENCE, Stage};
use crate::subject::Subject;

/// Has every tenant save its log and read it back. Then has it sweep, wipes every server, and has
/// it read back from what is left in the store; and once more with one server dead for good.
pub(crate) async fn recover(stage: &Stage, site: &Site, seed: u64) {
    for_each_tenant(stage, "recover", async |subject, tenant| {
        save_and_read_back(subject, tenant, seed).await?;
        sweep_clean(&site.store, subject, tenant).await
    })
    .await;
    let buried = stage.buried.lock().clone();
    let deadline = Instant::now() + PATIENCE;
    for title in buried {
        if let Err(why) = await_purge(&site.store, &title, deadline).await {
            stage.broke(format!("{title} was deleted, but not purged: {why}"));
        }
    }
    for node in stage.servers.iter().map(|&id| Node::from(id)) {
        if let Err(why) = site.cluster.wipe(node).await.and(site.cluster.start(node).await) {
            stage.broke(format!("the last wipe failed: {why}"));
        }
    }
    let again = async |subject: &Subject, tenant: &Tenant| read_back(subject, tenant, !seed).await;
    for_each_tenant(stage, "come back from the store", again).await;
    site.cluster.kill(stage.any_server(&mut Rng::with_seed(seed)).into()).await;
    for_each_tenant(stage, "fail over", again).await;
}

/// The same with no hand on the processes: each tenant is taken from its owner by force and
/// evicted at the next, and so comes back from the store. Then it is deleted.
pub(crate) async fn recover_as_a_guest(stage: &Stage, seed: u64) {
    let client = &stage.client(seed, PATIENCE);
    for_each_tenant(stage, "recover", async |subject, tenant| {
        save_and_read_back(subject, tenant, seed).await?;
        let server = stage.server_but(tenant.route().await?.server, &mut Rng::with_seed(seed));
        client.migrate(&subject.name, &Migrate { server, force: true }).await?;
        tenant.route().await?;
        subject.ask_state(Asked::Other, tenant.evict()).await?;
        read_back(subject, tenant, !seed).await?;
        client.delete_tenant(&subject.name).await
    })
    .await;
}

async fn for_each_tenant(
    stage: &Stage,
    what: &str,
    work: impl AsyncFn(&Subject, &Tenant) -> Result<(), Error>,
) {
    let tenants = stage.subjects().into_iter().map(async |subject| {
        let outcome = match timeout(PATIENCE, bind(stage, &subject, &mut Rng::with_seed(0))).await {
            Ok(tenant) => work(&subject, &tenant.with_deadline(PATIENCE)).await,
            Err(_) => Err(Error::unavailable("it has no route")),
        };
        if let Err(why) = outcome {
            stage.broke(format!("{} did not {what}: {why}", subject.title()));
        }
    });
    join_all(tenants).await;
}

async fn save_and_read_back(subject: &Subject, tenant: &Tenant, seed: u64) -> Result<(), Error> {
    subject.ask_state(Asked::Other, tenant.flush()).await?;
    read_back(subject, tenant, seed).await?;
    subject.ask_state(Asked::Other, tenant.compact()).await.map(drop)
}

/// Reads every page at the durable mark, at the horizon and between, where there is only one
/// history. A horizon may still rise, and the judge says whether that refusal is right.
pub(crate) async fn read_back(subject: &Subject, tenant: &Tenant, seed: u64) -> Result<(), Error> {
    let Marks { generation, durable, horizon, .. } =
        subject.ask_state(Asked::Other, tenant.state()).await?;
    let (mut rng, pages) = (Rng::with_seed(seed), subject.author(0).pages());
    let between = (0..8).map(|_| Lsn(rng.u64(horizon.0.min(durable.lsn.0)..=durable.lsn.0)));
    for lsn in [durable.lsn, horizon, Lsn(horizon.0.saturating_sub(1))].into_iter().chain(between) {
        for pages in pages.chunks(MAX_READ_PAGES) {
            match read_patiently(subject, tenant, Position { lsn, generation }, pages).await {
                Err(error) if error.code.is_retryable() => return Err(error),
                _ => {}
            }
        }
    }
    Ok(())
}

/// Sweeps until the tenant's layers in the bucket are those that its index names. One sweep may not
/// do, since stalled uploads still land and compactions still run.
async fn sweep_clean(store: &Control, subject: &Subject, tenant: &Tenant) -> Result<(), Error> {
    let (prefix, deadline) = (format!("objects/{}/", subject.title()), Instant::now() + PATIENCE);
    loop {
        subject.ask_state(Asked::Other, tenant.sweep()).await?;
        let named: BTreeSet<_> = tenant.layers().await?.into_iter().map(|it| it.object).collect();
        let listed = store.list(&prefix).await.map_err(Error::unavailable)?;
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

async fn await_purge(store: &Control, title: &str, deadline: Instant) -> Result<(), Error> {
    loop {
        let left = store.list(&format!("objects/{title}/")).await.map_err(Error::unavailable)?;
        if left.is_empty() {
            return Ok(());
        } else if Instant::now() > deadline {
            return Err(Error::corrupt(few(left.into_iter().map(|object| object.key))));
        }
        sleep(Duration::from_millis(200)).await;
    }
}

fn few(keys: impl Iterator<Item = impl Display>) -> String {
    keys.take(5).map(|key| key.to_string()).collect::<Vec<_>>().join(", ")
}
