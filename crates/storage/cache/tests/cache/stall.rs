//! A disk that stops answering holds nothing up, and one that is merely busy is still used.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidewell_cache::Config;
use tidewell_layer::LayerId;
use tokio::time::{Instant, sleep, timeout};

use crate::hanging_disk::{Behaviour, FROZEN, HUNG, HangingDisk, SOUND};
use crate::rig::{LARGE, Rig, SMALL, settle, source_of};

/// Well within the 10 s after which a server refuses a read.
const IN_TIME: Duration = Duration::from_secs(6);

/// Memory keeps no block, so every read needs the disk or the store.
fn rig_with(adjust: impl FnOnce(&mut Config)) -> (Rig, Arc<HangingDisk>) {
    let mut disk = None;
    let rig = Rig::with(|config| {
        config.files = disk.insert(HangingDisk::wrap(config.files.clone())).clone();
        config.cache_bytes = 0;
        adjust(config);
    });
    (rig, disk.unwrap())
}

async fn in_time<T>(work: impl Future<Output = T>) -> T {
    timeout(IN_TIME, work).await.expect("it waited for the disk")
}

#[tokio::test(start_paused = true)]
async fn reads_go_round_a_disk_that_hangs_and_come_back_to_its_files() {
    let (mut rig, disk) = rig_with(|_| {});
    let layer = rig.local(1, SMALL).await;
    rig.restart().await;
    disk.set(HUNG);
    in_time(rig.stampede(&layer, SMALL, 50).all_served()).await;
    assert!(rig.cache.is_disk_stalled());

    let began = Instant::now();
    assert!(rig.read(&layer, 7).await.unwrap());
    assert!(began.elapsed() < Duration::from_secs(1), "a later read waited for the disk too");

    disk.set(SOUND);
    settle().await;
    assert!(!rig.cache.is_disk_stalled());
    assert!(!rig.read(&layer, 8).await.unwrap(), "the store was asked");
    assert_eq!(rig.counter("damaged_files"), 0);
    rig.assert_accounted_for(&[&layer]).await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_finishes_no_write_stops_no_stampede_and_still_serves_reads() {
    let (rig, disk) = rig_with(|config| config.buffer_bytes = 0);
    let local = rig.local(1, SMALL).await;
    let cold = [2, 3, 4].map(|number| rig.remote(number, LARGE));
    disk.set(FROZEN);
    in_time(join_all(cold.iter().map(|layer| rig.stampede(layer, LARGE, 200).all_served()))).await;
    assert!(rig.cache.is_disk_stalled());
    assert!(!rig.read(&local, 0).await.unwrap(), "the store was asked");

    disk.set(SOUND);
    rig.assert_accounted_for(&[&local, &cold[0], &cold[1], &cold[2]]).await;
}

#[tokio::test(start_paused = true)]
async fn a_compaction_goes_round_a_disk_that_hangs_and_leaves_no_file_behind() {
    let (rig, disk) = rig_with(|_| {});
    disk.set(HUNG);
    let made = async {
        for number in 1..4 {
            let layer = rig.local(number, LARGE).await;
            rig.read(&layer, LARGE - 1).await.unwrap();
            rig.cache.evict(&layer).await;
        }
    };
    in_time(made).await;
    disk.set(SOUND);
    rig.assert_accounted_for(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_given_up_keeps_no_memory_while_the_disk_hangs() {
    for is_flush in [false, true] {
        let (rig, disk) = rig_with(|_| {});
        let data = Bytes::from(vec![7; 1 << 20]);
        disk.set(FROZEN);
        let mut staging =
            rig.cache.stage("shop".parse().unwrap(), LayerId([1; 16]), source_of(is_flush));
        staging.add(data.clone()).await;
        sleep(IN_TIME).await;
        drop(staging);
        assert!(rig.cache.is_disk_stalled() && rig.cache.staged_bytes() == 0);
        assert!(data.is_unique(), "the write keeps bytes that no budget counts");
        disk.set(SOUND);
        rig.assert_accounted_for(&[]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_pinned_layer_outlives_its_write_that_was_given_up() {
    let (rig, disk) = rig_with(|_| {});
    disk.set(FROZEN);
    let staged = in_time(rig.stage(1, SMALL, true)).await;
    assert!(!rig.read(staged.layer(), 0).await.unwrap(), "the store was asked");
    disk.set(SOUND);
    settle().await;
    assert!(!rig.read(staged.layer(), 1).await.unwrap(), "the store was asked");
    drop(staged);
    rig.assert_accounted_for(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn an_eviction_does_not_wait_for_a_disk_that_hangs_and_is_carried_out_later() {
    let (rig, disk) = rig_with(|_| {});
    let layer = rig.local(1, LARGE).await;
    disk.set(HUNG);
    in_time(rig.cache.evict(&layer)).await;
    disk.set(SOUND);
    rig.assert_accounted_for(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_waits_for_room_on_a_disk_that_hangs_is_given_up() {
    let (rig, disk) = rig_with(|config| config.disk_bytes = 1 << 20);
    let old = rig.local(1, SMALL).await;
    disk.set(FROZEN);
    let new = in_time(join_all([2, 3].map(|number| rig.local(number, SMALL)))).await;
    assert!(!new.iter().any(|layer| rig.cache.is_in_transit(layer)));
    disk.set(SOUND);
    rig.assert_accounted_for(&[&old]).await;
}

#[tokio::test(start_paused = true)]
async fn reads_go_round_a_disk_that_crawls() {
    let (rig, disk) = rig_with(|_| {});
    let layer = rig.local(1, SMALL).await;
    disk.set(Behaviour { service_time: Duration::from_millis(100), ..SOUND });
    in_time(rig.stampede(&layer, SMALL, 200).all_served()).await;
    disk.set(SOUND);
    settle().await;
    assert!(!rig.read(&layer, 8).await.unwrap(), "the store was asked");
}

/// The last of these calls waits for over half a minute.
#[tokio::test(start_paused = true)]
async fn a_disk_that_is_merely_busy_has_not_stalled_and_sends_no_read_to_the_store() {
    let (rig, disk) = rig_with(|_| {});
    let layer = rig.local(1, SMALL).await;
    disk.set(Behaviour { service_time: Duration::from_millis(15), ..SOUND });
    let written = join_all((2..20).map(|number| rig.local(number, SMALL)));
    let work = async { tokio::join!(rig.stampede(&layer, SMALL, 2200).outcomes(), written) };
    let watch = async {
        while !rig.cache.is_disk_stalled() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let (outcomes, written) = tokio::select! {
        done = work => done,
        () = watch => panic!("the disk was declared stalled"),
    };
    assert!(outcomes.into_iter().all(|waited_on_store| !waited_on_store.unwrap()));
    assert!(written.iter().all(|layer| rig.cache.local_bytes(layer) == layer.bytes));
    assert_eq!(rig.bucket.take_log().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_that_has_turned_read_only_goes_on_serving_its_files() {
    let (rig, disk) = rig_with(|config| config.disk_bytes = 2 << 20);
    let kept = [rig.local(1, SMALL).await, rig.local(2, SMALL).await];
    disk.set(Behaviour { is_read_only: true, ..SOUND });
    for number in 3..8 {
        drop(rig.stage(number, SMALL, true).await);
        settle().await;
    }
    for layer in &kept {
        assert!(!rig.read(layer, 0).await.unwrap(), "the store was asked");
    }
    disk.set(SOUND);
    rig.assert_accounted_for(&[&kept[0], &kept[1]]).await;
}

#[tokio::test(start_paused = true)]
async fn no_file_stays_open_on_a_disk_that_needs_repair() {
    let (rig, disk) = rig_with(|_| {});
    let directory = rig.config.directory.canonicalize().unwrap();
    let open_files = || {
        let descriptors = std::fs::read_dir("/proc/self/fd").unwrap();
        let paths = descriptors.filter_map(|it| it.ok()?.path().read_link().ok());
        paths.filter(|path| path.starts_with(&directory)).count()
    };
    let layer = rig.local(1, SMALL).await;
    rig.read(&layer, 0).await.unwrap();
    assert_eq!(open_files(), 1);

    disk.set(Behaviour { is_read_only: true, ..SOUND });
    rig.local(2, SMALL).await;
    assert_eq!(open_files(), 0);
    assert!(!rig.read(&layer, 1).await.unwrap(), "the store was asked");
    assert_eq!(open_files(), 0);

    disk.set(SOUND);
    rig.local(3, SMALL).await;
    rig.read(&layer, 2).await.unwrap();
    assert_eq!(open_files(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_in_demand_keeps_its_spares_until_it_is_calm_or_their_tenant_leaves() {
    for does_leave in [false, true] {
        let (rig, disk) = rig_with(|_| {});
        let (replaced, other) = (rig.local(1, SMALL).await, rig.local(2, SMALL).await);
        let read = rig.local(3, SMALL).await;
        disk.set(Behaviour { service_time: Duration::from_millis(100), ..SOUND });
        let keep_reading = async |seconds| {
            let end = Instant::now() + Duration::from_secs(seconds);
            while Instant::now() < end {
                rig.stampede(&read, SMALL, 6).all_served().await;
            }
            assert!(rig.cache.is_disk_in_demand());
        };
        keep_reading(2).await;

        rig.cache.recycle(&replaced).await;
        keep_reading(300).await;
        assert_eq!(rig.files().len(), 3);
        if does_leave {
            rig.cache.evict(&other).await;
            keep_reading(60).await;
        } else {
            settle().await;
        }
        assert_eq!(rig.files().len(), 1 + usize::from(!does_leave));
    }
}
