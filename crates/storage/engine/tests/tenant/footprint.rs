//! What flushes and idle tenants keep in memory is bounded and counted. The allocator is the judge.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::future::try_join_all;
use tidewell_types::{
    Change, Entry, Error, ErrorCode, Lsn, PAGE_BYTES, PageNo, Retention, TenantSettings,
};
use tokio::time::{sleep, timeout};

use crate::checked::{Checked, WAIT};
use crate::server::{
    MINUTE, SECOND, Server, Setup, is_layer_read, is_layer_write, settle, simulate,
};
use crate::timed_disk::TimedDisk;

const MB: i64 = 1 << 20;
const LOG_BYTES: i64 = 4 * MB;

thread_local!(pub static ALLOCATED_BYTES: Cell<i64> = const { Cell::new(0) });

/// Counts for each thread. Under [`simulate`], and with a [`TimedDisk`], a test has only one.
struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: every call is passed on unchanged to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as i64);
        // SAFETY: the caller's guarantees are those that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size() as i64);
        // SAFETY: `pointer` came from `System`, with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn small_server() -> Setup {
    let wrap_files = |files| TimedDisk::wrap(files, Duration::ZERO);
    Setup { wrap_files, ..Setup::manual() }
        .without_cache()
        .with(|config| config.log_memory_bytes = LOG_BYTES as u64)
}

async fn create(server: &Server, count: usize) -> Vec<Checked> {
    let mut tenants = Vec::new();
    for number in 0..count {
        tenants.push(Checked::create(server, &format!("t{number}")).await);
    }
    settle().await;
    tenants
}

async fn patch(checked: &Checked, pages: impl IntoIterator<Item = u64>) -> Result<(), Error> {
    append(checked, pages, Change::Patch { offset: 0, data: vec![1] }).await
}

/// Makes `change` to each of `pages`, behind the back of the model, which would take memory too.
async fn append(
    checked: &Checked,
    pages: impl IntoIterator<Item = u64>,
    change: Change<Vec<u8>>,
) -> Result<(), Error> {
    let change = |page| (PageNo(page), change.clone());
    let (end, mut encoded) = (checked.tenant.progress().ingested, Vec::new());
    let changes = pages.into_iter().map(change).collect();
    Entry { lsn: Lsn(end.lsn.0 + 1), changes }.encode(&mut encoded).unwrap();
    checked.tenant.append(end.lsn, Some(end.digest), &encoded, Duration::ZERO).await.map(drop)
}

/// Fails unless what has been allocated since `before` is within the log's budget, and is counted.
fn assert_counted(server: &Server, before: i64) {
    drop(server.bucket.take_log());
    let taken = ALLOCATED_BYTES.get() - before;
    let counted = server.host.usage().log_memory_bytes as i64;
    assert!(taken <= counted + MB / 2, "{taken} bytes are taken, and {counted} are counted");
    assert!(counted <= LOG_BYTES, "{counted} bytes are counted");
}

async fn assert_all_becomes_durable(server: &Server, tenants: &[Checked]) {
    server.bucket.set_down(false);
    // This is less than the period of the flush timer.
    settle().await;
    for checked in tenants {
        let progress = checked.tenant.progress();
        assert_eq!(progress.durable, progress.ingested);
    }
    assert_eq!(server.host.usage().log_memory_bytes, 0);
}

#[test]
fn modest_tenants_write_through_an_hours_outage_within_the_logs_memory() {
    simulate(async {
        let server = Server::new(small_server());
        let tenants = create(&server, 100).await;
        server.bucket.set_down(true);
        let before = ALLOCATED_BYTES.get();
        for _ in 0..60 {
            for checked in &tenants {
                patch(checked, [0]).await.unwrap();
            }
            sleep(MINUTE).await;
            assert_counted(&server, before);
        }
        assert_all_becomes_durable(&server, &tenants).await;
    });
}

#[test]
fn flushes_that_are_asked_for_in_an_outage_stay_within_the_logs_memory() {
    simulate(async {
        let server = Server::new(small_server());
        let tenants = create(&server, 200).await;
        server.bucket.set_down(true);
        let before = ALLOCATED_BYTES.get();
        for _ in 0..10 {
            for checked in &tenants {
                drop(patch(checked, [0]).await);
                drop(checked.tenant.flush(None, Duration::ZERO).await);
            }
            sleep(MINUTE).await;
            assert_counted(&server, before);
        }
        assert_all_becomes_durable(&server, &tenants).await;
    });
}

#[test]
fn tiny_appends_in_an_outage_stay_within_the_logs_memory_and_hold_only_their_tenant() {
    simulate(async {
        let server = Server::new(small_server());
        let tenants = create(&server, 2).await;
        server.bucket.set_down(true);
        let before = ALLOCATED_BYTES.get();
        for _ in 0..200 {
            for _ in 0..1000 {
                drop(patch(&tenants[0], [0]).await);
            }
            sleep(SECOND).await;
            assert_counted(&server, before);
        }
        assert_eq!(patch(&tenants[0], [0]).await.unwrap_err().code, ErrorCode::Overloaded);
        patch(&tenants[1], [0]).await.unwrap();
    });
}

#[test]
fn tiny_layers_in_an_outage_stay_within_the_logs_memory() {
    simulate(async {
        let server = Server::new(small_server());
        let tenants = create(&server, 4).await;
        let settings = TenantSettings { layer_bytes: Some(1), ..TenantSettings::default() };
        for checked in &tenants {
            checked.tenant.configure(settings, None).await.unwrap();
        }
        server.bucket.set_down(true);
        let before = ALLOCATED_BYTES.get();
        for _ in 0..20 {
            for checked in &tenants {
                // Each of these takes a few bytes in memory, and is a layer of its own.
                let zeros = Change::Image { data: vec![0; PAGE_BYTES] };
                drop(append(checked, 0..20, zeros).await);
                sleep(SECOND).await;
                assert_counted(&server, before);
            }
        }
        assert_all_becomes_durable(&server, &tenants).await;
    });
}

#[test]
fn small_commits_that_outrun_the_disk_stay_within_the_logs_memory_and_are_not_held() {
    simulate(async {
        let wrap_files = |files| TimedDisk::wrap(files, SECOND / 2);
        let server = Server::new(Setup { wrap_files, ..small_server() });
        let tenants = create(&server, 1).await;
        // Retention keeps the bucket small, which is in this thread's memory too.
        let retention = Retention::Positions { positions: 1, min_seconds: 0 };
        let settings = TenantSettings { retention, ..TenantSettings::default() };
        tenants[0].tenant.configure(settings, None).await.unwrap();
        for _ in 0..3000 {
            patch(&tenants[0], [0]).await.unwrap();
            tenants[0].tenant.flush(None, WAIT).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
        drop(server.bucket.take_log());
        let (allocated, counted) = (ALLOCATED_BYTES.get(), server.host.usage().log_memory_bytes);
        tenants[0].tenant.finish_disk_writes().await;
        let freed = allocated - ALLOCATED_BYTES.get();
        assert!(freed <= counted as i64, "the writes took {freed} bytes, and {counted} counted");
        assert!(counted <= LOG_BYTES as u64);
    });
}

#[test]
fn tenants_that_have_gone_idle_keep_nothing_of_their_memtables() {
    simulate(async {
        let server = Server::new(small_server().with(|config| config.log_memory_bytes = 64 << 20));
        let tenants = create(&server, 20).await;
        // The bucket is in this thread's memory too, so it is the detach that shows what was kept.
        for checked in &tenants {
            patch(checked, (0..40_000).map(|number| number / 4)).await.unwrap();
            checked.tenant.flush(None, WAIT).await.unwrap();
        }
        settle().await;
        let allocated = ALLOCATED_BYTES.get();
        assert_eq!(server.host.usage().log_memory_bytes, 0);
        for Checked { tenant, .. } in tenants {
            server.host.detach(&tenant.namespace().tenant, tenant.generation()).await;
        }
        sleep(10 * MINUTE).await;
        let freed = allocated - ALLOCATED_BYTES.get();
        assert!(freed <= MB, "twenty idle tenants kept {freed} bytes");
    });
}

/// The bucket is in this thread's memory too, so what counts is what a detach frees.
#[test]
fn indexes_take_no_more_than_they_count_for() {
    for (tenants, flushes, pages) in [(50, 3, 1), (1, 3000, 1), (1, 20, 200)] {
        simulate(async {
            let setup = small_server().with(|config| config.log_memory_bytes = 1 << 30);
            let server = Server::new(setup.layers_of(1).without_disk());
            let tenants = create(&server, tenants).await;
            for checked in &tenants {
                for _ in 0..flushes {
                    let zeros = Change::Image { data: vec![0; PAGE_BYTES] };
                    append(checked, 0..pages, zeros).await.unwrap();
                    checked.tenant.flush(None, WAIT).await.unwrap();
                }
            }
            settle().await;
            let (allocated, counted) =
                (ALLOCATED_BYTES.get(), server.host.usage().index_memory_bytes);
            for Checked { tenant, .. } in tenants {
                server.host.detach(&tenant.namespace().tenant, tenant.generation()).await;
            }
            settle().await;
            let freed = (allocated - ALLOCATED_BYTES.get()) as u64;
            assert!(
                (counted / 3..=counted).contains(&freed),
                "{freed} bytes were freed, of {counted}"
            );
        });
    }
}

#[test]
fn a_sweep_does_not_keep_a_listing_of_every_layer() {
    simulate(async {
        let server = Server::new(Setup::manual().layers_of(1).without_disk());
        let checked = Checked::create(&server, "a").await;
        append(&checked, 0..4000, Change::Image { data: vec![0; PAGE_BYTES] }).await.unwrap();
        checked.flush().await;
        settle().await;
        // The sweep lists the indexes once more at its end, to check that it is still the owner.
        let listings = std::sync::Mutex::new(0..);
        let last_listing = server.bucket.hold(move |request| {
            request.key == "index/a/" && listings.lock().unwrap().next() > Some(0)
        });
        drop(server.bucket.take_log());
        let (before, mut sweep) = (ALLOCATED_BYTES.get(), pin!(checked.tenant.sweep()));
        assert!(timeout(SECOND, &mut sweep).await.is_err());
        drop(server.bucket.take_log());
        let bytes = (ALLOCATED_BYTES.get() - before) / checked.tenant.layers().len() as i64;
        assert!(bytes < 20, "it keeps {bytes} bytes for each layer");
        last_listing.release();
        assert_eq!(sweep.await.unwrap().objects, 0);
    });
}

#[test]
fn pages_under_many_layers_keep_no_more_while_they_wait_than_their_requests_reserve() {
    /// What a server reserves for each page beside its buffer, and as much again for the shallow steps.
    const PAGE_STATE_BYTES: usize = 4 << 10;
    for pages_per_read in [1, 128] {
        simulate(async {
            let setup = Setup::manual().without_disk().with(|it| it.load_memory_bytes = 1);
            let server = Server::new(setup);
            let mut checked = Checked::create(&server, "a").await;
            // The layers are too large to be read whole with their tables.
            for flush in 1..=100 {
                checked.touch(0..256).await;
                checked.fill(flush * 1000..flush * 1000 + 10).await;
                checked.flush().await;
            }
            settle().await;
            let store = server.bucket.hold(is_layer_read);
            let (tenant, lsn) = (&checked.tenant, Lsn(checked.tip().0 - 1));
            // This takes the only loan, so that every other page has to wait for one.
            let mut first = pin!(checked.try_check(PageNo(0), lsn));
            assert!(timeout(SECOND, &mut first).await.is_err());
            let mut buffers = vec![[0; PAGE_BYTES]; 256];
            let pages = (0..).zip(&mut buffers).map(|(page, out)| (PageNo(page), out, false));
            let mut pages = Vec::from_iter(pages);
            let (mut reserved, mut reads) = (256 * PAGE_STATE_BYTES, Vec::new());
            let before = ALLOCATED_BYTES.get();
            for pages in pages.chunks_mut(pages_per_read) {
                let unfinished = tenant.begin_read(lsn, pages, &mut []).unwrap().unwrap();
                reserved += unfinished.extra_bytes(pages.len());
                reads.push(tenant.finish_read(unfinished, pages, &mut [], WAIT));
            }
            let mut reads = Box::pin(try_join_all(reads));
            assert!(timeout(SECOND, &mut reads).await.is_err());
            let taken = ALLOCATED_BYTES.get() - before;
            assert!(taken <= reserved as i64, "{taken} bytes are taken, and {reserved} reserved");
            store.release();
            tokio::try_join!(first, reads).unwrap();
            assert!(pages.iter().all(|(page, out, _)| out[..] == checked.model.page(*page, lsn)));
        });
    }
}

/// Those tables count as cache, which could not give them up if the job held them.
#[test]
fn the_tables_of_a_jobs_inputs_stay_within_its_memory() {
    const MEMORY_BYTES: u64 = 100_000_000;
    simulate(async {
        let setup = Setup::manual().without_disk();
        let server = Server::new(setup.with(|it| it.compaction_memory_bytes = MEMORY_BYTES));
        let mut checked = Checked::create(&server, "a").await;
        for _ in 0..72 {
            // Scattered pages make a table that does not compress.
            let pages = Vec::from_iter((0..120_000).map(|_| checked.random.u64(..)));
            append(&checked, pages, Change::Add { offset: 0, value: 1 }).await.unwrap();
            checked.tenant.flush(None, WAIT).await.unwrap();
        }
        let _uploads = server.bucket.hold(crate::server::is_layer_write);
        let _asked = crate::long_jobs::ask_to_compact(&checked);
        settle().await;
        server.cache.set_cache_limits(0, 0);
        let bytes = server.cache.index_bytes();
        assert!(bytes <= MEMORY_BYTES / 2, "the job holds more tables than its memory: {bytes}");
        assert!(bytes < MB as u64, "the job holds a table: {bytes}");
    });
}

/// So many inputs leave each an excerpt of under a thousand blocks, and each image here is a block.
#[test]
fn a_job_reads_every_block_of_an_input_whose_table_it_must_load_again() {
    simulate(async {
        let setup = Setup::manual().without_cache().without_disk();
        let server = Server::new(setup.with(|it| it.compaction_memory_bytes = 1));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..2500).await;
        for page in 0..128 {
            checked.flush().await;
            checked.touch([page * 19]).await;
        }
        checked.compact().await;
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn the_drops_of_many_tenants_wait_for_memory_for_their_zeros() {
    simulate(async {
        let setup = small_server().with(|config| {
            (config.log_memory_bytes, config.write_through_memory_bytes) = (1 << 30, MB as u64)
        });
        let server = Server::new(setup);
        let tenants = create(&server, 20).await;
        for checked in &tenants {
            patch(checked, 0..30_000).await.unwrap();
            checked.tenant.flush(None, WAIT).await.unwrap();
        }
        sleep(MINUTE).await;
        let _uploads = server.bucket.hold(is_layer_write);
        let before = ALLOCATED_BYTES.get();
        for checked in &tenants {
            let refused = append(checked, [0], Change::Drop { last_page: PageNo(u64::MAX) }).await;
            assert_eq!(refused.unwrap_err().code, ErrorCode::Overloaded);
        }
        sleep(SECOND).await;
        let taken = ALLOCATED_BYTES.get() - before;
        assert!(taken <= 4 * MB, "{taken} bytes are taken");
    });
}
