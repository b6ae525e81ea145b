//! Reads through a thread's own queue to the disk, on real time.
//!
//! The pool of threads is kept busy, so a read that finishes has used the ring. Where the kernel
//! forbids rings the pool is left free, and the same promises are checked of it.

use std::fs::File;
use std::io;
use std::iter::repeat_n;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::future::{join_all, maybe_done};
use futures::poll;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_getcpu, sched_setaffinity};
use tidewell_cache::{Submitter, serve_disk_reads};
use tidewell_layer::Layer;
use tidewell_resources::Debt;
use tokio::runtime::Builder;
use tokio::task::{JoinHandle, spawn_blocking, yield_now};
use tokio::time::{pause, timeout};

use crate::rig::{Rig, SMALL};

/// Long enough that only a hang reaches it.
const PATIENCE: Duration = Duration::from_secs(60);

struct Scene {
    rig: Rig,
    /// On the disk and open, with nothing of it in memory.
    layer: Arc<Layer>,
    ring: JoinHandle<io::Result<()>>,
    busy_pool: Option<mpsc::Sender<()>>,
}

fn on_a_ring(test: impl AsyncFnOnce(&mut Scene)) {
    on_a_ring_with(None, test);
}

fn on_a_ring_with(shared: Option<Submitter>, test: impl AsyncFnOnce(&mut Scene)) {
    let runtime = Builder::new_current_thread().enable_all().max_blocking_threads(1).build();
    runtime.unwrap().block_on(async {
        let ring = tokio::spawn(serve_disk_reads(shared));
        let rig = Rig::with(|it| it.cache_bytes = 0);
        let layer = rig.local(1, SMALL).await;
        // The first reads come from memory, until the file is written, and the next one opens it.
        while rig.counter("disk_reads") == 0 {
            rig.read(&layer, 0).await.unwrap();
            yield_now().await;
        }
        let (release, released) = mpsc::channel();
        spawn_blocking(move || released.recv());
        let busy_pool = (!ring.is_finished()).then_some(release);
        let mut scene = Scene { rig, layer, ring, busy_pool };
        timeout(PATIENCE, test(&mut scene)).await.expect("a read hung");

        scene.busy_pool = None;
        timeout(PATIENCE, scene.rig.cache.evict(&scene.layer)).await.expect("the file is held");
        pause();
        scene.rig.assert_accounted_for(&[&scene.layer]).await;
    });
}

impl Scene {
    async fn assert_read_from_disk(&self, readers: u64) {
        let reads = (0..readers).map(|reader| self.rig.read(&self.layer, reader % SMALL));
        assert!(join_all(reads).await.into_iter().all(|waited_on_store| !waited_on_store.unwrap()));
        assert_eq!(self.rig.counter("damaged_files"), 0);
    }
}

#[test]
fn reads_on_a_ring_are_exact_and_need_no_thread_of_the_pool() {
    on_a_ring(async |scene| scene.assert_read_from_disk(5 * SMALL).await);
}

#[test]
fn readers_keep_their_share_of_the_disk_while_compaction_is_late() {
    for debt in [0.0, 2.0] {
        on_a_ring(async |scene| {
            let Scene { rig, layer, ring, .. } = &*scene;
            rig.cache.debt().set(Debt::new(debt));
            let table = rig.cache.table(layer).await.unwrap().value;
            let block = |number| Box::pin(rig.cache.blocks(layer, &table, number..number + 1));
            let mut reads = Vec::from_iter((0..40).map(block));
            for read in reads.iter_mut().filter(|_| !ring.is_finished()) {
                assert!(poll!(read).is_pending());
            }
            assert!(rig.counter("reads_queued_for_disk") < 24);
            assert!(join_all(reads).await.iter().all(Result::is_ok));
        });
    }
}

#[test]
fn an_eviction_does_not_wait_for_reads_that_are_only_queued() {
    on_a_ring(async |scene| {
        let has_ring = scene.busy_pool.take().is_some();
        let Scene { rig, layer, .. } = &*scene;
        let leaving = rig.local(2, SMALL).await;
        rig.cache.finish_writes().await;
        rig.read(&leaving, 0).await.unwrap();
        let table = rig.cache.table(layer).await.unwrap().value;
        let leaving_table = rig.cache.table(&leaving).await.unwrap().value;
        let mut reads = Vec::new();
        for (layer, table) in repeat_n((layer, &table), 2000).chain([(&leaving, &leaving_table)]) {
            let mut read = Box::pin(maybe_done(rig.cache.blocks(layer, table, 1..2)));
            let _ = poll!(&mut read);
            reads.push(read);
        }
        rig.cache.evict(&leaving).await;
        join_all(&mut reads).await;
        let last = reads[2000].as_mut().take_output().unwrap().unwrap();
        assert_eq!(last.waited_on_store, has_ring);
        assert_eq!(rig.counter("damaged_files"), 0);
    });
}

#[test]
fn rings_that_share_a_submitter_get_exact_reads() {
    let shared = Submitter::start(|| ()).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..8 {
            let read = async |scene: &mut Scene| scene.assert_read_from_disk(SMALL).await;
            let shared = Some(shared.clone());
            scope.spawn(move || on_a_ring_with(shared, read));
        }
    });
}

#[test]
fn more_reads_than_a_ring_holds_are_exact() {
    on_a_ring(async |scene| {
        scene.busy_pool = None;
        scene.assert_read_from_disk(30 * SMALL).await;
    });
}

#[test]
fn reads_that_are_dropped_while_queued_or_in_flight_harm_no_other_and_let_go_of_their_file() {
    on_a_ring(async |scene| {
        let Scene { rig, layer, .. } = &*scene;
        let table = rig.cache.table(layer).await.unwrap().value;
        // More in all than the ring holds, so places that were not given back would show.
        for round in 0..30 {
            let block = |number| Box::pin(rig.cache.blocks(layer, &table, number..number + 1));
            let mut dropped: Vec<_> = (0..table.blocks()).map(block).collect();
            for read in &mut dropped {
                let _ = poll!(read);
            }
            for _ in 0..round % 3 {
                yield_now().await;
            }
            drop(dropped);
            scene.assert_read_from_disk(SMALL).await;
        }
    });
}

#[test]
fn a_file_that_is_truncated_while_it_is_open_is_noticed_on_a_ring() {
    for length in [0, 5000, 400 << 10] {
        on_a_ring(async |Scene { rig, layer, .. }| {
            File::options().write(true).open(&rig.files()[0]).unwrap().set_len(length).unwrap();
            assert!(rig.read(layer, SMALL - 1).await.unwrap(), "the store was not asked");
            assert_eq!(rig.counter("damaged_files"), 1);
        });
    }
}

#[test]
fn reads_go_on_when_the_ring_is_no_longer_served() {
    for turns in 0..3 {
        on_a_ring(async |scene| {
            let Scene { rig, layer, ring, busy_pool, .. } = &mut *scene;
            *busy_pool = None;
            let table = rig.cache.table(layer).await.unwrap().value;
            let mut begun = Box::pin(rig.cache.blocks(layer, &table, 0..20));
            let is_pending = poll!(&mut begun).is_pending();
            for _ in 0..turns {
                yield_now().await;
            }
            ring.abort();
            let _ = ring.await;
            if is_pending {
                begun.as_mut().await.unwrap();
            }
            drop(begun);
            scene.assert_read_from_disk(SMALL).await;
        });
    }
}

/// Their directories under `/proc`.
fn submitters_on(cores: &CpuSet) -> Vec<String> {
    let submitter = |entry: io::Result<std::fs::DirEntry>| {
        let id = entry.ok()?.file_name().to_str()?.parse().ok()?;
        let name = std::fs::read_to_string(format!("/proc/self/task/{id}/comm")).ok()?;
        let is_here = sched_getaffinity(Pid::from_raw(id)).ok()? == *cores;
        (name == "submitter\n" && is_here).then(|| format!("self/task/{id}"))
    };
    std::fs::read_dir("/proc/self/task").unwrap().filter_map(submitter).collect()
}

/// A thread that carried out its own read would sleep in the kernel while the device's queue is full.
#[test]
fn a_submitter_on_the_same_core_carries_out_the_reads_of_a_ring() {
    let mut own_core = CpuSet::new();
    own_core.set(sched_getcpu());
    sched_setaffinity(None, &own_core).unwrap();
    let bytes_from_devices = |thread: &str| -> u64 {
        let counts = std::fs::read_to_string(format!("/proc/{thread}/io")).unwrap();
        counts.lines().find_map(|it| it.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
    };
    on_a_ring(async |scene| {
        let submitters = submitters_on(&own_core);
        let counts = || {
            let by_submitters = submitters.iter().map(|it| bytes_from_devices(it)).sum();
            [bytes_from_devices("thread-self"), by_submitters]
        };
        let before = counts();
        scene.assert_read_from_disk(SMALL).await;
        let after = counts();
        assert_eq!(after[0], before[0], "the ring's own thread has read the disk");
        assert!(scene.ring.is_finished() || after[1] > before[1]);
    });
}
