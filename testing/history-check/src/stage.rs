//! What the clients and the faults of one run share: the cluster's address, its tenants, the record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use tidewell_client::Client;
use tidewell_emulator::Control;
use tidewell_types::ServerId;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::door::Door;
use crate::judge::Verdict;
use crate::record::Record;
use crate::subject::Subject;

/// How long anything may take once nothing stands in its way. Only a hang takes this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

pub(crate) struct Stage {
    pub door: Door,
    pub servers: Vec<ServerId>,
    /// The bucket, unless the cluster is someone else's.
    pub store: Option<Control>,
    /// The tenant that plays each part, unless the part is between two.
    pub living: Mutex<BTreeMap<usize, Arc<Subject>>>,
    /// What deleted tenants' events showed. The events themselves are gone.
    pub verdict: Mutex<Verdict>,
    /// Cancelled when the faults have ended, and the clients are to finish.
    pub calm: CancellationToken,
    /// Cancelled when a process cannot be started again, after which all else would only time out.
    pub abandoned: CancellationToken,
    /// All but the tenants' events.
    pub record: Mutex<Record>,
    pub start: Instant,
}

impl Stage {
    pub fn new(door: Door, servers: Vec<ServerId>, store: Option<Control>) -> Arc<Stage> {
        let (living, verdict, calm, abandoned, record) = Default::default();
        let start = Instant::now();
        Arc::new(Stage { door, servers, store, living, verdict, calm, abandoned, record, start })
    }

    /// A client that shares no routes and no generations with any other.
    pub fn client(&self, seed: u64, deadline: Duration) -> Client {
        self.door.client(seed).expect("the URL has worked before").with_deadline(deadline)
    }

    pub fn subjects(&self) -> Vec<Arc<Subject>> {
        self.living.lock().values().cloned().collect()
    }

    pub fn any_server(&self, rng: &mut Rng) -> ServerId {
        self.servers[rng.usize(..self.servers.len())]
    }

    /// Another server than this one, if there is another.
    pub fn server_but(&self, not: ServerId, rng: &mut Rng) -> ServerId {
        let others: Vec<_> = self.servers.iter().copied().filter(|it| *it != not).collect();
        rng.choice(others).unwrap_or(not)
    }

    pub fn injected(&self, what: impl Into<String>, into: impl ToString) {
        self.record.lock().injected.push((self.start.elapsed(), what.into(), into.to_string()));
    }

    /// Notes that the controllers' records are not to be relied on, until the guard is dropped.
    pub fn amnesia(&self) -> Amnesia<'_> {
        self.record.lock().setting.amnesia.push(self.start.elapsed()..Duration::MAX);
        Amnesia(self)
    }

    pub fn broke(&self, how: String) {
        self.record.lock().breakdowns.push(format!("at {:.3?}, {how}", self.start.elapsed()));
    }
}

pub(crate) struct Amnesia<'a>(&'a Stage);

impl Drop for Amnesia<'_> {
    fn drop(&mut self) {
        if let Some(last) = self.0.record.lock().setting.amnesia.last_mut() {
            last.end = self.0.start.elapsed();
        }
    }
}

/// Sleeps for a random time of up to `most_ms`.
pub(crate) async fn dawdle(rng: &mut Rng, most_ms: u64) {
    sleep(Duration::from_millis(rng.u64(..=most_ms))).await;
}
