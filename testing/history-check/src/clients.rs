//! The writers, readers and operators of one tenant. They note everything and judge nothing.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use futures::future::join_all;
use tidewell_client::{Client, LogWriter, Position, Progress, Tenant, WriterOptions};
use tidewell_protocol::http::RouteAnswer;
use tidewell_protocol::wire::{MAX_READ_PAGES, Marks};
use tidewell_types::{DatedEntry, Error, ErrorCode, Lsn, Mark, PageNo, TenantName};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::api::{Api, parse};
use crate::author::Author;
use crate::direct::Direct;
use crate::record::{Asked, Fact, Flags, fingerprint};
use crate::stage::{Stage, dawdle};
use crate::subject::{Subject, first_pages_of};

/// Short, so that a client is seldom stuck for the whole of a fault.
const DEADLINE: Duration = Duration::from_secs(2);
/// Longer than a fault, so that a leader which was frozen or cut off has the question when it returns.
const FAULT: Duration = Duration::from_secs(10);
/// How many reads a hot tenant's reader has in flight.
const BURST: usize = 24;

/// Starts all the clients of a tenant. They end after the calm has begun.
///
/// `compute` is the one client that outlives the tenant. It writes and reads each tenant that plays
/// the part, so whatever the library remembers of a generation or an incarnation meets the next.
pub(crate) fn start(
    stage: &Arc<Stage>,
    subject: &Arc<Subject>,
    compute: &Client,
    rng: &mut Rng,
) -> JoinSet<()> {
    let mut cast = Cast { stage, subject, rng, clients: JoinSet::new() };
    if subject.part.forks {
        cast.add(|actor| actor.write_as_rival(true));
        cast.add(|actor| actor.write_as_rival(false));
        cast.add(Actor::read_stubbornly);
        cast.add_on(compute.clone(), Actor::write_then_read);
    } else {
        cast.add_on(compute.clone(), Actor::write);
        cast.add_on(compute.clone(), Actor::read_bare_positions);
        cast.add(Actor::read);
    }
    if subject.part.is_hot {
        cast.add(Actor::read_in_bursts);
    }
    if stage.door.keyring.is_some() {
        cast.add(Actor::intrude);
    }
    cast.add(Actor::read_stubbornly);
    cast.add(Actor::read_bare_positions);
    cast.add(Actor::ask_controllers);
    cast.add(Actor::operate);
    // Only a cluster on this machine shares its true time with this process.
    if stage.store.is_some() {
        cast.add(Actor::look_back);
    }
    cast.add(Actor::return_to_former_owners);
    cast.clients
}

struct Cast<'a> {
    stage: &'a Arc<Stage>,
    subject: &'a Arc<Subject>,
    rng: &'a mut Rng,
    clients: JoinSet<()>,
}

impl Cast<'_> {
    fn add<F: Future<Output = ()> + Send>(
        &mut self,
        act: impl FnOnce(Actor) -> F + Send + 'static,
    ) {
        let client = new_client(self.stage, self.rng);
        self.add_on(client, act);
    }

    fn add_on<F: Future<Output = ()> + Send>(
        &mut self,
        client: Client,
        act: impl FnOnce(Actor) -> F + Send + 'static,
    ) {
        let (stage, subject, mut rng) = (self.stage.clone(), self.subject.clone(), self.rng.fork());
        self.clients.spawn(async move {
            let tenant = bind_on(&client, &subject, &mut rng).await;
            let author = subject.author(rng.u64(..));
            act(Actor { stage, subject, tenant, author, rng }).await;
        });
    }
}

pub(crate) fn new_client(stage: &Stage, rng: &mut Rng) -> Client {
    stage.client(rng.u64(..), DEADLINE)
}

/// A handle of a new client that means this very tenant, and no other of its name.
pub(crate) async fn bind(stage: &Stage, subject: &Subject, rng: &mut Rng) -> Tenant {
    bind_on(&new_client(stage, rng), subject, rng).await
}

async fn bind_on(client: &Client, subject: &Subject, rng: &mut Rng) -> Tenant {
    loop {
        let (asked, tenant) = (subject.now(), client.tenant(&subject.name));
        match tenant.route().await {
            Ok(route) if route.incarnation == subject.incarnation => return tenant,
            Ok(_) => {}
            Err(error) => subject.note(asked, Fact::Refused(Asked::Other, error)),
        }
        dawdle(rng, 200).await;
    }
}

/// One client of one tenant.
struct Actor {
    stage: Arc<Stage>,
    subject: Arc<Subject>,
    tenant: Tenant,
    author: Author,
    rng: Rng,
}

impl Actor {
    /// Writes one history through the library, and ends once all of it is durable.
    async fn write(mut self) {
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
        log: &mut Vec<(DatedEntry, Mark)>,
        well: &mut Duration,
    ) -> Result<(), Error> {
        let writer = self.open_writer().await?;
        let held = log.partition_point(|(_, mark)| mark.lsn <= writer.progress().appended.lsn);
        for (entry, _) in &log[held..] {
            writer.append(entry).await?;
        }
        while self.goes_on(60).await {
            let tip = log.last().map_or(Mark::default(), |(_, mark)| *mark);
            let entries = self.author.entries(tip.lsn, self.rng.usize(1..=self.subject.part.batch));
            let (entries, marks) = self.subject.sending(tip, entries);
            log.extend(entries.iter().cloned().zip(marks));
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

    /// Writes beside the rivals for a moment, as a compute does until it restarts, and then reads at
    /// bare positions with the same handle. Its log is often lost, and replaced by a rival's.
    ///
    /// It keeps within its own log, because a read beyond that would often be refused, and the
    /// refusal would correct the client's route.
    async fn write_then_read(mut self) {
        let mut written = Lsn(0);
        while self.goes_on(40).await {
            let asked = self.subject.now();
            match timeout(DEADLINE, self.write_and_read_back()).await {
                Ok(Ok(end)) => written = end,
                Ok(Err(error)) if !error.code.is_overtaken() => {
                    self.subject.note(asked, Fact::Refused(Asked::Other, error));
                }
                _ => {}
            }
            for _ in 0..self.rng.usize(..200) {
                if !self.goes_on(40).await {
                    return;
                }
                let lsn = written.min(self.subject.newest().durable.lsn);
                let pages = self.author.some_pages(4);
                _ = read_patiently(&self.subject, &self.tenant, lsn.into(), &pages).await;
            }
        }
    }

    /// Returns where the log then ends.
    async fn write_and_read_back(&mut self) -> Result<Lsn, Error> {
        let writer = self.open_writer().await?;
        let tip = writer.progress().appended;
        let entries = self.author.entries(tip.lsn, self.rng.usize(1..=8 * self.subject.part.batch));
        let (entries, _) = self.subject.sending(tip, entries);
        writer.append_all(&entries).await?;
        let written = writer.wait_ingested(writer.progress().appended.lsn).await?;
        let pages = self.author.some_pages(1);
        _ = read_patiently(&self.subject, &self.tenant, written.lsn.into(), &pages).await;
        Ok(written.lsn)
    }

    /// Continues whatever log a server holds, with new entries every time. A `stubborn` writer
    /// stays with its server until that sends it away, and so writes to replaced owners.
    async fn write_as_rival(mut self, stubborn: bool) {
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
        let entries =
            self.author.entries(previous.lsn, self.rng.usize(1..=self.subject.part.batch));
        let (entries, marks) = self.subject.sending(previous, entries);
        let (first, last) = (marks[0], marks[marks.len() - 1]);
        self.subject.ask(Asked::Append(first, last), line.append(previous, &entries)).await?;
        let pages = first_pages_of(&entries[0].entry);
        read_directly(&self.subject, line, last.lsn, &pages).await?;
        if self.rng.u8(..12) == 0 {
            self.subject.ask(Asked::Flush(last), line.flush(last)).await?;
        }
        Ok(())
    }

    /// Reads through the library, which only a tenant with one history allows to be judged.
    async fn read(mut self) {
        while self.goes_on(20).await {
            let (at, pages) = self.choose_read();
            _ = read_patiently(&self.subject, &self.tenant, at, &pages).await;
        }
    }

    /// Reads through the library naming no generation, half of the time at durable positions.
    async fn read_bare_positions(mut self) {
        while self.goes_on(40).await {
            let (Position { mut lsn, .. }, pages) = self.choose_read();
            if self.rng.bool() {
                lsn = lsn.min(self.subject.newest().durable.lsn);
            }
            _ = read_patiently(&self.subject, &self.tenant, lsn.into(), &pages).await;
        }
    }

    /// Asks any controller for the route, or for a page.
    async fn ask_controllers(mut self) {
        let mut api = Api::new(&self.stage.door, self.rng.fork());
        let path = format!("/v1/tenants/{}", self.subject.name);
        while self.goes_on(200).await {
            let asked = self.subject.now();
            let fact = if self.rng.bool() {
                let answer = api.get(&format!("{path}/route"), FAULT).await;
                match answer.and_then(|body| parse(&body)) {
                    Ok(RouteAnswer { unconfirmed: true, .. }) => continue,
                    Ok(RouteAnswer { route: it, .. }) => {
                        Fact::Route(it.incarnation, it.generation, it.server)
                    }
                    Err(error) => Fact::Refused(Asked::Other, error),
                }
            } else {
                let (Position { lsn, .. }, pages) = self.choose_read();
                let (page, (generation, flags)) = (pages[0], Default::default());
                let path = format!("{path}/pages/{page}?lsn={lsn}&wait_ms=200");
                match api.get(&path, DEADLINE).await {
                    _ if self.subject.doom.is_cancelled() => continue,
                    Ok(bytes) => {
                        let pages = vec![(page, fingerprint(&bytes))];
                        Fact::Pages { generation, lsn, pages, flags }
                    }
                    Err(error) => Fact::Refused(Asked::Read(generation, lsn), error),
                }
            };
            self.subject.note(asked, fact);
        }
    }

    /// Asks which position was durable at some time in the tenant's life, mostly a recent one.
    async fn look_back(mut self) {
        while self.goes_on(4000).await {
            // In this order, a delay between the readings makes the second seem to end later.
            let (wall, asked) =
                (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), self.subject.now());
            let age = asked.saturating_sub(self.subject.born).mul_f64(self.rng.f64().powi(2));
            let second = wall.saturating_sub(age).as_secs();
            let moment = (asked + Duration::from_secs(second + 1)).saturating_sub(wall);
            match self.tenant.lsn_at(second).await {
                _ if self.subject.doom.is_cancelled() => {}
                Ok(lsn) => self.subject.note(asked, Fact::Dated { moment, lsn }),
                Err(error) if error.code == ErrorCode::BelowHorizon => {}
                Err(error) => self.subject.note(asked, Fact::Refused(Asked::Time, error)),
            }
        }
    }

    /// Tries what would succeed, but with the token of a tenant whose name begins with this one's.
    async fn intrude(mut self) {
        let holder = format!("{}0", self.subject.name).parse().expect("the name is valid");
        while self.goes_on(4000).await
            && let Some(line) = self.connect_as(&holder).await
        {
            for _ in 0..8 {
                let (asked, tip) = (self.subject.now(), self.subject.newest().ingested);
                let outcome = match self.rng.u8(..4) {
                    0 => line.marks().await.map(drop),
                    1 => line.flush(tip).await.map(drop),
                    2 => line.append(tip, &self.author.entries(tip.lsn, 1)).await.map(drop),
                    _ => line.read(tip.lsn, &self.subject.last_sent().1).await.map(drop),
                };
                self.subject.note(asked, Fact::Intrusion(outcome));
            }
        }
    }

    /// Keeps many reads in flight on one connection, as a busy compute does.
    async fn read_in_bursts(mut self) {
        while let Some(line) = self.connect().await {
            while self.goes_on(10).await {
                let reads: Vec<_> = (0..BURST).map(|_| self.choose_hot_read()).collect();
                let read = |(lsn, pages)| read_directly(&self.subject, &line, lsn, pages);
                let outcomes = join_all(reads.iter().map(|(lsn, pages)| read((*lsn, pages)))).await;
                if outcomes.iter().any(sends_away) {
                    break;
                }
            }
        }
    }

    /// Mostly what is being written or was a moment ago, in which a cached page is likeliest stale.
    fn choose_hot_read(&mut self) -> (Lsn, Vec<PageNo>) {
        let (sent, written) = self.subject.last_sent();
        let tip = self.subject.newest().ingested.lsn;
        match self.rng.u16(..500) {
            0 => (self.choose_read().0.lsn, self.author.some_pages(MAX_READ_PAGES)),
            1..5 => (sent, written),
            5..100 => (tip, written),
            100..200 => (Lsn(tip.0.saturating_sub(self.rng.u64(..200))), written),
            200..400 => (tip, self.author.some_pages(1)),
            _ => (self.choose_read().0.lsn, self.author.some_pages(1)),
        }
    }

    /// Reads from one server for as long as it answers, naming the generation that it had at first.
    async fn read_stubbornly(mut self) {
        while let Some(line) = self.connect().await {
            while self.goes_on(20).await {
                let (at, pages) = self.choose_read();
                if sends_away(&read_directly(&self.subject, &line, at.lsn, &pages).await) {
                    break;
                }
            }
        }
    }

    /// Waits for an owner's successor to answer somebody, and then reads from the former owner, and
    /// writes there if the log may fork. The other clients have mostly been sent on by then.
    async fn return_to_former_owners(mut self) {
        while let Some(line) = self.connect().await {
            while self.subject.newest().generation <= line.route.generation {
                if !self.goes_on(20).await {
                    return;
                }
            }
            let (at, pages) = self.choose_read();
            _ = read_directly(&self.subject, &line, at.lsn, &pages).await;
            if self.subject.part.forks {
                _ = self.append_something(&line).await;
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
        (Position { lsn: Lsn(lsn), generation }, self.author.some_pages(count))
    }

    /// Flushes, compacts, evicts, sweeps and raises the horizon.
    async fn operate(mut self) {
        while self.goes_on(1500 * self.subject.part.neglect / self.subject.part.sloth).await {
            let (subject, tenant) = (&self.subject, &self.tenant);
            let (chore, outcome) = match self.rng.u8(..8) {
                0 => ("flush", subject.ask_state(Asked::Rewrite, tenant.flush()).await),
                1 => ("compaction", subject.ask_state(Asked::Rewrite, tenant.compact()).await),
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
        self.connect_as(&self.subject.name.clone()).await
    }

    async fn connect_as(&mut self, holder: &TenantName) -> Option<Direct> {
        while self.goes_on(50).await {
            let asked = self.subject.now();
            match self.tenant.route().await {
                Ok(route) => {
                    let door = &self.stage.door;
                    let line = Direct::on(&door.network, route, door.token_for(holder));
                    // It draws from a copy, so that a seed's other choices stay as they were.
                    if self.rng.clone().bool() {
                        line.accept_packed_pages();
                    }
                    let mut line = line.waiting(DEADLINE / 10);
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
        let most_ms = most_ms * self.subject.part.sloth;
        self.stage.calm.run_until_cancelled(dawdle(&mut self.rng, most_ms)).await.is_some()
    }
}

fn sends_away(outcome: &Result<(), Error>) -> bool {
    let is_about_the_position =
        |code| matches!(code, ErrorCode::BelowHorizon | ErrorCode::NotYetIngested);
    outcome.as_ref().is_err_and(|error| !is_about_the_position(error.code))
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
    let waited_on_store = batch.pages.iter().any(|page| page.waited_on_store);
    let flags = Flags { names_generation: false, durable: false, waited_on_store };
    subject.note(asked, Fact::Pages { generation, lsn, pages, flags });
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
    let waited_on_store = answer.iter().any(|(_, waited)| waited);
    let flags = Flags { names_generation: true, durable: answer.is_durable(), waited_on_store };
    subject.note(asked, Fact::Pages { generation: answer.generation, lsn, pages, flags });
    Ok(())
}
