//! Merges concurrent requests for one thing into one task, which belongs to none of them.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::error::Error;

type Landing<V> = Shared<oneshot::Receiver<Result<V, Error>>>;

/// Each of a flight's waiters has a receiver of this.
type Waiters = watch::Sender<()>;
type Flights<K, V> = HashMap<K, (Landing<V>, Waiters)>;

pub struct SingleFlight<K, V>(Arc<Mutex<Flights<K, V>>>);

impl<K, V> Default for SingleFlight<K, V> {
    fn default() -> Self {
        SingleFlight(Arc::default())
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, V: Clone + Send + Sync + 'static> SingleFlight<K, V> {
    /// Whether `key` is in flight.
    pub fn has(&self, key: &K) -> bool {
        self.0.lock().contains_key(key)
    }

    /// How many flights there are.
    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    /// For the work of that flight: resolves once nobody waits for it. Later callers then start another.
    pub async fn abandoned(&self, key: &K) {
        let Some(waiters) = self.0.lock().get(key).map(|(_, waiters)| waiters.clone()) else {
            return;
        };
        loop {
            waiters.closed().await;
            let mut flights = self.0.lock();
            if waiters.is_closed() {
                flights.remove(key);
                return;
            }
        }
    }

    /// Waits for the flight of `key`, first starting `work` on `runtime` if there is none.
    pub async fn join<Work>(
        &self,
        key: K,
        runtime: &Handle,
        work: impl FnOnce() -> Work,
    ) -> Result<V, Error>
    where
        Work: Future<Output = Result<V, Error>> + Send + 'static,
    {
        let mut starting = None;
        let (landing, _waiting) = {
            let mut flights = self.0.lock();
            let (landing, waiters) = flights.entry(key.clone()).or_insert_with(|| {
                let ((sender, receiver), waiters) = (oneshot::channel(), Waiters::new(()));
                starting = Some((sender, waiters.clone()));
                (receiver.shared(), waiters)
            });
            (landing.clone(), waiters.subscribe())
        };
        if let Some((sender, waiters)) = starting {
            let (flights, work) = (self.0.clone(), work());
            runtime.spawn(async move {
                let result = work.await;
                if let Entry::Occupied(flight) = flights.lock().entry(key)
                    && flight.get().1.same_channel(&waiters)
                {
                    drop(flight.remove());
                }
                let _ = sender.send(result);
            });
        }
        landing.await.unwrap_or_else(|_| Err(Error::interrupted()))
    }
}
