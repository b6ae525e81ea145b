//! A read that takes long does not keep memtables whose memory other tenants' appends need.

use tidewell_types::{Error, Lsn, PAGE_BYTES, PageNo};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::checked::{Checked, WAIT};
use crate::server::{HOUR, SECOND, Server, Setup, is_layer_read, simulate};

/// As many as the memory for log would hold.
const PAGES: u64 = 512;

fn small_server() -> Server {
    Server::new(Setup::manual().without_cache().without_disk().with(|config| {
        config.log_memory_bytes = PAGES * PAGE_BYTES as u64;
        config.compaction_memory_bytes = config.log_memory_bytes;
    }))
}

/// Page 0 needs the store.
async fn cold_tenant(server: &Server) -> Checked {
    let mut checked = Checked::create(server, "a").await;
    checked.fill(0..20).await;
    checked.flush().await;
    checked.tenant.evict().await;
    checked
}

/// Begins to read page 0 at the tip, and checks the page in the end.
async fn begin_read(checked: &Checked, is_traced: bool) -> JoinHandle<Result<(), Error>> {
    let (tenant, lsn) = (checked.tenant.clone(), checked.tip());
    let expected = checked.model.page(PageNo(0), lsn);
    let read = tokio::spawn(async move {
        let mut page = [0; PAGE_BYTES];
        match is_traced {
            true => drop(tenant.trace(lsn, PageNo(0), &mut page, HOUR).await?),
            false => tenant.read(lsn, &mut [(PageNo(0), &mut page, false)], HOUR).await?,
        }
        assert!(page[..] == expected);
        Ok(())
    });
    sleep(SECOND / 100).await;
    read
}

#[test]
fn slow_reads_do_not_keep_so_many_flushed_memtables_that_other_tenants_are_held() {
    for is_traced in [false, true] {
        simulate(async {
            let server = small_server();
            let (mut slow, mut other) =
                (cold_tenant(&server).await, Checked::create(&server, "b").await);
            let (store, mut reads) = (server.bucket.hold(is_layer_read), Vec::new());
            for _ in 0..16 {
                slow.touch([0]).await;
                slow.fill(100..100 + PAGES / 6).await;
                reads.push(begin_read(&slow, is_traced).await);
                slow.flush().await;
                let entries = other.deltas([0]);
                other.try_append(entries, 2 * SECOND).await.expect("the other tenant is held");
            }
            store.release();
            for read in reads {
                read.await.unwrap().unwrap();
            }
        });
    }
}

#[test]
fn a_cut_that_waits_for_the_store_holds_up_no_other_tenant_and_is_made_afterwards() {
    simulate(async {
        let server = small_server();
        let (mut slow, mut other) =
            (cold_tenant(&server).await, Checked::create(&server, "b").await);
        let store = server.bucket.hold(is_layer_read);
        slow.fill(100..100 + PAGES / 6).await;
        slow.touch([0; 130]).await;
        store.caught(1).await;
        let entries = other.images(0..PAGES);
        other.try_append(entries, 5 * SECOND).await.expect("the other tenant is held");
        assert_eq!(server.metric("inline_images_total"), 0);
        store.release();
        sleep(SECOND).await;
        assert_eq!(server.metric("inline_images_total"), 1);
        for lsn in 0..=slow.tip().0 {
            slow.try_check(PageNo(0), Lsn(lsn)).await.unwrap();
        }
    });
}

/// The first read is of durable log, and the others of log that is flushed while they wait.
#[test]
fn slow_reads_are_exact_and_keep_no_log_although_the_horizon_passes_them() {
    simulate(async {
        let server = small_server();
        let mut slow = cold_tenant(&server).await;
        let (store, durable) = (server.bucket.hold(is_layer_read), slow.reader());
        let mut reads = vec![begin_read(&durable, false).await];
        for _ in 0..16 {
            slow.fill(100..100 + PAGES / 6).await;
            reads.push(begin_read(&slow, false).await);
            slow.tenant.raise_horizon(slow.tip(), WAIT).await.unwrap();
        }
        slow.touch([0]).await;
        slow.tenant.raise_horizon(slow.tip(), WAIT).await.unwrap();
        sleep(2 * SECOND).await;
        assert!(!reads.iter().any(JoinHandle::is_finished));
        assert_eq!(server.host.usage().log_memory_bytes, 0);
        store.release();
        for read in reads {
            read.await.unwrap().unwrap();
        }
    });
}

#[test]
fn requests_for_times_that_wait_for_the_store_keep_no_memtables() {
    for lists_commits in [false, true] {
        simulate(async {
            let server = small_server();
            let mut slow = Checked::create(&server, "a").await;
            let mut other = Checked::create(&server, "b").await;
            slow.fill(0..20).await;
            let (lsn, unix_ms) = (slow.tip(), server.store.unix_ms());
            sleep(SECOND).await;
            slow.fill(0..20).await;
            slow.flush().await;
            slow.tenant.evict().await;
            let (store, mut requests) = (server.bucket.hold(is_layer_read), Vec::new());
            for _ in 0..16 {
                slow.fill(100..100 + PAGES / 6).await;
                let tenant = slow.tenant.clone();
                requests.push(tokio::spawn(async move {
                    match lists_commits {
                        true => tenant
                            .commits(None, 10_000)
                            .await
                            .unwrap()
                            .iter()
                            .any(|it| it.end == lsn),
                        false => tenant.lsn_at(unix_ms).await.unwrap().lsn == lsn,
                    }
                }));
                sleep(SECOND / 100).await;
                slow.flush().await;
                let entries = other.deltas([0]);
                other.try_append(entries, 2 * SECOND).await.expect("the other tenant is held");
            }
            assert!(!requests.iter().any(JoinHandle::is_finished), "appends waited for a request");
            store.release();
            for request in requests {
                assert!(request.await.unwrap());
            }
        });
    }
}
