//! Merges concurrent requests for one thing into one task, which belongs to none of them.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::error::Error;

type Landing<V> = Shared<oneshot::Receiver<Result<V, Error>>>;

pub struct SingleFlight<K, V>(Arc<Mutex<HashMap<K, Landing<V>>>>);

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
        let landing = (self.0.lock().entry(key.clone()))
            .or_insert_with(|| {
                let (sender, receiver) = oneshot::channel();
                starting = Some(sender);
                receiver.shared()
            })
            .clone();
        if let Some(sender) = starting {
            let (flights, work) = (self.0.clone(), work());
            runtime.spawn(async move {
                let result = work.await;
                flights.lock().remove(&key);
                let _ = sender.send(result);
            });
        }
        landing.await.unwrap_or_else(|_| Err(Error::interrupted()))
    }
}
