//! A thread with a runtime and a client of its own, which is how the client library is fastest.

use std::sync::Arc;
use std::thread;

use futures::FutureExt;
use tidewell_client::{Client, ClientOptions, ReadConnections, Tenant};
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

use crate::{Error, Options};

pub struct Lane {
    pub runtime: Handle,
    /// To be used only on `runtime`.
    pub tenant: Tenant,
    /// Each unfinished task has a clone.
    tasks: Arc<()>,
}

impl Lane {
    /// The thread ends, and drops its tasks, once `stop` is cancelled.
    pub fn start(options: &Options, number: u64, stop: CancellationToken) -> Result<Lane, Error> {
        let client = ClientOptions {
            deadline: options.patience,
            seed: options.client.seed.wrapping_add(number),
            read_connections: ReadConnections::PerServer(1),
            ..options.client.clone()
        };
        let tenant = Client::new(&options.url, client)?.tenant(&options.tenant);
        let start = || {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            let run = move || runtime.block_on(stop.cancelled());
            thread::Builder::new().name(format!("lane-{number}")).spawn(run).map(|_| handle)
        };
        let runtime =
            start().map_err(|why| Error::Local(format!("cannot start a thread: {why}")))?;
        Ok(Lane { runtime, tenant, tasks: Arc::default() })
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let counted = self.tasks.clone();
        self.runtime.spawn(task.map(|()| drop(counted)));
    }

    /// How many unfinished tasks it has beyond the four that it takes on without slowing down.
    pub fn backlog(&self) -> usize {
        (Arc::strong_count(&self.tasks) - 1).saturating_sub(4)
    }

    /// Runs some work with the lane's tenant, on the lane.
    pub async fn run<T, F>(&self, work: impl FnOnce(Tenant) -> F) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let outcome = self.runtime.spawn(work(self.tenant.clone())).await;
        outcome.map_err(|why| Error::Local(why.to_string()))?
    }
}
