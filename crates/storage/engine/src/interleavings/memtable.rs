//! Readers of a memtable take no lock, while one thread inserts records and another cuts chains.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};

use tidewell_types::{Lsn, PAGE_BYTES, PageNo, Redo, SyntheticRedo};

use super::{empty_layer, explore, increments, page_after, spawn};
use crate::memtable::{CarryOver, LONG_CHAIN, Memtable};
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

fn layer_after_a_chain_of(page: PageNo, records: u8) -> Arc<Memtable> {
    let carry_over = CarryOver::of_chain(page, records);
    Arc::new(Memtable::new(Lsn(0), carry_over, &Default::default(), &Default::default()))
}

/// Adds an image at `lsn`. The page has an increment at every position.
fn cut(layer: &Memtable, lsn: u64) {
    layer.cut(PAGE, Lsn(lsn), &SyntheticRedo.base_of(&page_after(1..=lsn)));
}

#[test]
fn a_read_is_exact_while_later_versions_of_its_page_are_inserted() {
    // The next version begins a page's history, begins a new segment, or goes into one that has room.
    for earlier in 0..4 {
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
    // The cut has its place already, or gets it from the next insertion, or makes it itself.
    for (inserted, read_at) in [(3, 1), (3, 2), (3, 3), (2, 2)] {
        explore(move || {
            let layer = layer_after_a_chain_of(PAGE, LONG_CHAIN - 2);
            insert(&layer, 1..=inserted);
            let [read, extended] = [layer.clone(), layer.clone()];
            let others = [
                spawn(move || check(&read, PAGE, read_at, 1..=read_at)),
                spawn(move || insert(&extended, [inserted + 1])),
            ];
            cut(&layer, 2);
            others.into_iter().for_each(|thread| thread.join().unwrap());
            check(&layer, PAGE, 4, 1..=inserted + 1);
            assert!(layer.chain(PAGE, Lsn(0), Lsn(4)).unwrap().has_base);
        });
    }
}
