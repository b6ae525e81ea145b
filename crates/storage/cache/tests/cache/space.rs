//! The disk's budget is never passed, and nothing waits for room that may never come.

use std::collections::HashMap;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use futures::future::join_all;
use futures::poll;
use tidewell_cache::{EXTENT_BYTES, FileSystem, OpenFile, Source, Staged, size_class};
use tidewell_layer::{Layer, checksum};
use tokio::runtime::Handle;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::rig::{LARGE, LATENCY, Rig, SMALL, TINY, build, settle};

fn assert_uploadable(staged: &Staged) {
    let pieces = Vec::from_iter(staged.pieces());
    assert_eq!(checksum(&pieces.concat()), staged.layer().checksum);
}

#[tokio::test]
async fn the_disk_budget_is_never_passed_by_flushes_downloads_and_evictions_at_once() {
    const BUDGET: u64 = 12 << 20;
    let rig = Rig::with(|config| (config.disk_bytes, config.cache_bytes) = (BUDGET, 1 << 20));
    let pages = |number: u8| if number.is_multiple_of(16) { LARGE } else { SMALL };
    let worker = async |worker: u8| {
        let mut layers = Vec::new();
        for number in 8 * worker..8 * worker + 8 {
            let staged = rig.stage(number, pages(number), number % 3 == 0).await;
            let layer = rig.remote(number, pages(number));
            rig.stampede(&layer, pages(number), 40).all_served().await;
            drop(staged);
            if number % 4 == 0 {
                drop(rig.cache.evict(&layer));
            }
            rig.stampede(&layer, pages(number), 100).all_served().await;
            layers.push(layer);
        }
        layers
    };
    let mut most = 0;
    let watch = async {
        loop {
            most = most.max(rig.file_bytes());
            assert!(rig.file_bytes() <= rig.cache.disk_bytes() && rig.cache.disk_bytes() <= BUDGET);
            yield_now().await;
        }
    };
    let layers =
        tokio::select! { layers = join_all((0..6).map(worker)) => layers, never = watch => never };
    assert!(most > BUDGET / 2 && rig.counter("evictions") > 0, "the disk was never pressed");
    tokio::time::pause();
    rig.assert_accounted_for(&layers.iter().flatten().collect::<Vec<_>>()).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_read_again_soon_after_its_eviction_is_counted_once() {
    for (minutes, is_soon) in [(1, true), (11, false)] {
        let rig = Rig::with(|config| (config.disk_bytes, config.cache_bytes) = (1 << 20, 0));
        let evicted = rig.local(1, SMALL).await;
        rig.local(2, SMALL).await;
        rig.read(&rig.remote(3, SMALL), 0).await.unwrap();
        assert_eq!([rig.counter("evictions"), rig.counter("refetches")], [1, 0]);
        sleep(Duration::from_secs(60 * minutes)).await;
        for page in [0, 50] {
            rig.read(&evicted, page).await.unwrap();
        }
        assert_eq!(rig.counter("refetches"), u64::from(is_soon));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_with_a_smaller_budget_keeps_to_it() {
    let mut rig = Rig::new();
    let layers = join_all((0..10).map(|number| rig.local(number, SMALL))).await;
    rig.config.disk_bytes = 3 << 20;
    rig.restart().await;
    assert!((2 << 20..=3 << 20).contains(&rig.file_bytes()));
    rig.assert_accounted_for(&layers.iter().collect::<Vec<_>>()).await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_full_of_unsaved_layers_holds_up_no_download_eviction_or_upload() {
    let rig = Rig::with(|config| (config.disk_bytes, config.buffer_bytes) = (9 << 20, 0));
    let unsaved = rig.stage(1, LARGE, true).await;
    let (pinned, files) = (unsaved.layer().clone(), rig.files());
    assert!(rig.cache.staged_bytes() > 0, "what found no room must count against the log");
    let wanted = rig.remote(2, LARGE);
    let work = async {
        let stampede = rig.stampede(&wanted, LARGE, 500);
        sleep(LATENCY / 2).await;
        tokio::join!(rig.cache.evict(&wanted), rig.cache.evict(&pinned));
        stampede.all_served().await;
        rig.stampede(&pinned, LARGE, 500).all_served().await;
        assert_uploadable(&unsaved);
    };
    timeout(1000 * LATENCY, work).await.unwrap();
    assert!(files.iter().all(|file| file.exists()));
    drop(unsaved);
    rig.assert_accounted_for(&[&pinned, &wanted]).await;
}

#[tokio::test(start_paused = true)]
async fn eviction_waits_neither_for_a_download_nor_for_a_deletion_of_the_same_layer() {
    let rig = Rig::new();
    let (arriving, deleted) = (rig.remote(1, LARGE), rig.local(2, LARGE).await);
    let hold = rig.bucket.hold(|_| true);
    let stampede = rig.stampede(&arriving, LARGE, 200);
    hold.caught(2).await;
    let deletion = rig.cache.evict(&deleted);
    let evictions = [&arriving, &deleted, &deleted].map(|layer| rig.cache.evict(layer));
    timeout(10 * LATENCY, join_all(evictions)).await.unwrap();
    timeout(10 * LATENCY, deletion).await.unwrap();
    hold.release();
    stampede.all_served().await;
    rig.assert_accounted_for(&[&arriving]).await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_refuses_writes_stops_no_read_or_upload_and_is_used_again_once_it_works() {
    let rig = Rig::with(|config| (config.cache_bytes, config.buffer_bytes) = (0, 0));
    let directories = rig.directories();
    for directory in &directories {
        fs::remove_dir(directory).and_then(|()| fs::write(directory, "in the way")).unwrap();
    }
    let (unsaved, remote) = (rig.stage(1, SMALL, true).await, rig.remote(2, LARGE));
    rig.stampede(unsaved.layer(), SMALL, 50).all_served().await;
    rig.stampede(&remote, LARGE, 500).all_served().await;
    assert_uploadable(&unsaved);
    assert_eq!(rig.cache.staged_bytes(), unsaved.layer().bytes);
    drop(unsaved);
    settle().await;
    assert!(rig.counter("failed_disk_writes") > 0);
    assert_eq!(rig.cache.disk_bytes(), 0);

    for directory in &directories {
        fs::remove_file(directory).and_then(|()| fs::create_dir(directory)).unwrap();
    }
    let next = rig.remote(3, SMALL);
    rig.stampede(&next, SMALL, 50).all_served().await;
    settle().await;
    assert_eq!(rig.cache.local_bytes(&next), next.bytes);
    rig.assert_accounted_for(&[&next]).await;
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_is_erased_while_it_runs_fills_again() {
    let rig = Rig::with(|config| config.cache_bytes = 0);
    let layer = rig.local(1, TINY).await;
    fs::remove_dir_all(&rig.config.directory).unwrap();
    for _ in 0..3 {
        rig.read(&layer, 0).await.unwrap();
        settle().await;
    }
    assert!(!rig.read(&layer, 0).await.unwrap());
    rig.assert_accounted_for(&[&layer]).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_cannot_be_unlinked_keeps_its_space_and_holds_nobody_up_until_it_goes() {
    let rig = Rig::with(|config| (config.disk_bytes, config.cache_bytes) = (1 << 20, 0));
    let stuck = rig.local(1, SMALL).await;
    let (path, used_bytes) = (rig.files().remove(0), rig.cache.disk_bytes());
    // Not even root can unlink a directory.
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    timeout(LATENCY, rig.cache.evict(&stuck)).await.unwrap();
    settle().await;
    assert_eq!(rig.cache.disk_bytes(), used_bytes);
    let rival = timeout(LATENCY, rig.local(2, SMALL)).await.unwrap();
    assert_eq!(rig.cache.local_bytes(&rival), 0);
    rig.stampede(&stuck, SMALL, 50).all_served().await;

    fs::remove_dir(&path).and_then(|()| fs::write(&path, "a file again")).unwrap();
    settle().await;
    assert_eq!((rig.files(), rig.cache.disk_bytes()), (Vec::new(), 0));
}

#[tokio::test(start_paused = true)]
async fn after_a_restart_the_files_of_a_tenant_that_is_not_attached_again_go_first() {
    let mut rig = Rig::new();
    let mut layers = Vec::new();
    for number in 0..6 {
        layers.push(rig.local(2 * number, SMALL).await);
        rig.stage_for_stranger(2 * number + 1, SMALL).await;
    }
    rig.config.disk_bytes = rig.cache.disk_bytes();
    rig.restart().await;
    rig.cache.reconcile(&layers[0].object.namespace.tenant, layers.iter().map(|layer| &**layer));
    for number in 20..26 {
        layers.push(rig.local(number, SMALL).await);
    }
    assert!(layers.iter().all(|layer| rig.cache.local_bytes(layer) == layer.bytes));
    rig.assert_accounted_for(&layers.iter().collect::<Vec<_>>()).await;
}

#[tokio::test(start_paused = true)]
async fn after_a_restart_a_branch_keeps_what_it_borrows_when_its_parents_files_go() {
    let mut rig = Rig::new();
    let borrowed = rig.local(1, SMALL).await;
    rig.local(2, SMALL).await;
    rig.restart().await;
    rig.cache.reconcile(&"branch".parse().unwrap(), [&*borrowed].into_iter());
    rig.cache.reconcile(&borrowed.object.namespace.tenant, std::iter::empty());
    settle().await;
    assert_eq!(rig.cache.local_bytes(&borrowed), borrowed.bytes);
    rig.assert_accounted_for(&[&borrowed]).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_writes_over_what_it_evicts_and_leaves_no_spare_behind() {
    const BUDGET: u64 = 170 << 20;
    let rig = Rig::with(|config| (config.disk_bytes, config.cache_bytes) = (BUDGET, 1 << 20));
    let (mut layers, mut first_files) = (Vec::new(), Vec::new());
    for number in 0..200 {
        layers.push(rig.stage(number, 130 + u64::from(number % 3), false).await.layer().clone());
        assert!(rig.file_bytes() <= BUDGET);
        if number == 150 {
            // While these are open, no new file can have the inode of one.
            first_files
                .extend(rig.files().iter().map(|it| (it.clone(), fs::File::open(it).unwrap())));
        }
    }
    let is_renamed = |(path, file): &&(PathBuf, fs::File)| {
        !path.exists() && file.metadata().unwrap().nlink() == 1
    };
    assert!(first_files.iter().filter(is_renamed).count() > 5);

    // The store has none of them, so a byte that was left from another layer would fail the read.
    let whole = layers.iter().filter(|layer| rig.cache.local_bytes(layer) == layer.bytes);
    for layer in whole {
        rig.read(layer, 0).await.unwrap();
        rig.read(layer, 129).await.unwrap();
    }
    rig.assert_accounted_for(&Vec::from_iter(&layers)).await;
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_cannot_be_removed_for_a_while_goes_once_it_can() {
    let rig = Rig::new();
    rig.cache.recycle(&*rig.local(1, SMALL).await).await;
    let spare = rig.files().remove(0);
    // Not even root can unlink a directory.
    fs::remove_file(&spare).and_then(|()| fs::create_dir(&spare)).unwrap();
    settle().await;
    assert!(rig.cache.disk_bytes() > 0);
    fs::remove_dir(&spare).and_then(|()| fs::write(&spare, "old bytes")).unwrap();
    rig.assert_accounted_for(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_restart_counts_the_spares_and_removes_them_later() {
    let mut rig = Rig::new();
    let layer = rig.local(1, SMALL).await;
    rig.cache.recycle(&layer).await;
    let (spare, used_bytes) = (rig.files().remove(0), rig.cache.disk_bytes());
    let bytes = fs::read(&spare).unwrap();
    settle().await;
    fs::write(&spare, bytes).unwrap();
    rig.restart().await;
    assert_eq!((rig.cache.disk_bytes(), rig.cache.local_bytes(&layer)), (used_bytes, 0));
    rig.assert_accounted_for(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_few_superseded_layers_go_before_any_of_many_live_ones() {
    let mut rig = Rig::new();
    let mut live = join_all((0..240).map(|number| rig.local(number, TINY))).await;
    let superseded = join_all((240..248).map(|number| rig.local(number, SMALL))).await;
    rig.config.disk_bytes = rig.cache.disk_bytes();
    rig.restart().await;
    let all = live.iter().chain(&superseded).map(|layer| &**layer);
    rig.cache.reconcile(&live[0].object.namespace.tenant, all);
    superseded.iter().for_each(|layer| rig.cache.demote(layer));
    // Half of them suit the files that are there.
    for number in 248..=255 {
        live.push(rig.local(number, SMALL - u64::from(number % 2) * 20).await);
    }
    assert!(live.iter().all(|layer| rig.cache.local_bytes(layer) == layer.bytes));
}

/// The real disk, but while the flag is set nothing can be renamed or removed.
#[derive(Debug)]
struct Vanishing(Arc<dyn FileSystem>, Arc<AtomicBool>);

impl Vanishing {
    fn check(&self) -> io::Result<()> {
        if self.1.load(SeqCst) { Err(io::Error::other("it is not mounted")) } else { Ok(()) }
    }
}

impl FileSystem for Vanishing {
    fn run(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        self.0.run(runtime, work)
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
        self.check().and_then(|()| self.0.rename(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.check().and_then(|()| self.0.remove(path))
    }
}

#[tokio::test(start_paused = true)]
async fn the_file_of_a_write_that_was_cut_short_goes_without_another_write() {
    let is_gone = Arc::new(AtomicBool::new(false));
    let rig = Rig::with(|it| it.files = Arc::new(Vanishing(it.files.clone(), is_gone.clone())));
    is_gone.store(true, SeqCst);
    let _layer = rig.stage(1, 130, false).await;
    sleep(Duration::from_secs(40)).await;
    assert!(!rig.files().is_empty());
    is_gone.store(false, SeqCst);
    sleep(Duration::from_secs(31)).await;
    assert_eq!(rig.files(), [] as [PathBuf; 0]);
}

/// A power cut could give it back its old name, which says how much room it takes.
#[tokio::test(start_paused = true)]
async fn a_file_that_is_written_over_stays_within_its_size_class() {
    let rig = Rig::with(|config| config.disk_bytes = 170 << 20);
    let (mut layers, mut first_files) = (Vec::new(), Vec::new());
    for number in 0..190 {
        let pages = 120 + u64::from(number % 40);
        layers.push(rig.stage(number, pages, false).await.layer().clone());
        if number == 120 {
            let open = |path| (fs::metadata(&path).unwrap().len(), fs::File::open(&path).unwrap());
            first_files.extend(rig.files().into_iter().map(open));
        }
    }
    assert!(
        first_files
            .iter()
            .all(|(bytes, file)| file.metadata().unwrap().len() <= size_class(*bytes))
    );
    rig.assert_accounted_for(&Vec::from_iter(&layers)).await;
}

#[tokio::test(start_paused = true)]
async fn new_layers_take_the_files_of_those_that_were_replaced() {
    let rig = Rig::new();
    let mut replaced = Vec::new();
    for number in 0..20 {
        replaced.push(rig.local(number, SMALL + 2).await);
    }
    let files = Vec::from_iter(rig.files().iter().map(|path| fs::File::open(path).unwrap()));
    for layer in &replaced {
        rig.cache.recycle(layer).await;
    }
    let mut layers = Vec::new();
    for number in 20..40 {
        layers.push(rig.stage(number, SMALL, false).await.layer().clone());
        rig.read(layers.last().unwrap(), SMALL - 1).await.unwrap();
    }
    assert_eq!(rig.files().len(), files.len());
    assert!(files.iter().all(|file| file.metadata().unwrap().nlink() == 1));
    rig.assert_accounted_for(&Vec::from_iter(&layers)).await;
}

#[tokio::test(start_paused = true)]
async fn spares_give_their_room_to_files_of_other_sizes() {
    const BUDGET: u64 = 170 << 20;
    let rig = Rig::with(|config| config.disk_bytes = BUDGET);
    let (mut replaced, mut layers) = (Vec::new(), Vec::new());
    for number in 0..120 {
        replaced.push(rig.stage(number, 130, false).await.layer().clone());
    }
    for layer in &replaced {
        rig.cache.recycle(layer).await;
    }
    assert!(rig.file_bytes() > BUDGET / 2);
    for number in 120..180 {
        layers.push(rig.stage(number, 300, false).await.layer().clone());
        assert!(rig.file_bytes() <= BUDGET);
    }
    assert!(layers.iter().all(|layer| rig.cache.local_bytes(layer) == layer.bytes));
    rig.assert_accounted_for(&Vec::from_iter(&layers)).await;
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_that_undoes_half_of_a_files_reuse_changes_no_page() {
    const PAGES: u64 = 130;
    let mut rig = Rig::with(|config| config.disk_bytes = 170 << 20);
    let (mut layers, mut first_files) = (Vec::new(), Vec::new());
    for number in 0..190 {
        layers.push(rig.local(number, PAGES).await);
        if number == 150 {
            let open = |path: PathBuf| (fs::File::open(&path).unwrap(), path);
            first_files.extend(rig.files().into_iter().map(open));
        }
    }
    settle().await;
    let inode = |file: std::io::Result<fs::Metadata>| file.unwrap().ino();
    let names = HashMap::<_, _>::from_iter(
        rig.files().into_iter().map(|path| (inode(path.metadata()), path)),
    );
    let reused = first_files.iter().filter(|(_, old)| !old.exists());
    let reused = reused.filter_map(|(file, old)| Some((old, names.get(&inode(file.metadata()))?)));
    let reused = Vec::from_iter(reused);
    assert!(reused.len() > 5);

    // The layers are of one size, so only their checksums tell them apart.
    for (turn, &(old, new)) in reused.iter().enumerate() {
        if turn % 2 == 0 {
            fs::rename(new, old).unwrap();
        } else {
            let has_old_name = |layer: &&Arc<Layer>| {
                old.to_str().unwrap().contains(&format!("{:02x}", layer.id.0[0]).repeat(16))
            };
            let number = layers.iter().find(has_old_name).unwrap().id.0[0];
            let former = build(number, PAGES).rest;
            let file = fs::OpenOptions::new().write(true).open(new).unwrap();
            file.write_all_at(&former[..former.len() / 2], 0).unwrap();
        }
    }
    rig.restart().await;
    for layer in &layers {
        rig.read(layer, 0).await.unwrap();
    }
    assert_eq!(rig.counter("damaged_files"), reused.len() as u64);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_waits_for_one_extent_does_not_keep_another_in_memory() {
    let rig = Rig::new();
    let layer = rig.remote(1, LARGE);
    let table = rig.cache.table(&layer).await.unwrap().value;
    let is_across = |&block: &u32| table.span(block..block + 1).end > EXTENT_BYTES;
    let block = (0..table.blocks()).find(is_across).unwrap();
    assert!(table.span(block..block + 1).start < EXTENT_BYTES);

    // The first extent is in memory until it has been written, and the second is in the store.
    let first: Arc<[u8]> = build(1, LARGE).rest[..EXTENT_BYTES as usize].into();
    let mut staging =
        rig.cache.stage(layer.object.namespace.tenant.clone(), layer.id, Source::Compaction);
    staging.add(Bytes::from_owner(first.clone())).await;
    let store = rig.bucket.hold(|_| true);
    let mut read = pin!(rig.read(&layer, block.into()));
    assert!(poll!(&mut read).is_pending());
    sleep(LATENCY).await;
    assert_eq!(Arc::strong_count(&first), 1, "the read keeps the whole extent");
    store.release();
    read.await.unwrap();
}
