//! The cluster that a run plays on, and the clients through which all but its reads reach it.

use std::sync::Arc;
use std::time::Duration;

use tidewell_client::{Client, ClientOptions, ReadConnections, Tenant};
use tidewell_emulator::Control;
use tidewell_local::{Cluster, Node};

use super::contention::Contention;
use super::run::Run;
use super::servers::Servers;
use super::shards::{Shard, assign};
use super::store::StoreFaults;
use crate::Error;
use crate::machine::DiskThrottle;
use crate::observe::Indexes;
use crate::reach::Reach;
use crate::workload::{Event, Workload};

/// How long anything that is not timed may take.
pub(super) const PATIENCE: Duration = Duration::from_secs(300);

pub struct Stage {
    pub run: Arc<Run>,
    pub reach: Reach,
    /// `None` on a cluster that the run did not start.
    pub own: Option<OwnCluster>,
    /// For calls that concern no single tenant.
    pub(super) client: Client,
    /// One for each of the plan's tenants.
    pub(super) handles: Vec<Tenant>,
    shards: Vec<Shard>,
    /// The index in `shards` for each tenant.
    pub(super) assigned: Vec<usize>,
}

/// What only whoever started a cluster can do and see.
pub struct OwnCluster {
    pub servers: Servers,
    pub store: StoreFaults,
    pub indexes: Indexes,
    pub contention: Arc<Contention>,
}

impl OwnCluster {
    /// Takes over a cluster that has no tenants yet.
    pub async fn new(
        cluster: Cluster,
        workload: &Workload,
        contention: Contention,
        throttles: Vec<DiskThrottle>,
    ) -> Result<OwnCluster, Error> {
        let control = Control::new(&cluster.url_of(Node::Emulator))?;
        Ok(OwnCluster {
            servers: Servers::new(cluster, workload.cluster.servers, throttles),
            contention: Arc::new(contention),
            indexes: Indexes::watch(control.clone()).await?,
            store: StoreFaults::calm(control, workload.store).await?,
        })
    }
}

impl Stage {
    /// Starts up to `writers` threads for the log, which share one connection for each server core.
    pub fn new(
        run: Arc<Run>,
        reach: Reach,
        own: Option<OwnCluster>,
        writers: usize,
    ) -> Result<Stage, Error> {
        let plan = &run.plan;
        let cores = plan.workload.cluster.cores;
        let count = writers.min(cores).min(plan.tenants.len());
        let start = |shard: usize| {
            let connections = (cores - shard).div_ceil(count);
            Shard::start(reach.client(ClientOptions {
                deadline: PATIENCE,
                work_deadline: PATIENCE,
                read_connections: ReadConnections::PerServer(connections),
                log_connections: connections,
                seed: plan.seed.named("client").at(shard as u64).0,
                // Its tenants have no other writer, and a server of 0.2.0 lacks the request for that.
                checks_undurable_wal: false,
                ..ClientOptions::default()
            })?)
        };
        let shards: Vec<_> = (0..count).map(start).collect::<Result<_, _>>()?;
        let (client, assigned) = (shards[0].client.clone(), assign(plan, count));
        let handles = (plan.tenants.iter().zip(&assigned))
            .map(|(tenant, &shard)| shards[shard].client.tenant(&tenant.unshared_name()))
            .collect();
        Ok(Stage { run, reach, own, client, handles, shards, assigned })
    }

    pub(super) fn shard_of(&self, tenant: usize) -> &Shard {
        &self.shards[self.assigned[tenant]]
    }

    pub(super) fn reach_for_reading(&self) -> Result<Reach, Error> {
        match &self.own {
            Some(own) => Reach::for_reading(&own.servers.cluster, &self.run.plan),
            None => Ok(self.reach.clone()),
        }
    }

    /// For events, which are refused beforehand if they need what the run lacks.
    pub(super) fn own_for(&self, event: &Event) -> Result<&OwnCluster, Error> {
        self.own.as_ref().ok_or_else(|| Error::NeedsOwnCluster(format!("event {}", event.name)))
    }
}
