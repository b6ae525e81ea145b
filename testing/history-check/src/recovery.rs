//! What must work again once the faults have ended, with no help from an operator.

use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tidewell_client::{Position, Tenant};
use tidewell_local::Node;
use tidewell_protocol::http::Migrate;
use tidewell_protocol::wire::{MAX_READ_PAGES, Marks};
use tidewell_types::{Error, ErrorCode, Lsn};
use tokio::time::{Instant, sleep, timeout};

use crate::bucket::{Inventory, audit_owners};
use crate::clients::{bind, read_patiently};
use crate::record::{Asked, Fact};
use crate::rollback;
use crate::site::Site;
use crate::stage::{PATIENCE, Stage};
use crate::subject::Subject;

/// Has every tenant save its log and read it back. Then has it sweep, wipes every server, and has
/// it read back from what is left in the store; and once more, after its index has been
/// rolled back and put right, with one server dead for good.
pub(crate) async fn recover(stage: &Stage, site: &Site, seed: u64) {
    for_each_tenant(stage, "recover", async |subject, tenant| {
        save_and_read_back(subject, tenant, seed).await?;
        let prefix = format!("objects/{}/", subject.name);
        in_time(async || {
            Inventory::after_sweep(&site.store, &prefix, subject, tenant).await?.audit()
        })
        .await
    })
    .await;
    let living: Vec<_> = stage.subjects().iter().map(|it| it.title()).collect();
    if let Err(why) = in_time(async || audit_owners(&site.store, &living).await).await {
        stage.broke(format!("what is no living tenant's was not purged: {why}"));
    }
    let earlier = rollback::copy_heads(stage, site).await;
    for node in stage.servers.iter().map(|&id| Node::from(id)) {
        if let Err(why) = site.cluster.wipe(node).await.and(site.cluster.start(node).await) {
            stage.broke(format!("the last wipe failed: {why}"));
        }
    }
    let again = async |subject: &Subject, tenant: &Tenant| read_back(subject, tenant, !seed).await;
    for_each_tenant(stage, "come back from the store", again).await;
    if let Err(why) = async { rollback::demand_refusal(stage, site, &earlier?).await }.await {
        stage.broke(format!("with the indexes rolled back, {why}"));
    }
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
        client.purge_tenant(&subject.name).await.map(drop)
    })
    .await;
}

async fn for_each_tenant(
    stage: &Stage,
    what: &str,
    work: impl AsyncFn(&Subject, &Tenant) -> Result<(), Error>,
) {
    let tenants = stage.subjects().into_iter().map(async |subject| {
        let asked = subject.now();
        let outcome = match timeout(PATIENCE, bind(stage, &subject, &mut Rng::with_seed(0))).await {
            Ok(tenant) => work(&subject, &tenant.with_deadline(PATIENCE)).await,
            Err(_) => Err(Error::unavailable("it has no route")),
        };
        match outcome {
            Ok(()) => subject.note(asked, Fact::Recovered),
            Err(why) => stage.broke(format!("{} did not {what}: {why}", subject.title())),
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
/// history. A horizon may still rise, and the judge says whether that refusal is right; but
/// the pages at the durable mark must all come.
pub(crate) async fn read_back(subject: &Subject, tenant: &Tenant, seed: u64) -> Result<(), Error> {
    let Marks { generation, durable, horizon, .. } =
        subject.ask_state(Asked::Other, tenant.state()).await?;
    let (mut rng, pages) = (Rng::with_seed(seed), subject.author(0).pages());
    let between = (0..8).map(|_| Lsn(rng.u64(horizon.0.min(durable.lsn.0)..=durable.lsn.0)));
    for lsn in [durable.lsn, horizon, Lsn(horizon.0.saturating_sub(1))].into_iter().chain(between) {
        for pages in pages.chunks(MAX_READ_PAGES) {
            match read_patiently(subject, tenant, Position { lsn, generation }, pages).await {
                Err(error) if error.code.is_retryable() || lsn == durable.lsn => return Err(error),
                _ => {}
            }
        }
    }
    Ok(())
}

/// Repeats an audit that finds a difference. One may not do, since stalled uploads still land, and
/// compactions and purges still run.
async fn in_time(audit: impl AsyncFn() -> Result<(), Error>) -> Result<(), Error> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match audit().await {
            Err(why) if why.code == ErrorCode::Corrupt && Instant::now() < deadline => {}
            outcome => return outcome,
        }
        sleep(Duration::from_millis(200)).await;
    }
}
