//! Runs the page table under the model checker `loom`.
//!
//! Loom tries every order in which the threads can take their locks and use their atomics, and lets
//! each load see any older value that its memory ordering allows. So these tests do not depend on luck.
//! Run them with `cargo test -p tidewell-pages --features loom --lib`.
//!
//! The change at each LSN adds 1 to that byte of the page, so a page shows which changes it lacks, and
//! which it has had twice. The layers have every LSN that has been noted as flushed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use loom::thread::{Builder, JoinHandle};
use tidewell_resources::ChunkPool;
use tidewell_types::{Change, Lsn, PAGE_BYTES, Page, PageNo, Redo, SyntheticRedo};

use crate::*;

/// An order is tried if it stops a thread that could go on at most this often.
/// `LOOM_MAX_PREEMPTIONS` overrides it.
const PREEMPTIONS: usize = 2;
/// Pages live on the stack, and loom's default is too small for them.
const STACK_WORDS: usize = 32 << 10;
const PAGE: PageNo = PageNo(7);
const ALL_PAGES: std::ops::RangeInclusive<PageNo> = PageNo(0)..=PageNo(u64::MAX);

/// Runs `scenario` in every order, on an empty table whose layers end at `flushed`.
fn explore(flushed: u64, scenario: fn(Arc<PageTable>)) {
    let mut model = loom::model::Builder::new();
    model.preemption_bound.get_or_insert(PREEMPTIONS);
    model.max_branches = 10_000;
    let orders = Arc::new(AtomicUsize::new(0));
    let counted = orders.clone();
    model.check(move || {
        counted.fetch_add(1, Relaxed);
        let table = PageTable::new(&PagePool::new(ChunkPool::default(), 1, 1), Lsn(flushed));
        spawn(&Arc::new(table), move |table| scenario(table.clone())).join().unwrap();
    });
    assert!(orders.load(Relaxed) > 10);
}

fn spawn(
    table: &Arc<PageTable>,
    work: impl FnOnce(&Arc<PageTable>) + Send + 'static,
) -> JoinHandle<()> {
    let table = table.clone();
    Builder::new().stack_size(STACK_WORDS).spawn(move || work(&table)).unwrap()
}

fn join<const THREADS: usize>(threads: [JoinHandle<()>; THREADS]) {
    threads.into_iter().for_each(|thread| thread.join().unwrap());
}

fn change_at(lsn: u64) -> Vec<u8> {
    let mut record = Vec::new();
    Change::<&[u8]>::Add { offset: lsn as u16, value: 1 }.encode(&mut record);
    record
}

fn page_at(lsn: u64) -> Page {
    std::array::from_fn(|byte| (1..=lsn).contains(&(byte as u64)).into())
}

fn append(table: &PageTable, lsn: u64) {
    let (record, mut batch) = (change_at(lsn), Batch::default());
    batch.push_record(PAGE, Lsn(lsn), &record, &record);
    table.insert(batch, &record, (&mut PageSet::default(), Lsn(0)));
}

fn put(table: &PageTable, lsn: u64, kind: BaseKind) {
    let base = table.pool.pack_base(&SyntheticRedo.base_of(&page_at(lsn)));
    table.put_base(PAGE, Lsn(lsn), kind, base).unwrap();
}

fn put_as_read(table: &PageTable, lsn: u64) {
    put(table, lsn, BaseKind::Read { changed_at: Lsn(lsn), records: 1, is_computed: false });
}

/// Reads the page as the engine does.
fn check_read(table: &PageTable, lsn: u64) {
    let (mut page, mut from) = ([9; PAGE_BYTES], Cursor::Base);
    loop {
        let apply =
            |it: tidewell_layer::Version| it.record.apply(&SyntheticRedo, &mut page).unwrap();
        from = match table.walk(PAGE, from, Lsn(lsn), apply).unwrap() {
            Walk::Done => return assert!(page == page_at(lsn), "at {lsn}: {:?}", &page[..6]),
            Walk::More(next) => next,
            Walk::Lacks(at) => {
                assert!(at <= table.flushed(), "the layers do not have {at}");
                page = page_at(at.0);
                put_as_read(table, at.0);
                Cursor::After(at)
            }
        };
    }
}

fn evict_all(table: &PageTable) {
    table.pool.evict(0, 0);
}

#[test]
fn a_read_is_exact_beside_an_append_a_cut_a_flush_a_trim_and_an_eviction() {
    explore(1, |table| {
        // The hand looks at unflushed tails only in a table that has flushed ones too.
        table.count_tails(1 << 20);
        append(&table, 2);
        let writer = spawn(&table, |table| {
            append(table, 3);
            put(table, 3, BaseKind::Materialized);
            table.note_flushed(Lsn(3));
            table.note_passed(Lsn(3));
            table.trim(LeafNo::of(PAGE), [PAGE].into_iter());
            append(table, 4);
        });
        let (reader, hand) =
            (spawn(&table, |it| check_read(it, 2)), spawn(&table, |it| evict_all(it)));
        join([writer, reader, hand]);
        check_read(&table, 4);
    });
}

#[test]
fn a_late_read_is_exact_beside_an_image_job_and_its_fold() {
    explore(1, |table| {
        (2..=4).for_each(|lsn| append(&table, lsn));
        table.note_flushed(Lsn(3));
        let job = spawn(&table, |table| {
            put(table, 3, BaseKind::Image);
            table.fold(LeafNo::of(PAGE), Lsn(3)).unwrap();
        });
        join([job, spawn(&table, |it| check_read(it, 2)), spawn(&table, |it| check_read(it, 4))]);
        check_read(&table, 4);
    });
}

#[test]
fn a_slow_read_leaves_no_page_in_a_table_that_the_log_has_passed_by() {
    explore(1, |table| {
        let writer = spawn(&table, |table| {
            table.raise_floor(Lsn(2));
            table.leaves(ALL_PAGES).for_each(|leaf| table.forget(leaf, Lsn(1)).unwrap());
            table.note_flushed(Lsn(2));
        });
        join([writer, spawn(&table, |table| put_as_read(table, 1))]);
        check_read(&table, 2);
    });
}

#[test]
fn a_list_of_changed_pages_is_whole_if_the_floor_is_still_low_afterwards() {
    explore(1, |table| {
        append(&table, 2);
        table.note_flushed(Lsn(2));
        let job = spawn(&table, |table| {
            let mut changed = Vec::new();
            table.leaves(ALL_PAGES).for_each(|leaf| table.find_changed(leaf, Lsn(1), &mut changed));
            assert!(changed == [PAGE] || table.floor() > Lsn(1));
        });
        join([job, spawn(&table, |table| evict_all(table))]);
    });
}

#[test]
fn a_load_of_tails_does_not_lower_the_floor_past_what_was_evicted_meanwhile() {
    explore(3, |table| {
        let load = spawn(&table, |table| {
            let (floor, mut tail) = (table.begin_load(), LoadedTail::above(Lsn(1)));
            (2..=3).for_each(|lsn| tail.push(&table.pool, Lsn(lsn), &change_at(lsn)));
            table.load(PAGE, floor, tail).unwrap();
            table.finish_load(Lsn(1));
        });
        join([load, spawn(&table, |it| evict_all(it)), spawn(&table, |it| check_read(it, 3))]);
        check_read(&table, 3);
    });
}
