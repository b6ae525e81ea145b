//! Deletes what commits have dropped, once the last local reader has let go of it.
//!
//! A reader pins a layer by holding its `Arc`, and letting go does nothing but lower a count. So
//! the deleter looks again from time to time, but only while something is waiting. It remembers
//! nothing across a restart: what it did not get to is an orphan, and the sweep's to find.
//!
//! An index object waits for another two minutes, by rule 9. The old indexes of all tenants are then
//! deleted together, a thousand to a request. Those of an attachment that has ended meanwhile are left
//! to its successor's sweep: if a rollback ended it, a forced restore may need them.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::Mutex;
use tidewell_layer::{Layer, ObjectName};
use tidewell_store::{DELETE_BATCH_KEYS, Store};
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::dropped::Dropped;
use crate::keys;

/// How long dropped layers are gathered before they are looked at, which makes batches.
const FIRST_LOOK: Duration = Duration::from_millis(20);
/// The longest time between two looks at a layer that stays pinned.
const SLOWEST_LOOK: Duration = Duration::from_secs(1);
/// Keys beyond this many, which only a store that refuses deletions can cause, go to the sweep.
const MOST_QUEUED_KEYS: usize = 1_000_000;
/// One commit can drop tens of thousands of layers, and releasing each starts the removal of its files.
const LAYERS_PER_TURN: usize = 64;

/// One for a whole server. Clones share the queue.
#[derive(Clone)]
pub struct Deleter(Arc<Shared>);

struct Shared {
    store: Store,
    /// Bounded by the layers that the tenants had in memory anyway.
    arrived: Mutex<Vec<Pinned>>,
    has_arrived: Notify,
    /// Objects that nobody holds any more.
    released: KeyQueue<Arc<DropGuard>>,
    /// Index objects that nobody holds any more, each with the time from which it may be deleted
    /// and with [`Dropped::committer`].
    old_indexes: KeyQueue<(Instant, Weak<()>)>,
    unfinished: Mutex<VecDeque<Deletion>>,
}

struct KeyQueue<T> {
    keys: Mutex<VecDeque<(String, T)>>,
    has_keys: Notify,
}

impl<T> KeyQueue<T> {
    fn new() -> Self {
        KeyQueue { keys: Mutex::default(), has_keys: Notify::new() }
    }

    fn push(&self, key: String, value: T) {
        let mut keys = self.keys.lock();
        if keys.len() < MOST_QUEUED_KEYS {
            keys.push_back((key, value));
        }
    }

    /// Takes as many keys from the front as are ready, and as one request can delete.
    fn take_batch(&self, is_ready: impl Fn(&T) -> bool) -> (Vec<String>, Vec<T>) {
        let mut keys = self.keys.lock();
        let ready = keys.iter().take(DELETE_BATCH_KEYS).take_while(|(_, it)| is_ready(it)).count();
        keys.drain(..ready).unzip()
    }
}

/// The layers of one [`Dropped`] that somebody may still hold.
struct Pinned {
    layers: Vec<Arc<Layer>>,
    spared: HashSet<ObjectName>,
    committer: Weak<()>,
    on_released: Box<dyn Fn(&Layer) + Send>,
    /// Its last clone goes when the last of the objects has, and that ends the [`Deletion`].
    done: Arc<DropGuard>,
}

/// Follows the deletion of one [`Dropped`]. Ignoring it changes nothing.
#[derive(Clone, Debug)]
pub struct Deletion(CancellationToken);

impl Deletion {
    /// Returns once the objects are gone, or the deleter has left them to the sweep. It does not wait
    /// for index objects, and so not for the inline layers in them.
    ///
    /// The caller must not itself hold any of the layers, or an index that names them.
    pub async fn done(&self) {
        self.0.cancelled().await;
    }
}

impl Deleter {
    /// Nothing is deleted until [`Deleter::run`] is polled.
    pub fn new(store: Store) -> Deleter {
        Deleter(Arc::new(Shared {
            store,
            arrived: Mutex::default(),
            has_arrived: Notify::new(),
            released: KeyQueue::new(),
            old_indexes: KeyQueue::new(),
            unfinished: Mutex::default(),
        }))
    }

    /// Queues objects for deletion. `on_released` is called for each layer when nobody holds it any
    /// more, before it is deleted and whether or not the store is up. It should not block.
    pub fn enqueue(
        &self,
        dropped: Dropped,
        on_released: impl Fn(&Layer) + Send + 'static,
    ) -> Deletion {
        let deletion = Deletion(CancellationToken::new());
        let done = Arc::new(deletion.0.clone().drop_guard());
        if dropped.is_empty() {
            return deletion;
        }
        {
            let mut unfinished = self.0.unfinished.lock();
            if unfinished.len() == unfinished.capacity() {
                unfinished.retain(|deletion| !deletion.0.is_cancelled());
            }
            unfinished.push_back(deletion.clone());
        }
        let Dropped { layers, spared, unpinned, committer } = dropped;
        unpinned.into_iter().for_each(|key| self.release(key, &committer, &done));
        self.0.released.has_keys.notify_one();
        if !layers.is_empty() {
            let on_released = Box::new(on_released);
            self.0.arrived.lock().push(Pinned { layers, spared, committer, on_released, done });
            self.0.has_arrived.notify_one();
        }
        deletion
    }

    /// As [`Deletion::done`], for everything that has been queued so far.
    pub async fn drained(&self) {
        let unfinished = self.0.unfinished.lock().clone();
        for deletion in unfinished {
            deletion.done().await;
        }
    }

    /// Does the work until `stop` is cancelled, which also ends any request in flight.
    pub async fn run(&self, stop: CancellationToken) {
        let work = futures::future::join3(
            self.watch_pins(),
            self.delete_released(),
            self.delete_old_indexes(),
        );
        stop.run_until_cancelled(work).await;
        self.0.arrived.lock().clear();
        self.0.released.keys.lock().clear();
        self.0.old_indexes.keys.lock().clear();
    }

    async fn watch_pins(&self) {
        let mut pinned = Vec::<Pinned>::new();
        let mut wait = FIRST_LOOK;
        loop {
            wait = tokio::select! {
                biased;
                () = self.0.has_arrived.notified() => FIRST_LOOK,
                () = tokio::time::sleep(wait), if !pinned.is_empty() => SLOWEST_LOOK.min(2 * wait),
            };
            tokio::time::sleep(FIRST_LOOK).await;
            pinned.append(&mut self.0.arrived.lock());
            for dropped in &mut pinned {
                self.release_unpinned(dropped).await;
            }
            // Telling of each layer by itself would make small batches.
            self.0.released.has_keys.notify_one();
            pinned.retain(|dropped| !dropped.layers.is_empty());
        }
    }

    async fn release_unpinned(
        &self,
        Pinned { layers, spared, committer, on_released, done }: &mut Pinned,
    ) {
        for (count, layer) in (1usize..).zip(std::mem::take(layers)) {
            // Unwrapping, unlike counting, cannot race with the upgrade of a weak reference.
            match Arc::try_unwrap(layer) {
                Ok(layer) => {
                    on_released(&layer);
                    if !spared.contains(&layer.object) {
                        self.release(layer.key(), committer, done);
                    }
                }
                Err(layer) => layers.push(layer),
            }
            if count.is_multiple_of(LAYERS_PER_TURN) {
                tokio::task::yield_now().await;
            }
        }
    }

    fn release(&self, key: String, committer: &Weak<()>, done: &Arc<DropGuard>) {
        if key.starts_with(keys::INDEXES) {
            let due = Instant::now() + self.0.store.options().index_deletion_delay;
            self.0.old_indexes.push(key, (due, committer.clone()));
            self.0.old_indexes.has_keys.notify_one();
        } else {
            self.0.released.push(key, done.clone());
        }
    }

    /// What the store refuses to delete is left to the sweep.
    async fn delete_released(&self) {
        loop {
            let (keys, _done) = self.0.released.take_batch(|_| true);
            if keys.is_empty() {
                self.0.released.has_keys.notified().await;
            } else {
                let objects = keys.iter().filter_map(|key| keys::parse_object(key));
                let mut tenants = Vec::from_iter(objects.map(|it| it.namespace.tenant.clone()));
                tenants.sort();
                tenants.dedup();
                self.0.store.delete_shared(&tenants, &keys).await;
            }
        }
    }

    async fn delete_old_indexes(&self) {
        let queue = &self.0.old_indexes;
        loop {
            let first_due = queue.keys.lock().front().map(|&(_, (due, _))| due);
            let Some(first_due) = first_due else {
                queue.has_keys.notified().await;
                continue;
            };
            // Waiting a little longer than needed gathers a batch.
            tokio::time::sleep_until(first_due + self.0.store.options().index_deletion_delay / 12)
                .await;
            let now = Instant::now();
            let (keys, entries) = queue.take_batch(|(due, _)| *due <= now);
            let batch = keys.into_iter().zip(entries).filter(|(_, (_, it))| it.strong_count() > 0);
            let keys = Vec::from_iter(batch.map(|(key, _)| key));
            self.0.store.delete(None, &keys).await;
        }
    }
}
