//! The threads that send the log. Each has a runtime, a client and some of the tenants to itself.
//!
//! Thousands of small tenants make over 100,000 appends a second. On a runtime that moves tasks
//! between threads, most of an append's cost was fetching its state from another core's cache.

use std::cmp::Reverse;
use std::thread;

use tidewell_client::Client;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::plan::Plan;

/// One such thread. Dropping this ends the thread, and with it every task that it runs.
pub(super) struct Shard {
    /// All calls about the shard's tenants use it, so that their writers hear of a move at once.
    pub client: Client,
    runtime: Handle,
    _stop: oneshot::Sender<()>,
}

impl Shard {
    /// Starts a thread that may use the same cores as the caller.
    pub fn start(client: Client) -> Result<Shard, Error> {
        let runtime = Builder::new_current_thread().enable_all().build().map_err(Error::System)?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let work = move || drop(runtime.block_on(stopped));
        thread::Builder::new().name("writer".into()).spawn(work).map_err(Error::System)?;
        Ok(Shard { client, runtime: handle, _stop: stop })
    }

    /// Runs `work` on the shard's thread, as do the tasks that `work` spawns.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Error> {
        let task = AbortOnDropHandle::new(self.runtime.spawn(work));
        task.await.map_err(|why| Error::System(why.into()))
    }
}

/// The shard of each tenant, such that the shards have about as much log each.
pub(super) fn assign(plan: &Plan, shards: usize) -> Vec<usize> {
    // A tenant that has no log counts as one byte, so that such tenants are spread too.
    let log_bytes = |tenant| 1 + plan.tip(tenant, plan.end_s()).0 - plan.tip(tenant, 0.0).0;
    spread(&Vec::from_iter((0..plan.tenants.len()).map(log_bytes)), shards)
}

/// A thread for each tenant. The heaviest tenants go first, each to the thread with the least load.
pub(super) fn spread(weights: &[u64], threads: usize) -> Vec<usize> {
    let mut tenants: Vec<usize> = (0..weights.len()).collect();
    tenants.sort_by_key(|&tenant| Reverse(weights[tenant]));
    let (mut loads, mut assigned) = (vec![0; threads], vec![0; tenants.len()]);
    for tenant in tenants {
        let emptiest = (0..threads).min_by_key(|&thread| loads[thread]).expect("there is a thread");
        loads[emptiest] += weights[tenant];
        assigned[tenant] = emptiest;
    }
    assigned
}
