//! Has a run copy each object once, although the copies of many branches may need it at the same time.

use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The objects that a run is storing or has stored. Each goes by a hash of its key and its contents.
#[derive(Default)]
pub(super) struct SingleFlight {
    state: Mutex<State>,
    landed: Notify,
}

#[derive(Default)]
struct State {
    in_flight: HashSet<u64>,
    stored: HashSet<u64>,
}

/// Lets the next caller try, also if this one has failed or is cancelled.
struct Flight<'a>(&'a SingleFlight, u64);

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        self.0.state.lock().in_flight.remove(&self.1);
        self.0.landed.notify_waiters();
    }
}

impl SingleFlight {
    /// Runs `store`, unless another caller has stored the object. It waits for one that is trying to.
    pub(super) async fn once<E>(
        &self,
        object: u64,
        store: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let _flight = loop {
            let landed = self.landed.notified();
            {
                let mut state = self.state.lock();
                if state.stored.contains(&object) {
                    return Ok(());
                }
                if state.in_flight.insert(object) {
                    break Flight(self, object);
                }
            }
            landed.await;
        };
        store.await?;
        self.state.lock().stored.insert(object);
        Ok(())
    }
}
