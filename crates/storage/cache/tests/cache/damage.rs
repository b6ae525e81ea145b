//! No copy is trusted: damage costs a fetch, or an error for just the reads that need those bytes.

use std::fs;
use std::path::Path;

use tidewell_cache::Error;
use tidewell_index::testing::Faults;

use crate::rig::{LARGE, Rig, SMALL, TINY, build, faults, settle};

/// Damages the first file of a layer of each size, and reads the layer until it is local again.
async fn assert_repaired(damage: impl Fn(&Path)) {
    for pages in [1, TINY, SMALL, LARGE] {
        let mut rig = Rig::new();
        let layer = rig.local(1, pages).await;
        let file = rig.files().remove(0);
        let intact = fs::read(&file).unwrap();
        rig.restart().await;
        damage(&file);

        assert!(rig.read(&layer, 0).await.unwrap(), "{pages} pages: the store was not asked");
        settle().await;
        assert_eq!(rig.counter("damaged_files"), 1);
        rig.cache.set_cache_limits(0, 0);
        rig.stampede(&layer, pages, 200).all_served().await;
        settle().await;
        assert!(fs::read(&file).unwrap() == intact, "{pages} pages: the file was not replaced");
        assert!(!rig.read(&layer, 0).await.unwrap());
        assert_eq!(rig.counter("damaged_files"), 1);
        rig.assert_accounted_for(&[&layer]).await;
    }
}

fn rewrite(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_is_noticed_counted_and_fetched_again() {
    assert_repaired(|path| rewrite(path, |bytes| bytes[100] ^= 4)).await;
}

#[tokio::test(start_paused = true)]
async fn a_truncated_file_is_noticed_counted_and_fetched_again() {
    assert_repaired(|path| rewrite(path, |bytes| bytes.truncate(5000))).await;
    assert_repaired(|path| rewrite(path, Vec::clear)).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_of_the_right_size_full_of_garbage_is_noticed_counted_and_fetched_again() {
    assert_repaired(|path| rewrite(path, |bytes| fastrand::Rng::with_seed(1).fill(bytes))).await;
    assert_repaired(|path| rewrite(path, |bytes| bytes.fill(0))).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_has_vanished_is_noticed_counted_and_fetched_again() {
    assert_repaired(|path| fs::remove_file(path).unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn an_intact_file_under_another_layers_name_is_not_trusted() {
    let rig = Rig::new();
    let layer = rig.local(1, SMALL).await;
    rig.local(2, SMALL).await;
    let files = rig.files();
    fs::copy(&files[1], &files[0]).unwrap();
    assert!(rig.read(&layer, 5).await.unwrap());
    assert_eq!(rig.counter("damaged_files"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_object_is_corrupt_for_the_reads_that_need_the_damaged_block_and_no_others() {
    for pages in [TINY, SMALL, LARGE] {
        let rig = Rig::new();
        let layer = rig.remote(1, pages);
        let key = layer.object.to_string();
        let intact = rig.bucket.object(&key).unwrap();
        let mut damaged = intact.to_vec();
        damaged[2 * 8192 + 4000] ^= 1;
        rig.bucket.plant(&key, damaged);

        // The second round finds whatever the first has left in the cache.
        for _ in 0..2 {
            let reads = (0..pages).map(|page| tokio::spawn(rig.read(&layer, page)));
            for (page, outcome) in
                crate::rig::Stampede(reads.collect()).outcomes().await.iter().enumerate()
            {
                match page {
                    2 => assert!(matches!(outcome, Err(Error::Corrupt(..))), "{outcome:?}"),
                    _ => assert!(outcome.is_ok(), "page {page}: {outcome:?}"),
                }
            }
            settle().await;
        }
        rig.bucket.plant(&key, intact);
        rig.read(&layer, 2).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn damage_on_the_way_is_never_served_and_never_called_corrupt() {
    let rig = Rig::with(|config| config.cache_bytes = 0);
    let layer = rig.remote(1, SMALL);
    rig.bucket.set_faults(Faults { corrupt: 1.0, ..faults() });
    for page in 0..SMALL {
        let outcome = rig.read(&layer, page).await;
        assert!(matches!(outcome, Ok(_) | Err(Error::Unavailable(_))), "{outcome:?}");
    }
    rig.bucket.set_faults(faults());
    for page in 0..SMALL {
        rig.read(&layer, page).await.unwrap();
    }
}

/// A download is not checked until it is read, so a damaged file does not prove a bad disk.
#[tokio::test(start_paused = true)]
async fn a_download_that_was_garbled_is_dropped_from_the_disk_by_the_read_that_meets_it() {
    let rig = Rig::with(|config| config.cache_bytes = 0);
    let layer = rig.remote(1, SMALL);
    rig.bucket.set_faults(Faults { corrupt: 1.0, corrupt_first_bit: true, ..faults() });
    rig.read(&layer, SMALL - 1).await.unwrap();
    settle().await;
    rig.bucket.set_faults(faults());
    assert_eq!((rig.files().len(), rig.counter("damaged_files")), (1, 0));
    assert!(rig.read(&layer, 0).await.unwrap(), "the store was not asked");
    assert_eq!(rig.counter("damaged_files"), 1);
}

#[tokio::test(start_paused = true)]
async fn a_sound_layer_is_not_corrupt_even_if_every_reply_is_garbled_in_the_same_way() {
    for pages in [TINY, SMALL, LARGE] {
        let rig = Rig::with(|config| config.cache_bytes = 0);
        let layer = rig.remote(1, pages);
        rig.bucket.set_faults(Faults { corrupt: 1.0, corrupt_first_bit: true, ..faults() });
        let outcome = rig.read(&layer, 0).await;
        assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
        rig.bucket.set_faults(faults());
        rig.read(&layer, 0).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_object_is_an_error() {
    let rig = Rig::new();
    let layer = rig.remote(1, LARGE);
    rig.bucket.lose(&layer.object.to_string());
    for outcome in rig.stampede(&layer, LARGE, 200).outcomes().await {
        assert!(matches!(outcome, Err(Error::Missing(_))), "{outcome:?}");
    }
    rig.assert_accounted_for(&[&layer]).await;
}

#[tokio::test(start_paused = true)]
async fn a_layer_is_read_and_uploaded_from_memory_until_it_is_in_the_store() {
    let rig = Rig::with(|config| (config.cache_bytes, config.buffer_bytes) = (0, 0));
    let staged = rig.stage(1, LARGE, true).await;
    assert_eq!(rig.files().len(), 4);
    rig.files().iter().for_each(|file| rewrite(file, |bytes| bytes.fill(4)));
    rig.stampede(staged.layer(), LARGE, 200).all_served().await;
    assert_eq!(Vec::from_iter(staged.pieces()).concat(), build(1, LARGE).rest);
    assert_eq!(rig.counter("disk_reads"), 0);
    assert_eq!(rig.cache.unuploaded_bytes(), staged.layer().bytes);
}

#[tokio::test(start_paused = true)]
async fn a_directory_with_the_name_of_a_file_that_must_go_does_not_stop_a_start() {
    let mut rig = Rig::new();
    let layer = rig.local(1, SMALL).await;
    for path in rig.files() {
        std::fs::remove_file(&path).unwrap();
        std::fs::create_dir(&path).unwrap();
    }
    rig.config.disk_bytes = 0;
    rig.restart().await;
    assert_eq!(rig.cache.local_bytes(&layer), 0);
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_the_version_of_a_local_copy_is_not_blamed_on_the_store() {
    for bit in [1, 2] {
        let mut rig = Rig::new();
        let layer = rig.local(1, SMALL).await;
        let path = rig.files().remove(0);
        let mut bytes = fs::read(&path).unwrap();
        // A layer ends with four bytes of version and eight of magic.
        bytes[layer.bytes as usize - 12] ^= bit;
        fs::write(&path, bytes).unwrap();
        rig.restart().await;
        rig.read(&layer, 0).await.unwrap();
        assert_eq!(rig.counter("damaged_files"), 1);
    }
}
