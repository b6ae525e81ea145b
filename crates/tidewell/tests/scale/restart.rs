//! A restart keeps what the indexes name, drops the rest, and neither opens nor fetches a layer.

use std::collections::BTreeSet;
use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use tidewell_client::Tenant;
use tidewell_emulator::{ChangeKind, Faults, FeedFilter, Hold, Method};
use tidewell_protocol::http::Route;
use tidewell_types::{Generation, Lsn};
use tokio::time::Instant;

use crate::rig::{Pattern, Rig, SERVER, eventually, for_all, read_request, size_from_environment};
use crate::wire::Wire;

const FILES_A_TENANT: u64 = 50;
/// The smallest layer has two pages.
const PAGES: u64 = 2 * FILES_A_TENANT;

/// Tenants whose layers are all durable and local.
struct Fleet {
    tenants: Vec<Tenant>,
    files: BTreeSet<PathBuf>,
}

impl Fleet {
    async fn create(rig: &Rig, files: u64) -> Fleet {
        let create = async |number| {
            let tenant = rig.create(&format!("t{}-{number}", number % 2), Some(1)).await;
            Pattern::sparse(number).save(&tenant, 0..PAGES).await;
            tenant
        };
        let tenants = for_all(0..files.div_ceil(FILES_A_TENANT), create).await;
        rig.finish_writes().await;
        let fleet = Fleet { tenants, files: rig.files() };
        assert!(fleet.files.len() as u64 >= files, "{} files", fleet.files.len());
        fleet
    }

    /// Every file is still there, and answers without the store.
    async fn assert_intact(&self, rig: &Rig) {
        assert!(rig.files().is_superset(&self.files), "a file that is needed was removed");
        let check = async |(seed, tenant)| Pattern::sparse(seed).check(tenant, 0..PAGES).await;
        assert!(!for_all((0..).zip(&self.tenants), check).await.contains(&true));
        assert_eq!(rig.layer_requests().await, []);
    }
}

/// Asks the kernel which layer files anybody opens.
struct Opens(OwnedFd);

impl Opens {
    fn watch(rig: &Rig) -> Opens {
        let watcher = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
        for directory in rig.directories() {
            inotify::add_watch(&watcher, directory, WatchFlags::OPEN).unwrap();
        }
        Opens(watcher)
    }

    fn take(&self) -> Vec<String> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut events, mut names) = (inotify::Reader::new(&self.0, &mut buffer), Vec::new());
        while let Ok(event) = events.next() {
            let is_file = !event.events().contains(ReadFlags::ISDIR);
            let name = event.file_name().filter(|_| is_file).map(|name| name.to_string_lossy());
            names.extend(name.filter(|name| !name.ends_with(".tmp")).map(String::from));
        }
        names
    }
}

/// Leaves what a kill in the middle of a write would, beside files that are needed and on their own.
fn plant_temporary_files(files: &BTreeSet<PathBuf>) {
    for (number, file) in files.iter().enumerate().step_by(10) {
        fs::write(file.with_added_extension("tmp"), "half a layer").unwrap();
        fs::write(file.with_file_name(format!("{number}.tmp")), "").unwrap();
    }
}

#[tokio::test]
async fn a_restart_among_many_files_opens_none_fetches_none_and_outlives_late_uploads() {
    let rig = Rig::launch().await;
    let began = Instant::now();
    let fleet = Fleet::create(&rig, size_from_environment("TIDEWELL_TEST_FILES", 3000)).await;
    let (files, tenants) = (fleet.files.len(), fleet.tenants.len());
    println!("{files} files of {tenants} tenants were made in {:?}", began.elapsed());

    // One writer is killed with its layer in flight, and one with its commit.
    let (saved, lost, resent) = (Pattern::sparse(1), Pattern::DENSE, Pattern::sparse(3));
    let writers = [rig.create("uploading", None).await, rig.create("committing", None).await];
    for_all(&writers, async |writer| saved.save(writer, 0..10).await).await;
    rig.finish_writes().await;
    let needed = rig.files();
    assert_eq!(needed.len(), files + 2);
    let mut holds = Vec::new();
    for (writer, key) in writers.iter().zip(["objects/uploading/", "index/committing"]) {
        let hold = rig.store.hold(Hold::before(Method::Put, key).first(1)).await.unwrap();
        lost.write(writer, 10..210).await;
        tokio::select! {
            flushed = writer.flush() => panic!("the flush was not held: {flushed:?}"),
            held = rig.store.wait_until_held(hold, 1) => holds.push(held.map(|_| hold).unwrap()),
        }
    }
    rig.finish_writes().await;
    rig.cluster.kill(SERVER).await;
    assert_eq!(rig.files().len(), needed.len() + 4, "each lost layer has two extents");
    plant_temporary_files(&needed);

    rig.store.start_log().await.unwrap();
    rig.store.start_feed(&FeedFilter::default()).await.unwrap();
    let opens = Opens::watch(&rig);
    let began = Instant::now();
    rig.start().await;
    let listening = began.elapsed();
    rig.cluster.wait_ready(SERVER).await.unwrap();
    let (ready, requests) = (began.elapsed(), rig.store.log().await.unwrap().len());
    println!("listening after {listening:?}, ready after {ready:?} and {requests} requests");
    eventually("only what is needed was left", async || rig.files().is_subset(&needed)).await;
    assert!(rig.files() == needed, "a file that is needed was removed");
    assert_eq!(opens.take(), [""; 0]);

    // The same positions are written differently, and only then do the old requests land.
    for writer in &writers {
        assert_eq!(writer.state().await.unwrap().ingested_lsn, Lsn(10));
        resent.save(writer, 10..20).await;
    }
    for hold in holds {
        assert_eq!(rig.store.release(hold).await.unwrap(), 1);
    }
    fleet.assert_intact(&rig).await;
    assert!(!opens.take().is_empty(), "the watch sees nothing");

    let everyone = || fleet.tenants.iter().chain(&writers);
    for_all(everyone(), async |tenant| tenant.sweep().await.unwrap()).await;
    let named = for_all(everyone(), async |tenant| tenant.layers().await.unwrap()).await;
    let named: BTreeSet<_> =
        named.into_iter().flatten().map(|it| rig.cluster.stored_key(&it.object)).collect();
    let stored = rig.store.list("objects/").await.unwrap().into_iter().map(|object| object.key);
    let own_objects = named.iter().filter(|key| key.starts_with("objects/")).cloned();
    assert!(stored.filter(|key| !key.contains(".chunk")).eq(own_objects));
    let changes = rig.store.read_feed(0).await.unwrap().changes;
    let is_layer = |key: &str| key.starts_with("objects/") || named.contains(key);
    let deleted = changes.iter().filter(|it| it.kind == ChangeKind::Delete && is_layer(&it.key));
    let deleted: Vec<_> = deleted.collect();
    assert_eq!(deleted.len(), 2, "only the two lost layers may go: {deleted:?}");

    rig.cluster.wipe(SERVER).await.unwrap();
    rig.store.start_log().await.unwrap();
    rig.start().await;
    for writer in &writers {
        saved.check(writer, 0..10).await;
        resent.check(writer, 10..20).await;
        // A page only tells whether its last attempt waited for the store, so the store is asked.
        let (layers, requests) = (writer.layers().await.unwrap(), rig.layer_requests().await);
        assert_eq!(layers.len(), 2);
        for layer in layers {
            let key = rig.cluster.stored_key(&layer.object);
            assert!(requests.iter().any(|it| it.key == key), "{layer:?} was not fetched");
        }
    }
}

#[tokio::test]
async fn being_killed_while_reconciling_loses_nothing() {
    let rig = Rig::launch().await;
    let fleet = Fleet::create(&rig, 500).await;
    rig.store.start_log().await.unwrap();
    // Half of the tenants are attached, and the others stop at one step after another.
    let steps = [Hold::before, Hold::after]
        .map(|at| [Method::Get, Method::Put].map(|method| at(method, "index/t1")));
    for step in steps.into_iter().flatten() {
        rig.cluster.kill(SERVER).await;
        plant_temporary_files(&fleet.files);
        let hold = rig.store.hold(step).await.unwrap();
        rig.start().await;
        rig.store.wait_until_held(hold, 5).await.unwrap();
        eventually("half were attached", async || rig.metric("attached_tenants").await == 5).await;
        rig.cluster.kill(SERVER).await;
        rig.store.release(hold).await.unwrap();
        assert!(rig.files() == fleet.files);
    }
    rig.start().await;
    fleet.assert_intact(&rig).await;
}

#[tokio::test]
async fn a_server_that_starts_while_the_store_is_down_removes_nothing_and_recovers_by_itself() {
    let rig = Rig::launch().await;
    let fleet = Fleet::create(&rig, 500).await;
    rig.cluster.kill(SERVER).await;
    rig.store.set_faults(&Faults { down: true, ..Faults::default() }).await.unwrap();
    rig.store.start_log().await.unwrap();
    rig.start().await;
    eventually("it tried again", async || rig.store.log().await.unwrap().len() >= 5).await;
    assert_eq!(rig.get("/readyz").await.status(), 503);
    assert_eq!(rig.get("/v1/tenants/t0-0/pages/0?lsn=1&wait_ms=10").await.status(), 503);
    assert!(rig.files() == fleet.files);

    rig.store.set_faults(&Faults::default()).await.unwrap();
    rig.cluster.wait_ready(SERVER).await.unwrap();
    fleet.assert_intact(&rig).await;
}

#[tokio::test]
async fn tenants_that_are_asked_for_are_attached_before_the_rest() {
    const TENANTS: usize = 1500;
    const ASKED: usize = 20;
    let rig = Rig::launch().await;
    let create =
        async |number| rig.create(&format!("t{number}"), None).await.route().await.unwrap();
    let routes = for_all(0..TENANTS, create).await;
    // The order in which the indexes are first read.
    let order = async || {
        let (log, mut seen) = (rig.store.log().await.unwrap(), BTreeSet::new());
        let names = log.iter().filter_map(|request| request.key.strip_prefix("index/"));
        names.filter(|name| seen.insert(*name)).map(String::from).collect::<Vec<_>>()
    };
    let restart = async |asked: &[String]| {
        rig.cluster.kill(SERVER).await;
        rig.store.start_log().await.unwrap();
        let hold = rig.store.hold(Hold::before(Method::Get, "index/")).await.unwrap();
        rig.start().await;
        rig.store.wait_until_held(hold, 100).await.unwrap();
        let is_registered = async || {
            rig.get("/readyz").await.text().await.unwrap().contains("still being attached")
        };
        eventually("it registered", is_registered).await;
        let mut wire = Wire::open(&rig).await;
        let asked = routes.iter().filter(|route| asked.contains(&route.tenant.to_string()));
        let read = |route: &Route| {
            read_request(&Route { generation: Generation(1), ..route.clone() }, 0, [0])
        };
        wire.send((1..).zip(asked.map(read))).await;
        wire.barrier().await;
        rig.store.release(hold).await.unwrap();
        rig.cluster.wait_ready(SERVER).await.unwrap();
        order().await
    };

    let last = restart(&[]).await.split_off(TENANTS - ASKED);
    let order = restart(&last).await;
    let places: Vec<_> = (0..TENANTS).filter(|&place| last.contains(&order[place])).collect();
    println!("the tenants that came last, once asked for, came {places:?}");
    // Attaches that have begun are not overtaken.
    assert!(places[ASKED - 1] < TENANTS / 3 * 2);
}
