//! The writers, readers and operators of one tenant. They note everything and judge nothing.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tidewell_client::{LogWriter, Position, Progress, Tenant, WriterOptions};
use tidewell_protocol::wire::Marks;
use tidewell_types::{Entry, Error, ErrorCode, Lsn, Mark, PageNo};

use crate::author::Author;
use crate::direct::Direct;
use crate::record::{Asked, Fact, fingerprint};
use crate::stage::{Stage, Subject, dawdle};

/// Short, so that a client is seldom stuck for the whole of a fault.
const DEADLINE: Duration = Duration::from_secs(2);

/// One client of one tenant.
pub(crate) struct Actor {
    stage: Arc<Stage>,
    subject: Arc<Subject>,
    tenant: Tenant,
    author: Author,
    rng: Rng,
}

impl Actor {
    pub fn new(stage: &Arc<Stage>, subject: &Arc<Subject>, mut rng: Rng) -> Actor {
        let tenant = stage.client(rng.u64(..), DEADLINE).tenant(&subject.name);
        let author = subject.author(rng.u64(..));
        Actor { stage: stage.clone(), subject: subject.clone(), tenant, author, rng }
    }

    /// Writes one history through the library, and ends once all of it is durable.
    pub async fn write(mut self) {
        let mut log = Vec::new();
        loop {
            let mut well = self.subject.now();
            match self.write_until_stopped(&mut log, &mut well).await {
                Ok(()) => return,
                Err(error) => self.subject.note(well, Fact::Refused(Asked::Other, error)),
            }
            dawdle(&mut self.rng, 200).await;
        }
    }

    /// `well` is kept at the last time that the writer was known to have no trouble.
    async fn write_until_stopped(
        &mut self,
        log: &mut Vec<(Entry, Mark)>,
        well: &mut Duration,
    ) -> Result<(), Error> {
        let writer = self.open_writer().await?;
        let held = log.partition_point(|(entry, _)| entry.lsn <= writer.progress().appended.lsn);
        for (entry, _) in &log[held..] {
            writer.append(entry).await?;
        }
        while self.goes_on(60).await {
            let tip = log.last().map_or(Mark::default(), |(_, mark)| *mark);
            let entries = self.author.entries(tip.lsn, self.rng.usize(1..=8));
            log.extend(entries.iter().cloned().zip(self.subject.sending(tip, &entries)));
            let now = self.subject.now();
            *well = if writer.trouble().is_none() { now } else { *well };
            writer.append_all(&entries).await?;
        }
        writer.flush().await.map(drop)
    }

    async fn open_writer(&self) -> Result<LogWriter, Error> {
        let subject = self.subject.clone();
        // It is not known when these marks were asked for, nor what the horizon was.
        let note = move |Progress { generation, ingested, durable, .. }| {
            let marks = Marks { generation, ingested, durable, horizon: Lsn(0) };
            subject.note(Duration::ZERO, Fact::Marks(Asked::Other, marks));
        };
        let on_progress = Some(Arc::new(note) as _);
        let options = WriterOptions { capacity_bytes: 2 << 20, budget: None, on_progress };
        loop {
            match self.tenant.open_writer(options.clone()).await {
                Err(error) if error.code == ErrorCode::Conflict => {}
                outcome => return outcome,
            }
        }
    }

    /// Continues whatever log a server holds, with new entries every time. A `stubborn` writer
    /// stays with its server until that sends it away, and so writes to replaced owners.
    pub async fn write_as_rival(mut self, stubborn: bool) {
        while let Some(line) = self.connect().await {
            while self.goes_on(120).await && (stubborn || self.rng.u8(..4) > 0) {
                match self.append_something(&line).await {
                    Err(error) if error.code != ErrorCode::Conflict => break,
                    _ => {}
                }
            }
        }
    }

    async fn append_something(&mut self, line: &Direct) -> Result<(), Error> {
        let previous = self.subject.ask(Asked::Other, line.marks()).await?.ingested;
        let entries = self.author.entries(previous.lsn, self.rng.usize(1..=8));
        let marks = self.subject.sending(previous, &entries);
        let (first, last) = (marks[0], marks[marks.len() - 1]);
        self.subject.ask(Asked::Append(first, last), line.append(previous, &entries)).await?;
        let pages: Vec<_> = entries[0].changes.iter().map(|(page, _)| *page).collect();
        read_directly(&self.subject, line, last.lsn, &pages).await?;
        if self.rng.u8(..12) == 0 {
            self.subject.ask(Asked::Flush(last), line.flush(last)).await?;
        }
        Ok(())
    }

    /// Reads through the library, which only a tenant with one history allows to be judged.
    pub async fn read(mut self) {
        while self.goes_on(20).await {
            let (at, pages) = self.choose_read();
            _ = read_patiently(&self.subject, &self.tenant, at, &pages).await;
        }
    }

    /// Reads through the library at positions that are known to be durable, naming no generation.
    pub async fn read_bare_positions(mut self) {
        while self.goes_on(40).await {
            let (at, pages) = self.choose_read();
            let lsn = at.lsn.min(self.subject.newest().durable.lsn);
            _ = read_patiently(&self.subject, &self.tenant, lsn.into(), &pages).await;
        }
    }

    /// Reads from one server for as long as it answers, naming the generation that it had at first.
    pub async fn read_stubbornly(mut self) {
        let is_about_the_position =
            |code| matches!(code, ErrorCode::BelowHorizon | ErrorCode::NotYetIngested);
        while let Some(line) = self.connect().await {
            while self.goes_on(20).await {
                let (at, pages) = self.choose_read();
                let outcome = read_directly(&self.subject, &line, at.lsn, &pages).await;
                if outcome.is_err_and(|error| !is_about_the_position(error.code)) {
                    break;
                }
            }
        }
    }

    fn choose_read(&mut self) -> (Position, Vec<PageNo>) {
        let Marks { generation, ingested, durable, horizon } = self.subject.newest();
        let (tip, horizon) = (ingested.lsn.0.max(horizon.0), horizon.0);
        let lsn = match self.rng.u8(..20) {
            0 => tip + self.rng.u64(1..10),
            1 => self.rng.u64(..=horizon),
            2 => horizon.saturating_sub(1),
            3 | 4 => horizon,
            5 | 6 => durable.lsn.0,
            7..=11 => tip,
            _ => self.rng.u64(horizon..=tip),
        };
        let count = self.rng.usize(1..=4);
        (
            Position { lsn: Lsn(lsn), generation },
            self.rng.choose_multiple(self.author.pages(), count),
        )
    }

    /// Flushes, compacts, evicts, sweeps and raises the horizon.
    pub async fn operate(mut self) {
        while self.goes_on(1500).await {
            let (subject, tenant) = (&self.subject, &self.tenant);
            let (chore, outcome) = match self.rng.u8(..8) {
                0 => ("flush", subject.ask_state(Asked::Other, tenant.flush()).await),
                1 => ("compaction", subject.ask_state(Asked::Other, tenant.compact()).await),
                2 | 3 => ("eviction", subject.ask_state(Asked::Other, tenant.evict()).await),
                4 => ("sweep", subject.ask_state(Asked::Other, tenant.sweep()).await),
                5 => ("look", subject.ask_state(Asked::Other, tenant.state()).await),
                _ => {
                    let Marks { ingested, horizon, .. } = subject.newest();
                    let room = ingested.lsn.0.saturating_sub(horizon.0);
                    let step =
                        if self.rng.u8(..20) == 0 { room } else { self.rng.u64(..=room / 3) };
                    let lsn = Lsn(horizon.0 + step);
                    subject.note(subject.now(), Fact::RaisingHorizon(lsn));
                    let raise = tenant.raise_horizon(lsn);
                    ("horizon", subject.ask_state(Asked::Horizon(lsn), raise).await)
                }
            };
            if outcome.is_ok() {
                self.stage.injected(format!("operator: {chore}"), &subject.name);
            }
        }
    }

    /// A line to the tenant's owner, or `None` if the run ends first.
    async fn connect(&mut self) -> Option<Direct> {
        while self.goes_on(50).await {
            let asked = self.subject.now();
            match self.tenant.route().await {
                Ok(route) => {
                    let mut line = Direct::new(route).waiting(DEADLINE / 10);
                    line.patience = DEADLINE;
                    return Some(line);
                }
                Err(error) => self.subject.note(asked, Fact::Refused(Asked::Other, error)),
            }
        }
        None
    }

    /// Pauses for up to `most_ms`, and says whether the run is still on.
    async fn goes_on(&mut self, most_ms: u64) -> bool {
        self.stage.calm.run_until_cancelled(dawdle(&mut self.rng, most_ms)).await.is_some()
    }
}

/// Reads through the library, and notes how it went.
pub(crate) async fn read_patiently(
    subject: &Subject,
    tenant: &Tenant,
    at: Position,
    pages: &[PageNo],
) -> Result<(), Error> {
    let (asked, Position { lsn, generation }) = (subject.now(), at);
    let batch = tenant.read(at, pages).await.map_err(Error::from).inspect_err(|error| {
        subject.note(asked, Fact::Refused(Asked::Read(generation, lsn), error.clone()));
    })?;
    let prints = batch.pages.iter().map(|page| fingerprint(&page.bytes));
    let pages = pages.iter().copied().zip(prints).collect();
    subject.note(asked, Fact::Pages { generation, lsn, pages });
    Ok(())
}

async fn read_directly(
    subject: &Subject,
    line: &Direct,
    lsn: Lsn,
    pages: &[PageNo],
) -> Result<(), Error> {
    let asked = subject.now();
    let answer = line.read(lsn, pages).await.inspect_err(|error| {
        subject.note(asked, Fact::Refused(Asked::Read(line.route.generation, lsn), error.clone()));
    })?;
    let prints = answer.iter().map(|(bytes, _)| fingerprint(&bytes));
    let pages = pages.iter().copied().zip(prints).collect();
    subject.note(asked, Fact::Pages { generation: answer.generation, lsn, pages });
    Ok(())
}
