//! One tenant under test, from its creation to its deletion, and all that was seen of it.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tidewell_protocol::http::TenantState;
use tidewell_protocol::wire::Marks;
use tidewell_types::{
    DatedEntry, Entry, Error, Incarnation, Lsn, Mark, PageNo, Retention, TenantName,
};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::author::Author;
use crate::model::Model;
use crate::part::Part;
use crate::record::{Asked, Event, Fact, TenantRecord};

pub(crate) struct Subject {
    pub name: TenantName,
    pub incarnation: Incarnation,
    pub part: Part,
    /// Cancelled before its deletion is asked for. From then on its name may mean another tenant.
    pub doom: CancellationToken,
    /// When its creation was answered.
    pub born: Duration,
    start: Instant,
    newest: Mutex<Marks>,
    last_sent: Mutex<(Lsn, Vec<PageNo>)>,
    events: Mutex<Vec<Event>>,
}

/// The pages of an entry's first changes, which for most entries is all of them.
pub(crate) fn first_pages_of(entry: &Entry) -> Vec<PageNo> {
    entry.changes.iter().take(8).map(|(page, _)| *page).collect()
}

impl Subject {
    pub fn new(name: TenantName, incarnation: Incarnation, part: Part, start: Instant) -> Subject {
        let (doom, newest, events) = Default::default();
        let last_sent = Mutex::new((Lsn(0), vec![PageNo(0)]));
        Subject {
            name,
            incarnation,
            part,
            doom,
            born: start.elapsed(),
            start,
            newest,
            last_sent,
            events,
        }
    }

    /// Tells it from other tenants of its name, as the bucket does.
    pub fn title(&self) -> String {
        format!("{}/{}", self.name, self.incarnation)
    }

    pub fn author(&self, seed: u64) -> Author {
        Author::new(seed, self.part.dense_pages).in_style(self.part.style)
    }

    /// The position and the pages of the latest entry, which may not have left yet.
    pub fn last_sent(&self) -> (Lsn, Vec<PageNo>) {
        self.last_sent.lock().clone()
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

    /// Notes entries that are about to be sent. Returns each with its time, and the mark after it.
    pub fn sending(&self, mut previous: Mark, entries: Vec<Entry>) -> (Vec<DatedEntry>, Vec<Mark>) {
        if let Some(entry) = entries.last() {
            *self.last_sent.lock() = (entry.lsn, first_pages_of(entry));
        }
        let note = |entry| {
            // In this order, no entry is dated before the time at which it is noted as sent.
            let sent = self.now();
            let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let unix_ms = self.part.is_dated_by_writers.then_some(wall.as_millis() as u64);
            let entry = DatedEntry { entry, unix_ms };
            let fact = Fact::Sending(previous, entry.clone());
            self.events.lock().push(Event { asked: sent, answered: sent, fact });
            previous = Model::mark_after(previous, &entry);
            (entry, previous)
        };
        entries.into_iter().map(note).unzip()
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
        self.record_of(std::mem::take(&mut *self.events.lock()))
    }

    pub fn copy_record(&self) -> TenantRecord {
        self.record_of(self.events.lock().clone())
    }

    fn record_of(&self, events: Vec<Event>) -> TenantRecord {
        let kept_positions = match self.part.settings.retention {
            Retention::Positions { positions, .. } => Some(positions),
            Retention::Seconds(_) => None,
        };
        TenantRecord {
            incarnation: self.incarnation,
            kept_positions,
            is_dated_by_writers: self.part.is_dated_by_writers,
            events,
        }
    }
}
