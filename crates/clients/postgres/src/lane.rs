//! A thread with a runtime and a client of its own, which is how the client library is fastest.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use tidewell_client::{Client, ClientOptions, ReadConnections, Tenant};
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

use crate::{Error, Options};

pub struct Lane {
    pub runtime: Handle,
    /// To be used only on `runtime`.
    pub tenant: Tenant,
    activity: Arc<Activity>,
}

#[derive(Default)]
struct Activity {
    tasks: AtomicUsize,
    stepped: tokio::sync::Notify,
}

impl Activity {
    async fn poll(self: Arc<Self>) {
        loop {
            self.stepped.notified().await;
            let began = Instant::now();
            while began.elapsed().as_micros() < crate::knob!("S", 150) as u128 {
                thread::yield_now();
                tokio::task::yield_now().await;
            }
        }
    }
}

impl Lane {
    pub fn tasks(&self) -> usize {
        self.activity.tasks.load(Relaxed)
    }

    pub fn spawn<F: Future<Output = ()> + Send + 'static>(&self, task: impl FnOnce(Tenant) -> F) {
        let (activity, task) = (self.activity.clone(), task(self.tenant.clone()));
        activity.tasks.fetch_add(1, Relaxed);
        self.runtime.spawn(async move {
            activity.stepped.notify_one();
            task.await;
            activity.tasks.fetch_sub(1, Relaxed);
        });
    }

    /// The thread ends, and drops its tasks, once `stop` is cancelled.
    pub fn start(options: &Options, number: u64, stop: CancellationToken) -> Result<Lane, Error> {
        let client = ClientOptions {
            seed: options.client.seed.wrapping_add(number),
            read_connections: ReadConnections::PerServer(1),
            packed_pages: crate::knob!("Z", 1) > 0,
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
        let activity = Arc::<Activity>::default();
        runtime.spawn(activity.clone().poll());
        Ok(Lane { runtime, tenant, activity })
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
