//! Keeps the cluster's own HTTP connections on other threads than those of clients.
//!
//! After a crash, thousands of clients shake hands with the leader at once. A heartbeat that queued
//! behind them would have a sound server failed over. Both come to one port, so a connection is
//! placed by its latest request, and moves when that changes. Its socket stays with the reactor that
//! accepted it, which only wakes the task.
//!
//! A new connection has made no request. If administration has called from its address, it is *on
//! trial* among the cluster's own. Clients may share that address, so only a few are at a time.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio_util::task::AbortOnDropHandle;

/// A heartbeat waits for at most this many handshakes, which take about 5 ms together.
const MOST_TRIALS: usize = 16;

/// Where a connection belongs.
pub(super) enum Lane {
    Cluster,
    Trial { _place: OwnedSemaphorePermit },
    Clients,
}

impl Lane {
    /// Of a request that has been admitted. These paths take administration's token.
    pub(super) fn of_path(path: &str) -> Lane {
        if path.starts_with("/v1/internal/") { Lane::Cluster } else { Lane::Clients }
    }

    fn is_for_clients(&self) -> bool {
        matches!(self, Lane::Clients)
    }
}

/// The runtime for clients. The cluster's own connections stay on the one that accepts them.
#[derive(Clone)]
pub(super) struct Lanes {
    clients: Handle,
    trials: Arc<Semaphore>,
}

impl Lanes {
    pub(super) fn new(clients: Handle) -> Lanes {
        Lanes { clients, trials: Arc::new(Semaphore::new(MOST_TRIALS)) }
    }

    pub(super) fn first_lane(&self, is_from_known_source: bool) -> Lane {
        let trial = is_from_known_source.then(|| self.trials.clone().try_acquire_owned().ok());
        trial.flatten().map_or(Lane::Clients, |place| Lane::Trial { _place: place })
    }

    /// Runs a connection to its end, always on the runtime that `lane` names.
    pub(super) async fn drive(
        self,
        connection: impl Future + Send + 'static,
        mut lane: watch::Receiver<Lane>,
    ) {
        let mut connection = Box::pin(connection);
        loop {
            tokio::select! {
                biased;
                true = enters(&mut lane, true) => {}
                _ = &mut connection => return,
            }
            let among_clients = self.clients.spawn(async move {
                tokio::select! {
                    biased;
                    true = enters(&mut lane, false) => Some((connection, lane)),
                    _ = &mut connection => None,
                }
            });
            let Ok(Some(returned)) = AbortOnDropHandle::new(among_clients).await else { return };
            (connection, lane) = returned;
        }
    }
}

async fn enters(lane: &mut watch::Receiver<Lane>, is_for_clients: bool) -> bool {
    lane.wait_for(|lane| lane.is_for_clients() == is_for_clients).await.is_ok()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::runtime::Builder;
    use tokio::sync::oneshot;
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn a_servers_connection_goes_on_while_the_threads_for_clients_are_stuck() {
        let clients = Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let lanes = Lanes::new(clients.handle().clone());
        let (lane, placed) = watch::channel(lanes.first_lane(false));
        let (unstick, stuck) = mpsc::channel::<()>();
        let (own_thread, pool) = (std::thread::current().id(), clients.handle().clone());
        let (has_stuck, is_stuck) = oneshot::channel();
        let connection = async move {
            assert_ne!(std::thread::current().id(), own_thread);
            lane.send_replace(Lane::of_path("/v1/internal/heartbeat"));
            yield_now().await;
            assert_eq!(std::thread::current().id(), own_thread);
            pool.spawn(async move { (has_stuck.send(()), stuck.recv()) });
            is_stuck.await.unwrap();
            unstick.send(()).unwrap();
        };
        let (finished, has_finished) = oneshot::channel();
        lanes.drive(async move { (connection.await, finished.send(())) }, placed).await;
        has_finished.await.unwrap();
        clients.shutdown_background();
    }

    #[tokio::test]
    async fn only_a_few_newcomers_are_on_trial_and_only_from_known_sources() {
        let lanes = Lanes::new(Handle::current());
        assert!(lanes.first_lane(false).is_for_clients());
        let mut trials = Vec::from_iter((0..MOST_TRIALS).map(|_| lanes.first_lane(true)));
        assert!(!trials.iter().any(Lane::is_for_clients));
        assert!(lanes.first_lane(true).is_for_clients());
        trials.pop();
        assert!(!lanes.first_lane(true).is_for_clients());
    }
}
