//! What the clients and the faults of one run share: the cluster, its tenants and the record.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use tidewell_client::{Client, ClientOptions};
use tidewell_emulator::Control;
use tidewell_local::Cluster;
use tidewell_protocol::http::{CreateTenant, TenantState};
use tidewell_protocol::wire::Marks;
use tidewell_types::{Entry, Error, Mark, Retention, TenantName, TenantSettings};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::author::Author;
use crate::model::Model;
use crate::record::{Asked, Event, Fact, Record, TenantRecord};

pub(crate) const SERVERS: u32 = 3;
/// How long anything may take once nothing stands in its way. Only a hang takes this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

pub(crate) struct Stage {
    pub cluster: Cluster,
    pub store: Control,
    pub subjects: Vec<Arc<Subject>>,
    /// Cancelled when the faults have ended, and the clients are to finish.
    pub calm: CancellationToken,
    /// All but the tenants' events.
    pub record: Mutex<Record>,
    pub start: Instant,
}

impl Stage {
    /// A client that shares no routes and no generations with any other.
    pub fn client(&self, seed: u64, deadline: Duration) -> Client {
        let options = ClientOptions { seed, ..ClientOptions::default() };
        let client = Client::new(&self.cluster.url(), options);
        client.expect("a cluster's URL is valid").with_deadline(deadline)
    }

    /// Creates every tenant that the controller does not know.
    pub async fn create_tenants(&self) {
        let client = &self.client(0, PATIENCE);
        let creations = self.subjects.iter().map(|subject| async move {
            let create = CreateTenant { server: None, settings: subject.settings };
            if let Err(why) = client.create_tenant(&subject.name, &create).await {
                self.broke(format!("{} could not be created: {why}", subject.name));
            }
        });
        futures::future::join_all(creations).await;
    }

    pub fn injected(&self, what: impl Into<String>, into: impl ToString) {
        self.record.lock().injected.push((self.start.elapsed(), what.into(), into.to_string()));
    }

    pub fn broke(&self, how: String) {
        self.record.lock().breakdowns.push(format!("at {:.3?}, {how}", self.start.elapsed()));
    }
}

/// One tenant under test.
pub(crate) struct Subject {
    pub name: TenantName,
    pub settings: TenantSettings,
    /// Whether rivals write it, who never send lost log again. If not, the library's writer does.
    pub forks: bool,
    dense_pages: u64,
    start: Instant,
    newest: Mutex<Marks>,
    events: Mutex<Vec<Event>>,
}

impl Subject {
    /// The periods share no factor, so neighbouring numbers cover many combinations.
    pub fn new(number: usize, start: Instant) -> Subject {
        let forks = number % 2 == 1;
        let layer_bytes = [Some(16 << 10), Some(64 << 10), Some(1 << 18), Some(1 << 20), None];
        let retention =
            if number % 7 < 2 { Retention::Positions(2000) } else { Retention::default() };
        Subject {
            name: format!("tenant-{number}").parse().expect("the name is valid"),
            settings: TenantSettings { layer_bytes: layer_bytes[number % 5], retention },
            forks,
            dense_pages: [8, 64, 300][number % 3],
            start,
            newest: Mutex::default(),
            events: Mutex::default(),
        }
    }

    pub fn author(&self, seed: u64) -> Author {
        Author::new(seed, self.dense_pages)
    }

    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    /// The furthest marks that any client has seen, by which readers choose their positions.
    pub fn newest(&self) -> Marks {
        *self.newest.lock()
    }

    pub fn note(&self, asked: Duration, fact: Fact) {
        if let Fact::Marks(_, marks) = &fact {
            let mut newest = self.newest.lock();
            if marks.generation >= newest.generation {
                *newest = Marks { horizon: marks.horizon.max(newest.horizon), ..*marks };
            }
        }
        self.events.lock().push(Event { asked, answered: self.now(), fact });
    }

    /// Notes entries that are about to be sent, and returns the mark after each.
    pub fn sending(&self, mut previous: Mark, entries: &[Entry]) -> Vec<Mark> {
        let note = |entry: &Entry| {
            self.note(self.now(), Fact::Sending(previous, entry.clone()));
            previous = Model::mark_after(previous, entry);
            previous
        };
        entries.iter().map(note).collect()
    }

    /// Makes a request that is answered with marks, and notes how it went.
    pub async fn ask(
        &self,
        what: Asked,
        request: impl Future<Output = Result<Marks, Error>>,
    ) -> Result<Marks, Error> {
        let (asked, outcome) = (self.now(), request.await);
        match outcome.clone() {
            Ok(marks) => self.note(asked, Fact::Marks(what, marks)),
            Err(error) => self.note(asked, Fact::Refused(what, error)),
        }
        outcome
    }

    /// The same for a request that is answered with the tenant's state.
    pub async fn ask_state(
        &self,
        what: Asked,
        request: impl Future<Output = Result<TenantState, Error>>,
    ) -> Result<Marks, Error> {
        let marks = |state: TenantState| Marks {
            generation: state.generation,
            ingested: Mark { lsn: state.ingested_lsn, digest: state.digest },
            durable: Mark { lsn: state.durable_lsn, digest: state.durable_digest },
            horizon: state.horizon_lsn,
        };
        self.ask(what, async { request.await.map(marks) }).await
    }

    pub fn take_record(&self) -> TenantRecord {
        let kept_positions = match self.settings.retention {
            Retention::Positions(kept) => Some(kept),
            Retention::Seconds(_) => None,
        };
        TenantRecord { kept_positions, events: std::mem::take(&mut self.events.lock()) }
    }
}

/// Sleeps for a random time of up to `most_ms`.
pub(crate) async fn dawdle(rng: &mut Rng, most_ms: u64) {
    sleep(Duration::from_millis(rng.u64(..=most_ms))).await;
}
