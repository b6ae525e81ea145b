//! Tiny layers share files, and still come, go and rot one at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;

use tidewell_cache::size_class;
use tidewell_layer::Layer;

use crate::rig::{Rig, SMALL, settle};

const LAYERS: u8 = 40;

async fn tiny_layers(rig: &Rig) -> Vec<Arc<Layer>> {
    let mut layers = Vec::new();
    for number in 0..LAYERS {
        layers.push(rig.local(number, 1).await);
    }
    layers
}

fn inodes(rig: &Rig) -> u64 {
    let inodes = rig.files().into_iter().map(|path| fs::metadata(path).unwrap().ino());
    inodes.collect::<BTreeSet<_>>().len() as u64
}

/// For each name, how many names its file has.
fn members(rig: &Rig) -> BTreeMap<PathBuf, u64> {
    rig.files().into_iter().map(|path| (path.clone(), path.metadata().unwrap().nlink())).collect()
}

/// Reads every layer as a tenant would, and says how many of them needed the store.
async fn read_all(rig: &Rig, layers: &[Arc<Layer>]) -> usize {
    rig.cache.load_bundled(layers.iter(), layers.iter()).await;
    let mut remote = 0;
    for layer in layers {
        remote += usize::from(rig.read(layer, 0).await.unwrap());
    }
    remote
}

#[tokio::test(start_paused = true)]
async fn readers_after_a_restart_take_one_transfer_for_each_bundle_between_them() {
    let mut rig = Rig::new();
    let layers = tiny_layers(&rig).await;
    let used_bytes = rig.cache.disk_bytes();
    rig.restart().await;
    assert_eq!((rig.files().len(), rig.cache.disk_bytes()), (LAYERS.into(), used_bytes));
    let load = || rig.cache.load_bundled(layers.iter(), layers.iter());
    tokio::join!(load(), load());
    // The first layer has a file of its own.
    assert_eq!(rig.counter("disk_reads"), inodes(&rig) - 1);
    assert!(inodes(&rig) <= 6);
    for layer in &layers[1..] {
        let table = rig.cache.table_cached(layer).unwrap();
        assert!(
            rig.cache
                .block_cached(layer, &tidewell_cache::TableExcerpt::new(&table, 0..1), 0)
                .is_some()
        );
    }
    assert_eq!(read_all(&rig, &layers).await, 0);
    rig.assert_accounted_for(&Vec::from_iter(&layers)).await;
}

#[tokio::test(start_paused = true)]
async fn a_bundle_takes_its_room_until_its_last_layer_has_gone() {
    let mut rig = Rig::new();
    let layers = tiny_layers(&rig).await;
    for layer in layers.iter().step_by(2) {
        rig.cache.evict(layer).await;
        assert!(rig.file_bytes() <= rig.cache.disk_bytes());
    }
    rig.restart().await;
    assert!(rig.file_bytes() <= rig.cache.disk_bytes());
    assert_eq!(read_all(&rig, &layers).await, usize::from(LAYERS / 2));
    rig.assert_accounted_for(&Vec::from_iter(&layers)).await;
}

#[tokio::test(start_paused = true)]
async fn damage_in_a_bundle_costs_only_the_layer_that_it_is_in() {
    let mut rig = Rig::new();
    let layers = tiny_layers(&rig).await;
    rig.restart().await;
    let first = rig.files().into_iter().find(|path| path.to_string_lossy().ends_with("-0"));
    File::options().write(true).open(first.unwrap()).unwrap().write_all_at(&[0; 9], 100).unwrap();
    assert_eq!((read_all(&rig, &layers).await, rig.counter("damaged_files")), (1, 1));
    rig.assert_accounted_for(&Vec::from_iter(&layers)).await;
}

#[tokio::test(start_paused = true)]
async fn a_layer_whose_bundle_has_been_erased_is_written_elsewhere() {
    let rig = Rig::new();
    for number in 0..2 {
        rig.local(number, 1).await;
    }
    rig.files().into_iter().for_each(|path| fs::remove_file(path).unwrap());
    let layer = rig.local(2, 1).await;
    assert_eq!(
        (rig.cache.local_bytes(&layer), rig.counter("failed_disk_writes")),
        (layer.bytes, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn room_is_made_by_emptying_bundles_and_not_by_thinning_them_all() {
    const LACKING_BYTES: u64 = 100 << 10;
    let mut rig = Rig::new();
    let mut layers = Vec::new();
    for number in 0..250 {
        layers.push(rig.local(number, 1).await);
    }
    settle().await;
    // What they take depends on the size of the disk's sectors.
    let large = rig.remote(255, SMALL + 20);
    rig.config.disk_bytes = rig.cache.disk_bytes() + size_class(large.bytes) - LACKING_BYTES;
    rig.restart().await;
    let before = members(&rig);
    rig.stage(255, SMALL + 20, false).await;
    settle().await;
    let kept = layers.iter().filter(|layer| rig.cache.local_bytes(layer) > 0).count();
    assert!((230..250).contains(&kept), "{kept} are left");
    for (path, count) in members(&rig) {
        assert!(before.get(&path).is_none_or(|&had| had == count), "{path:?} lost neighbours");
    }
    assert!(rig.cache.local_bytes(&large) > 0 && rig.file_bytes() <= rig.config.disk_bytes);
}

#[tokio::test(start_paused = true)]
async fn layers_that_are_written_at_once_never_share_a_slot() {
    let mut rig = Rig::new();
    let mut layers = vec![rig.local(0, 1).await, rig.local(1, 1).await];
    layers.extend(futures::future::join_all((2..LAYERS).map(|number| rig.local(number, 1))).await);
    rig.restart().await;
    assert_eq!((read_all(&rig, &layers).await, rig.counter("damaged_files")), (0, 0));
    rig.assert_accounted_for(&Vec::from_iter(&layers)).await;
}
