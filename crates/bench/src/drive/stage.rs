//! The cluster that a run plays on, and the client through which all but its reads reach it.

use std::sync::Arc;
use std::time::Duration;

use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_emulator::Control;
use tidewell_local::{Cluster, Node};

use super::run::Run;
use super::servers::Servers;
use super::store::StoreFaults;
use crate::Error;
use crate::observe::Indexes;

/// How long anything that is not timed may take.
pub(super) const PATIENCE: Duration = Duration::from_secs(300);

pub struct Stage {
    pub run: Arc<Run>,
    pub servers: Servers,
    pub store: StoreFaults,
    pub indexes: Indexes,
    pub(super) client: Client,
    /// One for each of the plan's tenants.
    pub(super) handles: Vec<Tenant>,
}

impl Stage {
    /// Takes over a cluster that has no tenants yet.
    pub async fn new(run: Arc<Run>, cluster: Cluster, writers: usize) -> Result<Stage, Error> {
        let plan = &run.plan;
        let options = ClientOptions {
            deadline: PATIENCE,
            work_deadline: PATIENCE,
            log_connections: writers * 2,
            seed: plan.seed.named("client").0,
            ..ClientOptions::default()
        };
        let client = Client::new(&cluster.url(), options)?;
        let control = Control::new(&cluster.url_of(Node::Emulator))?;
        Ok(Stage {
            servers: Servers::new(cluster, plan.workload.cluster.servers),
            indexes: Indexes::watch(control.clone()).await?,
            store: StoreFaults::calm(control, plan.workload.store).await?,
            handles: plan.tenants.iter().map(|tenant| client.tenant(&tenant.name)).collect(),
            client,
            run,
        })
    }
}
