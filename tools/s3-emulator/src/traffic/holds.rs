//! Stops chosen requests until a test lets them go.
//!
//! A release returns only when each request that it freed has taken effect, or has been caught by
//! another hold. So a test can assert on the outcome at once, without polling.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::api::{Hold, HoldId, Method, Stage};

const MAX_HOLDS: usize = 1_000;

#[derive(Debug, thiserror::Error)]
pub enum HoldError {
    #[error("no such hold is in place")]
    Unknown,
    #[error("at most {MAX_HOLDS} holds can be in place")]
    TooMany,
}

#[derive(Default)]
pub struct Holds(RwLock<Placed>);

#[derive(Default)]
struct Placed {
    holds: BTreeMap<HoldId, Arc<Gate>>,
    next_id: u64,
}

struct Gate {
    hold: Hold,
    caught: watch::Sender<usize>,
    released: CancellationToken,
    unfinished: TaskTracker,
}

/// Keeps the release of a hold from returning. Dropped once the request has taken effect.
pub type Released = TaskTrackerToken;

impl Holds {
    pub fn place(&self, hold: Hold) -> Result<HoldId, HoldError> {
        let mut placed = self.0.write();
        if placed.holds.len() >= MAX_HOLDS {
            return Err(HoldError::TooMany);
        }
        let id = HoldId(placed.next_id);
        placed.next_id += 1;
        let (released, unfinished) = Default::default();
        let gate = Gate { hold, caught: watch::Sender::new(0), released, unfinished };
        placed.holds.insert(id, Arc::new(gate));
        Ok(id)
    }

    /// Waits until the hold has caught `at_least` requests, and says how many it has.
    pub async fn wait_until_held(&self, id: HoldId, at_least: usize) -> Result<usize, HoldError> {
        let caught = self.0.read().holds.get(&id).map(|gate| gate.caught.subscribe());
        let mut caught = caught.ok_or(HoldError::Unknown)?;
        let count = caught.wait_for(|count| *count >= at_least).await;
        count.map(|count| *count).map_err(|_| HoldError::Unknown)
    }

    /// Removes the hold, and says how many requests it had.
    pub async fn release(&self, id: HoldId) -> Result<usize, HoldError> {
        let gate = self.0.write().holds.remove(&id).ok_or(HoldError::Unknown)?;
        gate.released.cancel();
        gate.unfinished.close();
        gate.unfinished.wait().await;
        Ok(*gate.caught.borrow())
    }

    /// Removes every hold that names this client.
    pub async fn release_all_for(&self, access_key: &str) {
        let find = || {
            let placed = self.0.read();
            let names_it = |gate: &Gate| gate.hold.access_key.as_deref() == Some(access_key);
            placed.holds.iter().find(|(_, gate)| names_it(gate)).map(|(&id, _)| id)
        };
        while let Some(id) = find() {
            _ = self.release(id).await;
        }
    }

    /// Waits until no hold wants this request.
    pub async fn pass(
        &self,
        stage: Stage,
        access_key: &str,
        method: Method,
        keys: &[String],
    ) -> Option<Released> {
        let wants = |hold: &Hold| {
            hold.stage == stage
                && hold.access_key.as_ref().is_none_or(|wanted| wanted == access_key)
                && hold.method.is_none_or(|wanted| wanted == method)
                && keys.iter().any(|key| is_under(key, &hold.key_prefix))
        };
        let mut last = None;
        while let Some((gate, token)) = self.catch(wants) {
            last = Some(token);
            gate.released.cancelled().await;
        }
        last
    }

    fn catch(&self, wants: impl Fn(&Hold) -> bool) -> Option<(Arc<Gate>, Released)> {
        let placed = self.0.read();
        let gate = placed.holds.values().filter(|gate| wants(&gate.hold)).find(|gate| {
            gate.caught.send_if_modified(|count| {
                let has_room = gate.hold.limit.is_none_or(|limit| *count < limit);
                *count += usize::from(has_room);
                has_room
            })
        })?;
        Some((gate.clone(), gate.unfinished.token()))
    }
}

/// See [`Hold::key_prefix`].
fn is_under(key: &str, prefix: &str) -> bool {
    let is_folder = prefix.is_empty() || prefix.ends_with('/');
    key.strip_prefix(prefix).is_some_and(|rest| !(is_folder && rest.starts_with('.')))
}
