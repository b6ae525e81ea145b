//! Requests that are valid and as costly as a client can make them. Each must leave the thread to
//! other tenants after a bounded amount of work, and an append must still be all or nothing.
//!
//! Work is counted and not timed: as calls of the redo, and as memory that the log gains.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::poll;
use tidewell_types::{
    Change, Entry, ErrorCode, Generation, Lsn, PAGE_BYTES, PageNo, TenantSettings,
};
use tokio::runtime::Handle;
use tokio::task::yield_now;
use tokio::time::timeout;

use crate::checked::{Checked, WAIT, read, refusal};
use crate::model::Changes;
use crate::server::{HOUR, Server, Setup, is_layer_read, settle, simulate};

const RECORDS: u64 = 200_000;
/// Several jobs of one tenant may each have a turn in a row. A flush's turn is the longest, with
/// 64 KiB of records.
const MOST_CALLS_PER_TURN: u64 = 12_000;
const MOST_BYTES_PER_TURN: u64 = 4 << 20;

fn server() -> Server {
    Server::new(Setup::manual().without_disk())
}

/// Runs `work` on a thread that another task shares, and asserts that this task gets its turns.
async fn in_short_turns<T>(server: &Server, work: impl Future<Output = T>) -> T {
    in_turns_of_at_most(MOST_CALLS_PER_TURN, || server.redo.calls(), work).await
}

async fn in_turns_of_at_most<T>(
    most: u64,
    done_so_far: impl Fn() -> u64,
    work: impl Future<Output = T>,
) -> T {
    let mut work = pin!(work);
    loop {
        let before = done_so_far();
        let polled = poll!(&mut work);
        // This yields, and keeps the clock going although a task is always ready.
        tokio::time::advance(Duration::from_millis(1)).await;
        let done = done_so_far().saturating_sub(before);
        assert!(done <= most, "{done} in one turn, where {most} are allowed");
        if let Poll::Ready(output) = polled {
            return output;
        }
    }
}

/// Small changes that each leave a trace, dealt to `pages` pages in turn.
fn additions(records: u64, pages: u64, per_entry: usize) -> Vec<Changes> {
    let add = |value| Change::Add { offset: (value % 1000 * 8) as u16, value };
    let changes: Changes = (0..records).map(|at| (PageNo(at % pages), add(at))).collect();
    changes.chunks(per_entry).map(<[_]>::to_vec).collect()
}

async fn check_ends_and_middle(checked: &Checked) {
    for lsn in [2, checked.tip().0 / 2, checked.tip().0] {
        checked.try_check(PageNo(0), Lsn(lsn)).await.unwrap();
    }
}

#[test]
fn a_huge_append_of_any_shape_is_ingested_read_and_flushed_in_short_turns() {
    let shapes =
        [(1, 1), (1, 112), (1, RECORDS), (1000, RECORDS), (RECORDS, 1), (RECORDS, RECORDS)];
    for (pages, per_entry) in shapes {
        for has_base in [true, false] {
            simulate(async {
                let server = server();
                let mut checked = Checked::create(&server, "a").await;
                if has_base {
                    checked.fill([0]).await;
                }
                let life = async {
                    // Inserting a record does not call the redo, but it takes memory.
                    let append = checked.append(additions(RECORDS, pages, per_entry as usize));
                    let memory_bytes = || server.host.usage().log_memory_bytes;
                    in_turns_of_at_most(MOST_BYTES_PER_TURN, memory_bytes, append).await;
                    check_ends_and_middle(&checked).await;
                    checked.flush().await;
                    check_ends_and_middle(&checked).await;
                };
                in_short_turns(&server, life).await;
                in_short_turns(&server, settle()).await;
                check_ends_and_middle(&checked).await;
            });
        }
    }
}

#[test]
fn a_small_append_that_completes_many_long_chains_cuts_them_in_short_turns() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..500).await;
        checked.append(additions(500 * 111, 500, 500)).await;
        in_short_turns(&server, checked.touch(0..500)).await;
        in_short_turns(&server, settle()).await;
        assert_eq!(server.metric("inline_images_total"), 500);
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn the_cuts_of_one_append_take_at_most_a_quarter_of_the_memory_for_log() {
    simulate(async {
        const LOG_MEMORY_BYTES: u64 = 64 << 20;
        let setup = Setup::manual().with(|config| config.log_memory_bytes = LOG_MEMORY_BYTES);
        let server = Server::new(setup.without_disk());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([0]).await;
        checked.append(additions(3000 * 112, 1, 112)).await;
        let cut_bytes = server.metric("inline_images_total") * PAGE_BYTES as u64;
        assert!((LOG_MEMORY_BYTES / 8..=LOG_MEMORY_BYTES / 4).contains(&cut_bytes), "{cut_bytes}");
        check_ends_and_middle(&checked).await;
    });
}

#[test]
fn a_read_of_the_most_pages_with_the_longest_cut_chains_takes_short_turns() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..256).await;
        let (pages, filled) = (checked.model.pages(), checked.tip());
        checked.append(additions(256 * 111, 256, 256)).await;
        let check = async || {
            let found = in_short_turns(&server, read(&checked.tenant, &pages, checked.tip())).await;
            let expected = pages.iter().map(|&page| checked.model.page(page, checked.tip()));
            assert!(expected.eq(found.unwrap()));
        };
        // From cached pages, from the memtable, and from files.
        checked.check_at(filled).await;
        check().await;
        checked.tenant.evict().await;
        check().await;
        checked.flush().await;
        checked.tenant.evict().await;
        check().await;
    });
}

#[test]
fn a_compaction_of_the_smallest_records_takes_short_turns() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        checked.append(additions(RECORDS, 1, RECORDS as usize)).await;
        checked.flush().await;
        // Without cached pages, the images have to come from a scan of the layers.
        checked.tenant.evict().await;
        settle().await;
        in_turns_of_at_most(6000, || server.redo.calls(), checked.compact()).await;
        checked.try_check(PageNo(0), checked.tip()).await.unwrap();
    });
}

#[test]
fn a_chain_that_was_saved_uncut_is_read_exactly_and_in_short_turns() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([0]).await;
        checked.flush().await;
        checked.tenant.evict().await;
        let bases = server.bucket.hold(is_layer_read);
        checked.append(additions(RECORDS, 1, 100)).await;
        checked.flush().await;
        assert_eq!(server.metric("inline_images_total"), 0);
        bases.release();
        settle().await;
        checked.tenant.evict().await;
        in_short_turns(&server, check_ends_and_middle(&checked)).await;
    });
}

#[test]
fn a_page_that_is_kept_below_an_uncut_chain_is_not_left_behind_when_its_layer_retires() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([0]).await;
        checked.touch([0]).await;
        checked.flush().await;
        settle().await;
        checked.tenant.evict().await;
        checked.check_at(checked.tip()).await;
        assert!(checked.tenant.has_cached(checked.tip(), &[PageNo(0)]));
        server.cache.evict(&checked.tenant.layers()[0].layer).await;
        // No cut is made from a page that a reader has computed, and the store withholds the base.
        let bases = server.bucket.hold(is_layer_read);
        checked.append(additions(RECORDS, 1, RECORDS as usize)).await;
        let life = async {
            checked.flush().await;
            settle().await;
            assert_eq!(server.metric("inline_images_total"), 0);
            bases.release();
            checked.check_at(checked.tip()).await;
        };
        in_short_turns(&server, life).await;
    });
}

/// Gives each of `pages` one record of nearly a block.
async fn patch_widely(checked: &mut Checked, pages: u64) {
    let patch = Change::Patch { offset: 0, data: vec![checked.tip().0 as u8 + 1; 8000] };
    checked.append(vec![(0..pages).map(|page| (PageNo(page), patch.clone())).collect()]).await;
}

async fn ask_for_tiny_layers(checked: &Checked) {
    let settings = TenantSettings { layer_bytes: Some(1), ..Default::default() };
    checked.tenant.configure(settings, None).await.unwrap();
}

#[test]
fn a_thousand_tiny_layers_are_flushed_and_evicted_in_short_turns() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        patch_widely(&mut checked, 2000).await;
        ask_for_tiny_layers(&checked).await;
        in_turns_of_at_most(100, || server.redo.calls(), checked.flush()).await;
        assert!(checked.tenant.layers().len() >= 1000);

        let index_bytes = server.cache.index_bytes();
        let evicted = || index_bytes - server.cache.index_bytes();
        in_turns_of_at_most(index_bytes / 8, evicted, checked.tenant.evict()).await;
        assert_eq!(server.cache.index_bytes(), 0);
        checked.try_check(PageNo(1999), checked.tip()).await.unwrap();
    });
}

#[test]
fn a_cold_read_that_needs_a_thousand_layers_fetches_only_some_at_once() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        ask_for_tiny_layers(&checked).await;
        for _ in 0..8 {
            patch_widely(&mut checked, 256).await;
            checked.flush().await;
        }
        settle().await;
        checked.tenant.evict().await;
        assert!(checked.tenant.layers().len() >= 1000);

        let (store, pages) = (server.bucket.hold(is_layer_read), checked.model.pages());
        let mut reading = pin!(read(&checked.tenant, &pages, checked.tip()));
        let tasks = || Handle::current().metrics().num_alive_tasks();
        let tasks_before = tasks();
        assert!(timeout(Duration::from_millis(100), &mut reading).await.is_err());
        // A fetch has a task for its table and one for its download.
        let started = tasks() - tasks_before;
        assert!((100..=2 * 256).contains(&started), "{started} tasks");
        store.release();
        let expected = pages.iter().map(|&page| checked.model.page(page, checked.tip()));
        assert!(expected.eq(reading.await.unwrap()));
    });
}

fn encode(after: Lsn, entries: Vec<Changes>) -> (Vec<Entry<Vec<u8>>>, Vec<u8>) {
    let entries =
        (after.0 + 1..).zip(entries).map(|(lsn, changes)| Entry { lsn: Lsn(lsn), changes });
    let (entries, mut encoded): (Vec<_>, _) = (entries.collect(), Vec::new());
    entries.iter().for_each(|entry| entry.encode(&mut encoded).unwrap());
    (entries, encoded)
}

#[test]
fn an_append_that_is_half_inserted_is_not_seen_flushed_or_overtaken_and_outlives_its_caller() {
    simulate(async {
        // No flush by age may stand in for the one that is asked for during the append.
        let setup = Setup::manual().with(|config| config.max_undurable_age = 1_000_000 * HOUR);
        let mut server = Server::new(setup.without_disk());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..3).await;
        let (before, tenant) = (checked.end(), checked.tenant.clone());
        let (entries, encoded) = encode(before.lsn, additions(RECORDS, 3, 7));
        let memory_before = server.host.usage().log_memory_bytes;
        let mut append = Box::pin(tenant.append(before.lsn, None, &encoded, WAIT));
        while server.host.usage().log_memory_bytes < memory_before + (1 << 20) {
            assert!(poll!(&mut append).is_pending());
            yield_now().await;
        }
        drop(append);

        let mut flush = pin!(tenant.flush(Some(before), WAIT));
        assert!(poll!(&mut flush).is_pending());
        checked.check_at(before.lsn).await;
        assert_eq!(tenant.progress().ingested, before);
        let rival = encode(before.lsn, checked.deltas([0])).1;
        assert_eq!(
            refusal(tenant.append(before.lsn, None, &rival, WAIT).await),
            ErrorCode::Conflict
        );

        let durable = flush.await.unwrap().durable;
        assert_eq!(durable.lsn, entries[entries.len() - 1].lsn);
        entries.into_iter().for_each(|entry| checked.model.push(entry));
        server.wipe();
        let attach = server.host.attach_alone("a".parse().unwrap(), Generation(2), None);
        checked.tenant = attach.await.unwrap();
        for lsn in [before.lsn, Lsn(durable.lsn.0 / 2), durable.lsn] {
            checked.check_at(lsn).await;
        }
    });
}

#[test]
fn a_huge_append_whose_last_entry_is_cut_short_leaves_nothing() {
    simulate(async {
        let server = server();
        let checked = Checked::create(&server, "a").await;
        let encoded = encode(Lsn(0), additions(10 * 1024 + 1, 1, 10 * 1024 + 1)).1;
        // The log then ends with a whole batch, in an entry that announced one more change.
        let whole_changes = &encoded[..encoded.len() - 21];
        let refused = checked.tenant.append(Lsn(0), None, whole_changes, WAIT).await;
        assert_eq!(refusal(refused), ErrorCode::Invalid);
        assert_eq!(server.host.usage().log_memory_bytes, 0);
    });
}
