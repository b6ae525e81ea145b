//! Readers of a memtable take no lock, while one thread inserts records and another cuts chains.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};

use tidewell_types::{Lsn, PAGE_BYTES, PageNo, Redo, SyntheticRedo};

use super::{empty_layer, explore, increments, page_after, spawn};
use crate::memtable::Memtable;
use crate::sync::AtomicU64;

const PAGE: PageNo = PageNo(7);

/// Asserts that `page` at `lsn` has had exactly the increments at `expected`.
fn check(layer: &Memtable, page: PageNo, lsn: u64, expected: impl IntoIterator<Item = u64>) {
    let mut found = [0; PAGE_BYTES];
    if let Some(chain) = layer.chain(page, Lsn(0), Lsn(lsn)) {
        layer.apply(&SyntheticRedo, page, &chain.versions, &mut found);
    }
    assert!(found == page_after(expected), "page {page} at {lsn} begins with {:?}", &found[..16]);
}

fn insert(layer: &Memtable, lsns: impl IntoIterator<Item = u64>) {
    layer.insert(&increments(lsns.into_iter().map(|lsn| (PAGE, lsn))));
}

/// Replaces the version at `lsn` by an image. The page has an increment at every position.
fn cut(layer: &Memtable, lsn: u64) {
    layer.cut(PAGE, Lsn(lsn), &SyntheticRedo.base_of(&page_after(1..=lsn)));
}

#[test]
fn a_read_is_exact_while_later_versions_of_its_page_are_inserted() {
    // The next version begins a page's history, begins a new run, or goes into a run that has room.
    for earlier in 0..3 {
        explore(move || {
            let (layer, ingested) = (empty_layer(0), Arc::new(AtomicU64::new(earlier)));
            insert(&layer, 1..=earlier);
            let (shared, lsn_waiters) = (layer.clone(), ingested.clone());
            let reader = spawn(move || {
                let lsn = lsn_waiters.load(Acquire);
                check(&shared, PAGE, lsn, 1..=lsn);
            });
            for lsn in earlier + 1..=earlier + 2 {
                insert(&layer, [lsn]);
                ingested.store(lsn, Release);
            }
            reader.join().unwrap();
        });
    }
}

#[test]
fn a_read_is_exact_while_other_pages_are_inserted_and_the_directory_grows() {
    explore(|| {
        let (layer, ingested) = (empty_layer(0), Arc::new(AtomicU64::new(1)));
        insert(&layer, [1]);
        let (shared, lsn_waiters) = (layer.clone(), ingested.clone());
        let reader = spawn(move || {
            let lsn = lsn_waiters.load(Acquire);
            check(&shared, PAGE, lsn, [1, 5].into_iter().filter(|&it| it <= lsn));
            check(&shared, PageNo(0), lsn, [4].into_iter().filter(|&it| it <= lsn));
        });
        // A new directory has room for two pages.
        layer.insert(&increments([(PageNo(1), 2), (PageNo(2), 3), (PageNo(0), 4), (PAGE, 5)]));
        ingested.store(5, Release);
        reader.join().unwrap();
    });
}

#[test]
fn a_read_is_exact_while_its_chain_is_cut_and_extended() {
    for read_at in 1..=3 {
        explore(move || {
            let layer = empty_layer(0);
            insert(&layer, 1..=3);
            let [read, extended] = [layer.clone(), layer.clone()];
            let others = [
                spawn(move || check(&read, PAGE, read_at, 1..=read_at)),
                spawn(move || insert(&extended, [4])),
            ];
            cut(&layer, 2);
            others.into_iter().for_each(|thread| thread.join().unwrap());
            check(&layer, PAGE, 4, 1..=4);
        });
    }
}
