//! What a run does only on a cluster that it did not start, where it has nothing but the API.
//!
//! It touches no tenant but those that it creates itself.

use std::sync::Arc;
use std::time::Duration;

use tidewell_protocol::http::{Migrate, ServerInfo};
use tidewell_types::ServerId;
use tokio_util::sync::CancellationToken;

use super::run::run_all;
use super::stage::Stage;
use crate::Error;

const CALLS_AT_ONCE: usize = 128;
/// A wrong address is to show at once, and not after setup's patience.
const FIRST_ANSWER: Duration = Duration::from_secs(10);

/// Checks that the cluster has the workload's servers, and none of its tenants yet.
pub async fn arrive(stage: &Stage) -> Result<(), Error> {
    let (plan, client) = (&stage.run.plan, stage.client.with_deadline(FIRST_ANSWER));
    let alive = alive_servers(client.servers().await?);
    let mut needed = (0..plan.workload.cluster.servers as u32).map(ServerId);
    if let Some(server) = needed.find(|server| !alive.contains(server)) {
        return Err(Error::Setup(format!("the workload needs server {server}, which is not up")));
    }
    let taken: foldhash::HashSet<_> =
        client.list_tenants().await?.into_iter().map(|route| route.tenant).collect();
    match plan.tenants.iter().find(|tenant| taken.contains(&tenant.name)) {
        Some(tenant) => Err(Error::Setup(format!("{} exists; use another --prefix", tenant.name))),
        None => Ok(()),
    }
}

fn alive_servers(servers: Vec<ServerInfo>) -> Vec<ServerId> {
    servers.into_iter().filter(|server| server.alive).map(|server| server.server).collect()
}

/// What came of [`uproot`], in tenants.
#[derive(Default)]
pub(super) struct Uprooted {
    pub moved: usize,
    pub failed: usize,
}

/// Leaves each tenant with nothing but what the store holds, as wiping its server would.
///
/// It goes to another server without a word to its owner, so nothing more is flushed, and is evicted
/// there. With no other server to go to, it is only evicted.
pub(super) async fn uproot(stage: &Arc<Stage>) -> Result<Uprooted, Error> {
    let progress = &stage.run.progress;
    progress.stage("audit: moving tenants", stage.handles.len());
    let servers = match stage.client.with_deadline(stage.run.plan.timeout()).servers().await {
        Ok(servers) => Arc::new(alive_servers(servers)),
        Err(why) => {
            progress.note("no tenant was uprooted", why);
            return Ok(Uprooted { moved: 0, failed: stage.handles.len() });
        }
    };
    if servers.len() < 2 {
        progress.note("the audit is weaker", "with one server, no tenant is attached afresh");
    }
    // The first failure fails the audit, and waiting for each other one would hold back the report.
    let gave_up = CancellationToken::new();
    let jobs = (0..stage.handles.len()).map(|tenant| {
        let (stage, servers, gave_up) = (stage.clone(), servers.clone(), gave_up.clone());
        async move {
            let moved = gave_up.run_until_cancelled(uproot_one(&stage, tenant, &servers)).await;
            if let Some(Err(why)) = &moved {
                stage.run.progress.note("a tenant was not uprooted", why);
                gave_up.cancel();
            }
            stage.run.progress.step();
            Ok(moved.and_then(Result::ok))
        }
    });
    let mut uprooted = Uprooted::default();
    for moved in run_all(CALLS_AT_ONCE, jobs).await? {
        match moved {
            Some(moved) => uprooted.moved += usize::from(moved),
            None => uprooted.failed += 1,
        }
    }
    Ok(uprooted)
}

async fn uproot_one(stage: &Stage, tenant: usize, servers: &[ServerId]) -> Result<bool, Error> {
    let client = stage.shard_of(tenant).client.with_deadline(stage.run.plan.timeout());
    let known = &stage.run.known[tenant];
    let handle = client.tenant(stage.handles[tenant].name());
    let owner = handle.route().await?.server;
    let others: Vec<_> = servers.iter().copied().filter(|&server| server != owner).collect();
    if !others.is_empty() {
        let migrate = Migrate { server: others[tenant % others.len()], force: true };
        known.generation.raise(client.migrate(handle.name(), &migrate).await?.generation.0);
    }
    handle.evict().await?;
    Ok(!others.is_empty())
}

/// Deletes the run's tenants. The verdict stands whatever comes of that.
pub async fn leave(stage: &Arc<Stage>) {
    let progress = &stage.run.progress;
    progress.stage("deleting the tenants", stage.handles.len());
    let jobs = (0..stage.handles.len()).map(|tenant| {
        let stage = stage.clone();
        async move {
            stage.shard_of(tenant).client.delete_tenant(stage.handles[tenant].name()).await?;
            stage.run.progress.step();
            Ok(())
        }
    });
    if let Err(why) = run_all(CALLS_AT_ONCE, jobs).await {
        progress.note("some tenants were left behind", why);
    }
}
