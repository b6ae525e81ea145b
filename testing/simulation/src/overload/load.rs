//! The open-loop load: each read and each modest append is sent when it is due, whatever has
//! become of the earlier ones. The model judges every answer, and the [`Record`] keeps its latency.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_client::{LogWriter, Position, Progress, Tenant, WriterOptions};
use tidewell_types::{Change, DatedEntry, Entry, Lsn, PageNo};
use tokio::time::{Instant, sleep_until};

use crate::clients::{User, create_tenant, noise};
use crate::dice::{self, chance, index, number, one_of};
use crate::model::{self, Id, Question};
use crate::plan::{Build, TenantPlan};
use crate::tally::{count, fail};
use crate::world;

/// Each modest tenant is read this many times a second.
const READS_PER_SECOND: u64 = 200;
/// A tenant's first pages are hot. They take this share of its reads and nearly all of its writes.
const HOT_PAGES: usize = 24;
const HOT_READS: f64 = 0.6;
const HOT_WRITES: f64 = 0.95;
/// A modest writer appends about 15 KB a second, and the bulk writer about 800 KB.
const PATCHES_PER_ENTRY: usize = 8;
const PATCH_BYTES: usize = 64;
const IMAGES_PER_ENTRY: usize = 5;

thread_local!(static RECORD: RefCell<Record> = RefCell::default());

/// The settings of the load that a disturbance changes, and what the clients have seen.
#[derive(Default)]
pub struct Record {
    pub read_factor: u64,
    pub read_lag: u64,
    /// How many tenants have all their pages written and compacted.
    pub filled_tenants: usize,
    pub reads: Timings,
    /// When each read that failed was sent, and when it failed.
    pub failed_reads: Vec<Range<u64>>,
    /// The time from an append until it is ingested.
    pub modest_ingest: Timings,
    pub bulk_ingest: Timings,
    /// The time from a modest writer's append until it is durable.
    pub durability: Timings,
}

pub fn record<T>(act: impl FnOnce(&mut Record) -> T) -> T {
    RECORD.with_borrow_mut(act)
}

/// When each operation of one kind began, and when it ended if it has.
#[derive(Default)]
pub struct Timings(Vec<(u64, Option<u64>)>);

impl Timings {
    fn begin(&mut self) -> usize {
        self.0.push((world::now(), None));
        self.0.len() - 1
    }

    fn end(&mut self, operation: usize) {
        self.0[operation].1 = Some(world::now());
    }

    /// A percentile of the durations of those that began and ended in `period`, so that nothing
    /// which happened later can raise it.
    pub fn baseline(&self, period: &Range<u64>, percent: usize) -> u64 {
        let within = self.0.iter().filter(|(_, ended)| ended.is_some_and(|at| at <= period.end));
        Timings(within.copied().collect()).percentile(period, percent)
    }

    /// A percentile of the durations of those that began in `period`, or zero if there were none.
    /// One that has not ended counts with its age.
    pub fn percentile(&self, period: &Range<u64>, percent: usize) -> u64 {
        let within = self.0.iter().filter(|(began, _)| period.contains(began));
        let mut durations =
            Vec::from_iter(within.map(|(began, ended)| ended.unwrap_or(world::now()) - began));
        durations.sort_unstable();
        durations.get(durations.len().saturating_sub(1) * percent / 100).copied().unwrap_or(0)
    }
}

pub fn is_bulk(plan: &TenantPlan) -> bool {
    plan.build == Build::Churning
}

/// The appends that have yet to reach a mark, as their positions and their places in [`Timings`].
#[derive(Default)]
struct Outstanding(VecDeque<(Lsn, usize)>);

impl Outstanding {
    fn reach(&mut self, mark: Lsn, timings: &mut Timings) {
        while let Some((_, operation)) = self.0.pop_front_if(|(lsn, _)| *lsn <= mark) {
            timings.end(operation);
        }
    }
}

/// What one tenant's writer has sent.
#[derive(Default)]
struct Sent {
    /// The end of the log after each append, with its time.
    tips: Vec<(u64, Position)>,
    uningested: Outstanding,
    undurable: Outstanding,
}

impl Sent {
    fn tip_at(&self, time: u64) -> Position {
        self.tips[self.tips.partition_point(|&(at, _)| at <= time).saturating_sub(1)].1
    }
}

impl Record {
    fn ingest(&mut self, plan: &TenantPlan) -> &mut Timings {
        if is_bulk(plan) { &mut self.bulk_ingest } else { &mut self.modest_ingest }
    }
}

/// One tenant with its writer.
struct Load {
    plan: Arc<TenantPlan>,
    id: Id,
    writer: LogWriter,
    sent: Arc<Mutex<Sent>>,
}

/// Creates a tenant, writes all its pages, and then writes and reads it until the run ends.
pub async fn drive(user: User, plan: Arc<TenantPlan>, read_deadline: Duration) {
    create_tenant(&user.client, &plan.name, plan.settings).await;
    let (tenant, id) = user.find(&plan.name).await.expect("it has just been created");
    let load = Load::open(&tenant, plan, id).await;
    for pages in load.plan.pages.chunks(32) {
        load.append(pages.iter().map(|&page| (page, noise())).collect()).await;
        load.writer.flush().await.expect("nothing fails before the disturbance");
    }
    tenant.compact().await.expect("nothing fails before the disturbance");
    record(|record| record.filled_tenants += 1);
    match is_bulk(&load.plan) {
        true => load.keep_writing().await,
        false => {
            let reader = tenant.with_deadline(read_deadline);
            tokio::join!(load.keep_writing(), load.keep_reading(reader));
        }
    }
}

impl Load {
    async fn open(tenant: &Tenant, plan: Arc<TenantPlan>, id: Id) -> Load {
        let sent = Arc::<Mutex<Sent>>::default();
        let on_progress = {
            let (plan, id, sent) = (plan.clone(), id.clone(), sent.clone());
            move |now: Progress| {
                id.acknowledged(now.generation, now.ingested, now.durable);
                record(|record| {
                    sent.lock().uningested.reach(now.ingested.lsn, record.ingest(&plan));
                    sent.lock().undurable.reach(now.durable.lsn, &mut record.durability);
                });
            }
        };
        let options =
            WriterOptions { on_progress: Some(Arc::new(on_progress)), ..Default::default() };
        let writer = tenant.open_writer(options).await.expect("the tenant is new");
        Load { plan, id, writer, sent }
    }

    /// The writer's buffer is larger than all the log of a run, so this never waits.
    async fn append(&self, changes: Vec<(PageNo, Change)>) {
        let Progress { appended, generation, .. } = self.writer.progress();
        let lsn = Lsn(appended.lsn.0 + 1);
        let entries = [DatedEntry { entry: Entry { lsn, changes }, unix_ms: None }];
        model::tenant(&self.id, |tenant| tenant.sending(appended, &entries));
        record(|record| {
            let mut sent = self.sent.lock();
            sent.tips.push((world::now(), Position { lsn, generation }));
            sent.uningested.0.push_back((lsn, record.ingest(&self.plan).begin()));
            if !is_bulk(&self.plan) {
                sent.undurable.0.push_back((lsn, record.durability.begin()));
            }
        });
        if let Err(error) = self.writer.append_all(&entries).await {
            fail("Recovery", format!("the writer of {} gave up: {error}", self.id));
        }
    }

    async fn keep_writing(&self) {
        let image = |_| (one_of(&self.plan.pages), noise());
        let patch = |_| {
            let mut data = vec![0; PATCH_BYTES];
            dice::fill(&mut data);
            let change = Change::Patch { offset: index(..8000) as u16, data: data.into() };
            (self.any_page(HOT_WRITES), change)
        };
        let mut due = Instant::now();
        loop {
            due += Duration::from_millis(number(self.plan.pace / 2..=self.plan.pace * 3 / 2));
            sleep_until(due).await;
            let changes = match is_bulk(&self.plan) {
                true => (0..IMAGES_PER_ENTRY).map(image).collect(),
                false => (0..PATCHES_PER_ENTRY).map(patch).collect(),
            };
            self.append(changes).await;
            // The library sends a backlog in appends of 4 MiB. That is a thousandth of the default
            // budget for undurable log, but more than all of this one. So the bulk writer waits.
            if is_bulk(&self.plan) {
                let end = self.writer.progress().appended.lsn;
                self.writer.wait_ingested(end).await.expect("the tenant is never deleted");
                due = due.max(Instant::now());
            }
        }
    }

    /// Reads at the position that had been appended a little while ago, as a replica does. So a
    /// read waits for log whenever ingest is late.
    async fn keep_reading(&self, tenant: Tenant) {
        let mut due = Instant::now();
        loop {
            let (factor, lag) = record(|record| (record.read_factor, record.read_lag));
            due += Duration::from_micros(number(..=2_000_000 / (READS_PER_SECOND * factor)));
            sleep_until(due).await;
            let position = self.sent.lock().tip_at(world::now().saturating_sub(lag));
            tokio::spawn(read(tenant.clone(), self.id.clone(), position, self.any_page(HOT_READS)));
        }
    }

    fn any_page(&self, hot_share: f64) -> PageNo {
        one_of(if chance(hot_share) { &self.plan.pages[..HOT_PAGES] } else { &self.plan.pages })
    }
}

async fn read(tenant: Tenant, id: Id, position: Position, page: PageNo) {
    let question = Question::new(&id, position.generation, position.lsn, &[page]);
    let (sent_at, operation) = (world::now(), record(|record| record.reads.begin()));
    match tenant.read(position, &[page]).await {
        Ok(batch) => question.answered(&Vec::from_iter(batch.pages.into_iter().map(|it| it.bytes))),
        Err(failed) => {
            question.refused(&failed.error);
            count("reached: overload: a read failed");
            record(|record| record.failed_reads.push(sent_at..world::now()));
        }
    }
    record(|record| record.reads.end(operation));
}
