//! The threads that make the timed reads.
//!
//! Each has a runtime and some clients of its own, and its queries written out beforehand, so while the
//! phases run it takes no shared lock, draws no page and grows no list.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use futures::StreamExt;
use futures::future::try_join_all;
use rayon::prelude::*;
use smallvec::SmallVec;
use tidewell_client::{Client, ClientOptions, ReadConnections, Tenant};
use tidewell_resources::prefetch_memory;
use tidewell_types::{Lsn, PageNo};
use tokio::sync::{oneshot, watch};
use tokio::task::{spawn_local, yield_now};

use super::ask::{Question, ask};
use super::backlog::Backlog;
use super::run::{Run, instant_of};
use super::shards::spread;
use super::timer::Timer;
use super::workers::IdleWorkers;
use crate::Error;
use crate::machine::{Cores, pin_thread};
use crate::plan::Plan;
use crate::plan::arrivals::{Arrivals, position};
use crate::reach::Reach;
use crate::record::{Query, Sheet, micros, now};
use crate::workload::Position;

/// On a core of its own, a thread polls instead of sleeping when a query is due this soon.
const SPIN_S: f64 = 200e-6;
/// A thread that is behind starts this many queries between two looks at its sockets. A turn that takes
/// a backlog's answers lasts for milliseconds, and the queries that fell due in it must all start.
const QUERIES_A_TURN: usize = 1024;
/// By default. With fewer, a server that gives each connection to one thread has idle cores.
const CONNECTIONS_A_CORE: usize = 2;

/// The threads' work, before they have started.
pub struct Readers {
    shares: Vec<Share>,
    packed_pages: bool,
}

struct Share {
    sheet: Sheet,
    cpus: Vec<usize>,
    /// Those of each client. The clients take the queries in turn.
    connections: Vec<ReadConnections>,
}

/// Threads that have their connections open.
pub(super) struct Connected {
    go: watch::Sender<bool>,
    done: Vec<oneshot::Receiver<(Sheet, usize)>>,
    /// Reads that have ended, for the progress display.
    pub ended: Arc<AtomicU64>,
}

impl Readers {
    /// Deals the queries to the clients and threads of `cores`, or to fewer if there are to be fewer
    /// `connections` to a server.
    pub fn deal(
        plan: &Plan,
        cores: &Cores,
        connections: Option<usize>,
        packed_pages: bool,
    ) -> Readers {
        let (cpus, clients) = (&cores.readers, cores.read_clients);
        let mut tenants_on = vec![0; plan.workload.cluster.servers];
        plan.tenants.iter().for_each(|tenant| tenants_on[tenant.first_server] += 1);
        let one_each =
            plan.workload.cluster.tls_clients || connections >= tenants_on.into_iter().max();
        let connections =
            connections.unwrap_or(clients.max(CONNECTIONS_A_CORE * plan.workload.cluster.cores));
        let clients = clients.min(connections);
        let (threads, arrivals) = (cpus.len().min(clients), Arrivals::new(plan));
        // A tenant with a connection of its own stays on one thread, which must be able to keep up.
        let thread_of_tenant = one_each.then(|| {
            let mut queries = vec![0; plan.tenants.len()];
            arrivals.for_each(|arrival| queries[arrival.tenant] += 1);
            spread(&queries, threads)
        });
        let share = |thread: usize| {
            let mut sheet = Sheet::default();
            arrivals.for_each(|arrival| {
                let chosen = match &thread_of_tenant {
                    Some(thread_of_tenant) => thread_of_tenant[arrival.tenant],
                    None => arrival.number as usize % clients % threads,
                };
                if chosen == thread {
                    let (tenant, group) = (arrival.tenant as u32, arrival.group as u32);
                    let burst = arrival.burst.map(|event| event as u16);
                    let at_s = arrival.at_s;
                    let lsn = position(plan, arrival.group, arrival.tenant, at_s, Lsn(0));
                    let query = Query { at_s, lsn, tenant, group, burst, ..Query::default() };
                    sheet.push(query, arrivals.pages(arrival));
                }
            });
            let connections = match one_each {
                true => vec![ReadConnections::PerTenant],
                false => (thread..clients)
                    .step_by(threads)
                    .map(|client| {
                        ReadConnections::PerServer((connections - client).div_ceil(clients))
                    })
                    .collect(),
            };
            Share { sheet, cpus: cpus[thread].clone(), connections }
        };
        Readers { shares: (0..threads).into_par_iter().map(share).collect(), packed_pages }
    }

    pub(super) async fn connect(self, run: &Arc<Run>, reach: &Reach) -> Result<Connected, Error> {
        let (go, ended) = (watch::Sender::new(false), Arc::<AtomicU64>::default());
        let (mut all_ready, mut all_done) = (Vec::new(), Vec::new());
        for (number, share) in self.shares.into_iter().enumerate() {
            let ((ready, is_ready), (done, is_done)) = (oneshot::channel(), oneshot::channel());
            all_ready.push(is_ready);
            all_done.push(is_done);
            let clients = (0..).zip(&share.connections).map(|(client, &read_connections)| {
                let options = ClientOptions {
                    read_connections,
                    packed_pages: self.packed_pages,
                    seed: run.plan.seed.named("readers").at(number as u64).at(client).0,
                    ..ClientOptions::default()
                };
                Clients::new(reach, options, &run.plan, &share.sheet)
            });
            let clients = clients.collect::<Result<_, _>>()?;
            let line = Line { ready, go: go.subscribe(), ended: ended.clone(), done };
            let run = run.clone();
            let work = move || {
                pin_thread(&share.cpus);
                // Queries share one queue with the connections, so pages are used as they arrive.
                let mut runtime = tokio::runtime::Builder::new_current_thread();
                match runtime.enable_all().build_local(Default::default()) {
                    Ok(runtime) => runtime.block_on(read_share(run, clients, share, line)),
                    Err(why) => drop(line.ready.send(Err(Error::System(why)))),
                }
            };
            thread::Builder::new().name("reader".into()).spawn(work).map_err(Error::System)?;
        }
        try_join_all(all_ready).await.map_err(lost)?.into_iter().collect::<Result<(), _>>()?;
        Ok(Connected { go, done: all_done, ended })
    }
}

impl Connected {
    /// Makes every query. Returns their sheets, and how many connections carried them in all.
    pub async fn read(self) -> Result<(Vec<Sheet>, usize), Error> {
        self.go.send_replace(true);
        let done = try_join_all(self.done).await.map_err(lost)?;
        let connections = done.iter().map(|(_, connections)| connections).sum();
        Ok((done.into_iter().map(|(sheet, _)| sheet).collect(), connections))
    }
}

fn lost(_: oneshot::error::RecvError) -> Error {
    Error::System(io::Error::other("a thread that reads has ended"))
}

/// One client of a thread, or one for each tenant.
struct Clients {
    shared: Client,
    /// With `tls_clients`, one for each tenant that the thread reads.
    own: BTreeMap<u32, Client>,
}

impl Clients {
    fn new(
        reach: &Reach,
        options: ClientOptions,
        plan: &Plan,
        sheet: &Sheet,
    ) -> Result<Clients, Error> {
        let mut own = BTreeMap::new();
        if plan.workload.cluster.tls_clients {
            for tenant in BTreeSet::from_iter(sheet.queries.iter().map(|query| query.tenant)) {
                let seed = options.seed.wrapping_add(tenant.into());
                own.insert(tenant, reach.client(ClientOptions { seed, ..options.clone() })?);
            }
        }
        Ok(Clients { shared: reach.client(options)?, own })
    }

    fn of(&self, tenant: u32) -> &Client {
        self.own.get(&tenant).unwrap_or(&self.shared)
    }

    fn open_connections(&self) -> usize {
        self.own.values().chain([&self.shared]).map(Client::open_connections).sum()
    }
}

/// A reading thread's ends of its channels.
struct Line {
    ready: oneshot::Sender<Result<(), Error>>,
    go: watch::Receiver<bool>,
    ended: Arc<AtomicU64>,
    done: oneshot::Sender<(Sheet, usize)>,
}

async fn read_share(run: Arc<Run>, clients: Vec<Clients>, share: Share, mut line: Line) {
    let reader = match Reader::connect(run, &clients, share).await {
        Ok(reader) => Rc::new(reader),
        Err(error) => return drop(line.ready.send(Err(error))),
    };
    _ = line.ready.send(Ok(()));
    if line.go.changed().await.is_err() {
        return;
    }
    let open_connections = || clients.iter().map(Clients::open_connections).sum::<usize>();
    let (at_first, other) = (open_connections(), reader.clone());
    spawn_local(reader.clone().publish(line.ended));
    spawn_local(async move { other.backlog.serve().await });
    // As a task it takes turns with the queries, and cannot outrun them.
    if spawn_local(reader.clone().run_queries()).await.is_ok() {
        _ = line.done.send((reader.sheet.take(), at_first.max(open_connections())));
    }
}

struct Reader {
    run: Arc<Run>,
    /// For each client, a handle for each tenant.
    handles: Vec<Vec<Tenant>>,
    sheet: RefCell<Sheet>,
    timer: Timer,
    backlog: Backlog,
    idle_workers: IdleWorkers,
    spin_s: f64,
    open_queries: Cell<usize>,
    ended_reads: Cell<u64>,
}

/// Looks up the routes and opens the connections, as a compute that is running has done.
async fn open(
    plan: &Plan,
    clients: &Clients,
    connections: ReadConnections,
    is_read: &[bool],
) -> Result<Vec<Tenant>, Error> {
    let tenants = &plan.tenants;
    let handles =
        (0..).zip(tenants).map(|(number, it)| clients.of(number).tenant(&it.unshared_name()));
    let handles = Vec::from_iter(handles);
    let mut routes = futures::stream::iter(&handles).map(Tenant::route).buffer_unordered(2048);
    while routes.next().await.transpose()?.is_some() {}
    drop(routes);

    let mut servers = BTreeSet::new();
    for tenant in (0..tenants.len()).filter(|&tenant| is_read[tenant]) {
        let connections = match connections {
            ReadConnections::PerTenant => 1,
            ReadConnections::PerServer(n) if servers.insert(tenants[tenant].first_server) => n,
            ReadConnections::PerServer(_) => 0,
        };
        for _ in 0..connections {
            // The empty tenant is in no layer, so this warms nothing. It may have expired.
            _ = handles[tenant].read_page(Lsn(0), PageNo(0)).await;
        }
    }
    Ok(handles)
}

impl Reader {
    async fn connect(run: Arc<Run>, clients: &[Clients], share: Share) -> Result<Reader, Error> {
        let mut is_read = vec![false; run.plan.tenants.len()];
        share.sheet.queries.iter().for_each(|query| is_read[query.tenant as usize] = true);
        let mut handles = Vec::new();
        for (clients, &connections) in clients.iter().zip(&share.connections) {
            handles.push(open(&run.plan, clients, connections, &is_read).await?);
        }
        Ok(Reader {
            handles,
            sheet: share.sheet.into(),
            timer: Timer::new().map_err(Error::System)?,
            backlog: Backlog::default(),
            idle_workers: IdleWorkers::default(),
            spin_s: if share.cpus.is_empty() { 0.0 } else { SPIN_S },
            open_queries: Cell::new(0),
            ended_reads: Cell::new(0),
            run,
        })
    }

    fn handle(&self, query: usize, tenant: usize) -> &Tenant {
        &self.handles[query % self.handles.len()][tenant]
    }

    async fn publish(self: Rc<Self>, ended: Arc<AtomicU64>) {
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            ended.fetch_add(self.ended_reads.take(), Relaxed);
        }
    }

    /// Starts each query when it is due, whatever became of the others, then waits for them.
    async fn run_queries(self: Rc<Self>) {
        let queries = self.sheet.borrow().queries.len();
        let mut started_in_turn = 0;
        for index in 0..queries {
            let Query { at_s, tenant, .. } = self.sheet.borrow().queries[index];
            prefetch_memory(self.handle(index, tenant as usize));
            prefetch_memory(&self.run.known[tenant as usize].generation);
            let due = self.run.time_of(at_s);
            if now() < due - self.spin_s {
                self.timer.sleep_until(due - self.spin_s / 2.0).await;
            }
            let mut late_s = now() - due;
            while late_s < 0.0 || started_in_turn == QUERIES_A_TURN {
                yield_now().await;
                (late_s, started_in_turn) = (now() - due, 0);
            }
            started_in_turn += 1;
            if late_s < self.run.plan.timeout().as_secs_f64() {
                self.open_queries.update(|open| open + 1);
                if !self.idle_workers.assign(index) {
                    spawn_local(self.clone().work(index));
                }
            } else {
                self.run
                    .progress
                    .note("the tool fell behind", "reads failed before they were sent");
                self.sheet.borrow_mut().queries[index].late_us = micros(late_s);
            }
        }
        let cutoff = self.run.time_of(self.run.cutoff_s());
        while self.open_queries.get() > 0 && now() < cutoff {
            tokio::time::sleep_until(instant_of(now() + 0.005)).await;
        }
    }

    async fn work(self: Rc<Self>, first: usize) {
        let (inbox, mut next) = (Rc::default(), Some(first));
        while let Some(index) = next {
            self.query(index).await;
            next = self.idle_workers.join(&inbox).await;
        }
    }

    async fn query(&self, index: usize) {
        let (run, plan) = (&*self.run, &self.run.plan);
        let mut due = run.time_of(self.sheet.borrow().queries[index].at_s);
        let Query { tenant, group, reads, lsn, .. } = {
            let query = &mut self.sheet.borrow_mut().queries[index];
            let (group, tenant) = (query.group as usize, query.tenant as usize);
            // Every other position was worked out beforehand.
            if let Position::History | Position::Expired = plan.workload.groups[group].lsn {
                let horizon = Lsn(run.known[tenant].horizon_confirmed.get());
                query.lsn = position(plan, group, tenant, query.at_s, horizon);
            }
            query.late_us = micros(now() - due);
            query.clone()
        };
        let (tenant, group) = (tenant as usize, &plan.workload.groups[group as usize]);
        let handle = self.handle(index, tenant);
        let is_future = group.lsn == Position::Future;
        for first in reads.step_by(group.batch as usize) {
            let step = first as usize..(first + group.batch) as usize;
            let pages: SmallVec<[_; 8]> = (self.sheet.borrow().reads[step.clone()].iter())
                .map(|read| PageNo(read.page.into()))
                .collect();
            let time = due..due + plan.workload.cluster.timeout_ms / 1000.0;
            let question = Question { tenant, lsn, pages: &pages, is_future, time };
            let read = pin!(ask(run, handle, question));
            let (reads, ended) = self.backlog.admit(read).await;
            self.sheet.borrow_mut().reads[step].copy_from_slice(&reads);
            self.ended_reads.update(|count| count + reads.len() as u64);
            due = ended;
        }
        self.open_queries.update(|open| open - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    fn cores(plan: &Plan, read_clients: usize, threads: usize) -> Cores {
        let readers = vec![Vec::new(); threads];
        Cores { readers, read_clients, ..Cores::for_load_alone(&plan.workload) }
    }

    #[test]
    fn each_client_has_the_same_queries_and_connections_however_many_share_a_thread() {
        let workload = "cluster = { cores = 10, disk_mb = 200, memory_mb = 400 }
            group = [{ name = 'a', tenants = 40, batch = 2 }]
            phase = [{ name = 'p', seconds = 1, reads = { a = 1000 }, ingest = { a = 1 } }]";
        let plan = Plan::new(Workload::parse(workload).unwrap());
        let by_client = |threads| {
            let mut clients = BTreeSet::new();
            for share in Readers::deal(&plan, &cores(&plan, 8, threads), None, true).shares {
                let Share { sheet, connections, .. } = share;
                for (client, own) in connections.iter().enumerate() {
                    let queries = sheet.queries.iter().skip(client).step_by(connections.len());
                    let queries = queries.map(|it| (it.at_s, it.lsn, sheet.reads_of(it)));
                    clients.insert(format!("{own:?} {:?}", Vec::from_iter(queries)));
                }
            }
            clients
        };
        assert_eq!(by_client(8).len(), 8);
        assert!(by_client(3) == by_client(8) && by_client(1) == by_client(8));
    }

    #[test]
    fn with_a_connection_for_each_tenant_the_busiest_tenants_do_not_share_a_thread() {
        let workload = "cluster = { disk_mb = 200, memory_mb = 400 }
            group = [{ name = 'a', tenants = 40, tenant_skew = 1.1 }, { name = 'b', tenants = 400, tenant_skew = 1 }]
            phase = [{ name = 'p', seconds = 1, reads = { a = 10000, b = 10000 } }]";
        let plan = Plan::new(Workload::parse(workload).unwrap());
        let readers = Readers::deal(&plan, &cores(&plan, 8, 8), Some(440), true);
        let queries = Vec::from_iter(readers.shares.iter().map(|it| it.sheet.queries.len()));
        // The busiest tenant alone makes 2,800 of the 20,000.
        assert!(queries.iter().all(|&count| count < 3000), "{queries:?}");
    }
}
