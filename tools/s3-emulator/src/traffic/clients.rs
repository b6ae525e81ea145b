//! What the emulator keeps for each access key id: faults, link, request budget and counters.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::pace::Link;
use crate::api::{Counters, Method};
use crate::faults::{Fate, Faults, Mishap};

const MAX_CLIENTS: usize = 10_000;

#[derive(Debug, thiserror::Error)]
#[error("the emulator tells at most {MAX_CLIENTS} access key ids apart")]
pub struct TooManyClients;

pub struct Clients {
    seed: u64,
    common_faults: RwLock<Faults>,
    by_access_key: RwLock<BTreeMap<String, Arc<Client>>>,
}

pub struct Client {
    pub access_key: String,
    /// While set, these replace the common faults.
    pub own_faults: Mutex<Option<Faults>>,
    pub counters: Mutex<Counters>,
    pub upstream: Link,
    pub downstream: Link,
    /// Each client has its own, so that one's draws do not depend on another's timing.
    rng: Mutex<Rng>,
    budget: Mutex<RequestBudget>,
}

impl Clients {
    pub fn new(seed: u64, faults: Faults) -> Self {
        Self { seed, common_faults: RwLock::new(faults), by_access_key: RwLock::default() }
    }

    pub fn get(&self, access_key: &str) -> Result<Arc<Client>, TooManyClients> {
        if let Some(client) = self.by_access_key.read().get(access_key) {
            return Ok(client.clone());
        }
        let mut clients = self.by_access_key.write();
        if clients.len() >= MAX_CLIENTS {
            return Err(TooManyClients);
        }
        let new = || Arc::new(Client::new(access_key, self.seed));
        Ok(clients.entry(access_key.to_owned()).or_insert_with(new).clone())
    }

    pub fn common_faults(&self) -> Faults {
        *self.common_faults.read()
    }

    pub fn set_common_faults(&self, faults: Faults) {
        *self.common_faults.write() = faults;
    }

    pub fn faults_for(&self, client: &Client) -> Faults {
        client.own_faults.lock().unwrap_or_else(|| self.common_faults())
    }

    pub fn counters(&self) -> BTreeMap<String, Counters> {
        let clients = self.by_access_key.read();
        clients.iter().map(|(key, client)| (key.clone(), *client.counters.lock())).collect()
    }
}

impl Client {
    fn new(access_key: &str, seed: u64) -> Self {
        Self {
            access_key: access_key.to_owned(),
            own_faults: Mutex::default(),
            counters: Mutex::default(),
            upstream: Link::default(),
            downstream: Link::default(),
            rng: Mutex::new(Rng::with_seed(xxh3_64_with_seed(access_key.as_bytes(), seed))),
            budget: Mutex::new(RequestBudget { spent: 0.0, as_of: Instant::now() }),
        }
    }

    /// Counts an attempt and decides its fate.
    pub fn attempt(&self, method: Method, faults: &Faults) -> Fate {
        let mut counters = self.counters.lock();
        let (counter, is_write) = match method {
            Method::Get | Method::Head => (&mut counters.gets, false),
            Method::List => (&mut counters.lists, false),
            Method::Put | Method::Part => (&mut counters.puts, true),
            Method::Delete => (&mut counters.deletes, true),
        };
        *counter += 1;
        drop(counters);
        let mut fate = faults.draw(is_write, &mut self.rng.lock());
        if faults.max_rps > 0.0 && !faults.down && !self.budget.lock().spend(faults.max_rps) {
            fate.mishap = Some(Mishap::Throttled);
        }
        fate
    }
}

/// A leaky bucket that holds one second's requests.
struct RequestBudget {
    spent: f64,
    as_of: Instant,
}

impl RequestBudget {
    fn spend(&mut self, max_rps: f64) -> bool {
        let (now, capacity) = (Instant::now(), max_rps.max(1.0));
        let leaked = (now - self.as_of).as_secs_f64() * max_rps;
        self.spent = (self.spent.min(capacity) - leaked).max(0.0);
        self.as_of = now;
        let allowed = self.spent + 1.0 <= capacity;
        if allowed {
            self.spent += 1.0;
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_excess_over_the_request_limit_fails() {
        let faults = Faults { max_rps: 100.0, ..Faults::default() };
        for (gap_ms, expected) in [(10, 10_000..=10_000), (1, 1_090..=1_100)] {
            let client = Client::new("server-0", 1);
            let mut passed = 0;
            for _ in 0..10_000 {
                passed += u32::from(client.attempt(Method::Get, &faults).mishap.is_none());
                tokio::time::advance(Duration::from_millis(gap_ms)).await;
            }
            assert!(expected.contains(&passed), "{passed} passed");
        }
    }

    #[test]
    fn a_seed_replays_a_clients_fates() {
        let faults = Faults { get_error: 0.5, ..Faults::default() };
        let fates = |access_key, seed| {
            let client = Client::new(access_key, seed);
            Vec::from_iter((0..50).map(|_| client.attempt(Method::Get, &faults).mishap))
        };
        assert_eq!(fates("server-0", 1), fates("server-0", 1));
        assert_ne!(fates("server-0", 1), fates("server-0", 2));
        assert_ne!(fates("server-0", 1), fates("server-1", 1));
    }
}
