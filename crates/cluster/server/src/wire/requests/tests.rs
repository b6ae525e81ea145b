//! One connection's reads while the disk hangs, on a real ring and a paused clock.
//!
//! Every file that is opened for reading is a pipe to which nobody writes.

mod before_opening;
mod lists;
mod outage;
mod refusals;

use std::fs::File;
use std::io::{self, PipeWriter};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use bytes::BytesMut;
use clap::{Args, Command, FromArgMatches};
use parking_lot::Mutex;
use tempfile::TempDir;
use tidewell_auth::serving::{ConnectionLimiter, ServerKeys};
use tidewell_cache::{FileSystem, LocalFiles, OpenFile, serve_disk_reads};
use tidewell_engine::Tenant;
use tidewell_index::testing::{Logged, TestBucket};
use tidewell_net::Network;
use tidewell_store::Store;
use tidewell_types::{Change, Entry, Generation, Lsn, PAGE_BYTES, TenantSettings};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::*;
use crate::cache_directory::open_cache;
use crate::run::assemble;
use crate::{Config, Environment, Threads};

const SECOND: Duration = Duration::from_secs(1);
/// Far more than a ring takes at once.
const READS: u64 = 200;

#[derive(Debug)]
struct HungReads(Arc<LocalFiles>, Mutex<Vec<PipeWriter>>);

impl FileSystem for HungReads {
    fn open_at_once(&self, _: &Path) -> Option<Arc<dyn OpenFile>> {
        let (reader, writer) = io::pipe().unwrap();
        self.1.lock().push(writer);
        Some(Arc::new(File::from(OwnedFd::from(reader))))
    }

    /// Where the kernel forbids rings, the same promises are checked of the pool.
    fn run_read(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        runtime.spawn(std::future::pending().map(|()| work()));
    }

    fn run(&self, _: &Handle, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn list(&self, directories: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        self.0.list(directories)
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.0.open(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.0.create(path)
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.0.open_to_write(path)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.link(from, to)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.0.remove(path)
    }
}

struct Scene {
    bucket: Arc<TestBucket>,
    /// Its pages are on the disk and in the store.
    tenant: Tenant,
    requests: Requests,
    _directory: TempDir,
}

impl Scene {
    async fn new() -> Scene {
        Scene::with_budgets_of(None).await
    }

    async fn with_budgets_of(waiting_bytes: Option<u64>) -> Scene {
        tokio::spawn(serve_disk_reads(None));
        let (directory, bucket) = (TempDir::new().unwrap(), TestBucket::new(1));
        let line = "--id 0 --cluster-id 00000000000000000000000000000001 --store s3://none \
                    --controller http://none --dir"
            .split(' ');
        let matches = Config::augment_args(Command::new("").no_binary_name(true))
            .get_matches_from(line.chain(directory.path().to_str()));
        let config = Config::from_arg_matches(&matches).unwrap();
        let environment = Environment {
            boot: 1,
            threads: Threads::only(Handle::current()),
            network: Network::default(),
            keys: ServerKeys::default(),
            files: Arc::new(HungReads(
                LocalFiles::under(directory.path()).unwrap(),
                Mutex::default(),
            )),
            store: Store::new(bucket.clone(), bucket.options()),
            tenants: config.tenants(1, 1),
            waiting_bytes: waiting_bytes.unwrap_or(config.waiting_bytes()),
            open_files: 1024,
            note_path: None,
            resident_bytes: || None,
            start_reclaimer: Box::new(|_, _| Ok(())),
        };
        let cache = config.cache(&environment.tenants, environment.files.clone(), 1024);
        let cache = open_cache(cache, &environment.store, &Handle::current()).await;
        let server = assemble(config, &environment, cache);
        server.registered.set(()).unwrap();
        server.host.pause_compaction(true);

        let create = Some(TenantSettings::default());
        let tenant = server.host.attach_alone("shop".parse().unwrap(), Generation(1), create);
        let (tenant, mut log) = (tenant.await.unwrap(), Vec::new());
        let image = |page| {
            let mut data = vec![0; PAGE_BYTES];
            fastrand::Rng::with_seed(page).fill(&mut data);
            (PageNo(page), Change::Image { data })
        };
        Entry { lsn: Lsn(1), changes: (0..READS).map(image).collect() }.encode(&mut log).unwrap();
        tenant.append(Lsn(0), None, &log, 10 * SECOND).await.unwrap();
        tenant.flush(None, 10 * SECOND).await.unwrap();
        sleep(60 * SECOND).await;

        let caller = Caller::new(
            &server.admission,
            ConnectionLimiter::new(1).acquire([127, 0, 0, 1].into()).await,
        );
        let requests = Requests::new(ServerRef::on(server), caller);
        Scene { bucket, tenant, requests, _directory: directory }
    }

    /// Asks for each page in a request of its own.
    async fn ask(&mut self, wait_ms: u32) {
        let namespace = self.tenant.namespace();
        let (tenant, incarnation) = (namespace.tenant.clone(), self.tenant.incarnation());
        let target = Target { tenant, incarnation, generation: self.tenant.generation() };
        for page in 0..READS {
            let operation =
                Operation::Read { lsn: Lsn(1), pages: [PageNo(page)].into_iter().collect() };
            let mut frames = BytesMut::new();
            Request::Tenant { target: target.clone(), wait_ms, operation }
                .encode(page + 1, &mut frames);
            self.requests.begin_turn();
            self.requests.admit(
                &Frame::split_from(&mut frames).unwrap().unwrap(),
                None,
                Instant::now(),
            );
            assert!(!self.are_answered_within(Duration::from_millis(1)).await);
        }
    }

    /// Works as a connection does, for a client that takes every answer at once.
    async fn are_answered_within(&mut self, time: Duration) -> bool {
        let requests = &mut self.requests;
        let work = poll_fn(|context| {
            requests.begin_turn();
            requests.work(context, Instant::now()).unwrap();
            if requests.is_turn_over() {
                context.waker().wake_by_ref();
            }
            requests.outbox = Outbox::default();
            if requests.are_all_answered() { Poll::Ready(()) } else { Poll::Pending }
        });
        timeout(time, work).await.is_ok()
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_are_queued_for_a_disk_that_hangs_are_served_from_the_store() {
    let mut scene = Scene::new().await;
    scene.ask(60_000).await;
    assert!(scene.are_answered_within(3 * SECOND).await);
    assert_eq!(scene.requests.server.status().store_reads, READS);
    assert!(scene.requests.server.status().disk_reads_stalled);
}

#[tokio::test(start_paused = true)]
async fn the_time_in_the_queue_for_a_disk_that_hangs_counts_towards_a_reads_refusal() {
    let mut scene = Scene::new().await;
    let _store_hangs_too = scene.bucket.hold(|request: &Logged| request.range.is_some());
    scene.ask(5000).await;
    assert!(!scene.are_answered_within(9 * SECOND).await);
    assert!(scene.are_answered_within(2 * SECOND).await);
}

#[tokio::test(start_paused = true)]
async fn reads_that_are_queued_for_a_disk_that_hangs_are_refused_within_a_second_of_a_move() {
    let mut scene = Scene::new().await;
    scene.ask(60_000).await;
    drop(scene.requests.server.host.detach(&scene.tenant.namespace().tenant, Generation(1)));
    assert!(scene.are_answered_within(SECOND).await);
}
