//! Deletes what commits have dropped, once the last local reader has let go of it.
//!
//! A reader pins a layer by holding its `Arc`, and letting go does nothing but lower a count. So
//! the deleter looks again from time to time, but only while something is waiting. It remembers
//! nothing across a restart: what it did not get to is an orphan, and the sweep's to find.
//!
//! A deletion that has waited is sent only if its commit still holds, since a restore may have put the
//! objects back. Otherwise they are left to the sweep of whoever owns the tenant now.
//! A tenant whose review takes long has its keys set aside in a second queue, to hold up no other tenant.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures::StreamExt;
use parking_lot::Mutex;
use tidewell_layer::Layer;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::commit::Dropped;
use crate::grounds::Grounds;
use crate::store::{DELETE_BATCH_KEYS, Store};

/// How long dropped layers are gathered before they are looked at, which makes batches.
const FIRST_LOOK: Duration = Duration::from_millis(20);
/// The longest time between two looks at a layer that stays pinned.
const SLOWEST_LOOK: Duration = Duration::from_secs(1);
/// Keys beyond this many, which only a store that refuses deletions can cause, go to the sweep.
const MOST_QUEUED_KEYS: usize = 1_000_000;
/// One commit can drop tens of thousands of layers, and releasing each starts the removal of its files.
const LAYERS_PER_TURN: usize = 64;
/// One batch may have the keys of hundreds of tenants, and a review of each takes two small reads.
const REVIEWS_IN_FLIGHT: usize = 16;
/// How long a batch waits for one tenant's review before it goes on without that tenant's keys.
const REVIEW_PATIENCE: Duration = Duration::from_secs(5);

/// One for a whole server. Clones share the queue.
#[derive(Clone)]
pub struct Deleter(Arc<Shared>);

struct Shared {
    store: Store,
    /// Bounded by the layers that the tenants had in memory anyway.
    arrived: Mutex<Vec<Pinned>>,
    has_arrived: Notify,
    released: KeyQueue,
    /// The released keys whose review took too long. Here it may take any time, so they outlast an outage.
    set_aside: KeyQueue,
    unfinished: Mutex<VecDeque<Deletion>>,
}

/// Keys that nobody holds any more.
#[derive(Default)]
struct KeyQueue {
    keys: Mutex<VecDeque<(String, Arc<Order>)>>,
    has_keys: Notify,
}

impl KeyQueue {
    fn push(&self, key: String, order: &Arc<Order>) {
        let mut keys = self.keys.lock();
        if keys.len() < MOST_QUEUED_KEYS {
            keys.push_back((key, order.clone()));
        }
    }
}

/// The layers of one [`Dropped`] that somebody may still hold.
struct Pinned {
    layers: Vec<Arc<Layer>>,
    on_released: Box<dyn Fn(&Layer) + Send>,
    order: Arc<Order>,
}

/// What the objects of one [`Dropped`] have in common. Its last clone goes when the last of them has.
struct Order {
    grounds: Grounds,
    /// See [`Dropped::judged`].
    judged: Instant,
    _done: DropGuard,
}

/// Follows the deletion of one [`Dropped`]. Ignoring it changes nothing.
#[derive(Clone, Debug)]
pub struct Deletion(CancellationToken);

impl Deletion {
    /// Returns once the objects are gone, or the deleter has left them to the sweep.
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
            released: KeyQueue::default(),
            set_aside: KeyQueue::default(),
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
        let _done = deletion.0.clone().drop_guard();
        let verdict = dropped.grounds.clone().zip(dropped.judged);
        let Some((grounds, judged)) = verdict.filter(|_| !dropped.is_empty()) else {
            return deletion;
        };
        let order = Arc::new(Order { grounds, judged, _done });
        {
            let mut unfinished = self.0.unfinished.lock();
            if unfinished.len() == unfinished.capacity() {
                unfinished.retain(|deletion| !deletion.0.is_cancelled());
            }
            unfinished.push_back(deletion.clone());
        }
        dropped.unpinned.into_iter().for_each(|key| self.0.released.push(key, &order));
        self.0.released.has_keys.notify_one();
        let on_released = Box::new(on_released);
        self.0.arrived.lock().push(Pinned { layers: dropped.layers, on_released, order });
        self.0.has_arrived.notify_one();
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
            self.delete_queued(&self.0.released, Some(REVIEW_PATIENCE)),
            self.delete_queued(&self.0.set_aside, None),
        );
        stop.run_until_cancelled(work).await;
        self.0.arrived.lock().clear();
        self.0.released.keys.lock().clear();
        self.0.set_aside.keys.lock().clear();
    }

    async fn watch_pins(&self) {
        let (mut pinned, mut wait) = (Vec::<Pinned>::new(), FIRST_LOOK);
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

    async fn release_unpinned(&self, Pinned { layers, on_released, order }: &mut Pinned) {
        for (count, layer) in (1usize..).zip(std::mem::take(layers)) {
            // Unwrapping, unlike counting, cannot race with the upgrade of a weak reference.
            match Arc::try_unwrap(layer) {
                Ok(layer) => {
                    on_released(&layer);
                    self.0.released.push(layer.object.to_string(), order);
                }
                Err(layer) => layers.push(layer),
            }
            if count.is_multiple_of(LAYERS_PER_TURN) {
                tokio::task::yield_now().await;
            }
        }
    }

    async fn delete_queued(&self, queue: &KeyQueue, patience: Option<Duration>) {
        loop {
            let (keys, orders): (Vec<_>, Vec<_>) = {
                let mut queued = queue.keys.lock();
                let batch = queued.len().min(DELETE_BATCH_KEYS);
                queued.drain(..batch).unzip()
            };
            if let Some(oldest) = orders.iter().map(|order| order.judged).min() {
                let review = |left| self.still_garbage(left, &keys, &orders, patience);
                // What is spared, and what the store refuses to delete, is left to the sweep.
                self.0.store.delete_garbage(None, &keys, oldest, review).await;
            } else {
                queue.has_keys.notified().await;
            }
        }
    }

    /// Those of `left` whose commits still hold. `orders` has one entry for each of `keys`.
    /// Keys whose review outlasts `patience` are not among them, and are set aside for another.
    async fn still_garbage(
        &self,
        left: Vec<String>,
        keys: &[String],
        orders: &[Arc<Order>],
        patience: Option<Duration>,
    ) -> Vec<String> {
        let left: HashSet<String> = left.into_iter().collect();
        // An attachment's latest commit holds only if its earlier ones do, so one review does for all.
        let mut groups = Vec::<(Grounds, Vec<usize>)>::new();
        for (at, order) in orders.iter().enumerate().filter(|&(at, _)| left.contains(&keys[at])) {
            match groups.iter_mut().rfind(|(grounds, _)| grounds.same_owner(&order.grounds)) {
                Some((grounds, members)) => {
                    grounds.raise_to(&order.grounds);
                    members.push(at);
                }
                None => groups.push((order.grounds.clone(), vec![at])),
            }
        }
        let review = |(grounds, members): (Grounds, Vec<usize>)| async move {
            let review = grounds.still_hold(&self.0.store);
            let holds = match patience {
                Some(patience) => timeout(patience, review).await.ok(),
                None => Some(review.await),
            };
            match holds {
                Some(true) => return members.iter().map(|&at| keys[at].clone()).collect(),
                Some(false) => {}
                None => {
                    members
                        .iter()
                        .for_each(|&at| self.0.set_aside.push(keys[at].clone(), &orders[at]));
                    self.0.set_aside.has_keys.notify_one();
                }
            }
            Vec::new()
        };
        futures::stream::iter(groups).map(review).buffered(REVIEWS_IN_FLIGHT).concat().await
    }
}
