//! A read of a very hot page applies few records, however busy the disk is.

use tidewell_types::{Lsn, PageNo};
use tokio::time::{Instant, sleep};

use crate::checked::Checked;
use crate::long_jobs::delay_requests;
use crate::server::{SECOND, Server, Setup, is_layer_read, settle, simulate};

const HOT: u64 = 7;
const MOST_RECORDS: u64 = 128;

/// A server whose disk always counts as busy, and a tenant whose hot page has its base in a file.
async fn with_a_saved_base() -> (Server, Checked) {
    let server = Server::new(Setup::manual());
    let mut checked = Checked::create(&server, "a").await;
    checked.fill([HOT]).await;
    checked.flush().await;
    sleep(SECOND).await;
    (server, checked)
}

async fn assert_short_chains(server: &Server, checked: &Checked) {
    for lsn in (1..=checked.tip().0).rev().step_by(97).map(Lsn) {
        let calls = server.redo.calls();
        checked.try_check(PageNo(HOT), lsn).await.unwrap();
        let records = server.redo.calls() - calls;
        assert!(records <= MOST_RECORDS, "a read at {lsn} applied {records} records");
    }
}

#[test]
fn a_hot_pages_chain_stays_short_at_the_tip_and_behind_it() {
    simulate(async {
        let (server, mut checked) = with_a_saved_base().await;
        for _ in 0..100 {
            checked.touch([HOT; 50]).await;
            sleep(SECOND / 100).await;
        }
        assert_short_chains(&server, &checked).await;
    });
}

#[test]
fn a_hot_pages_chain_is_short_soon_after_its_log_is_sent_again_all_at_once() {
    simulate(async {
        let (mut server, mut checked) = with_a_saved_base().await;
        server.restart().await;
        checked.reattach(&server).await;
        checked.touch(vec![HOT; 5000]).await;
        sleep(SECOND / 2).await;
        assert_short_chains(&server, &checked).await;
    });
}

#[test]
fn a_page_that_changes_in_only_some_flushes_is_cut_without_a_merge() {
    simulate(async {
        let (server, mut checked) = with_a_saved_base().await;
        for flush in 0..60 {
            checked.touch([if flush % 2 == 0 { HOT } else { 1000 }; 10]).await;
            checked.flush().await;
        }
        checked.tenant.evict().await;
        assert_short_chains(&server, &checked).await;
    });
}

#[test]
fn log_does_not_outrun_the_cuts_of_a_page_whose_base_is_only_in_the_store() {
    for (appends, records) in [(1, 20_000), (100, 200)] {
        simulate(async {
            let (server, mut checked) = with_a_saved_base().await;
            checked.tenant.evict().await;
            delay_requests(&server, 50);
            for _ in 0..appends {
                checked.touch(vec![HOT; records]).await;
            }
            let _reads = server.bucket.refuse(is_layer_read);
            let calls = server.redo.calls();
            checked.try_check(PageNo(HOT), checked.tip()).await.unwrap();
            assert!(server.redo.calls() - calls <= MOST_RECORDS);
        });
    }
}

#[test]
fn appends_do_not_wait_for_the_base_of_a_page_that_is_a_few_cuts_behind() {
    simulate(async {
        let (server, mut checked) = with_a_saved_base().await;
        checked.tenant.evict().await;
        let (reads, began) = (server.bucket.hold(is_layer_read), Instant::now());
        for records in [200, 200, 1200] {
            checked.touch(vec![HOT; records]).await;
        }
        assert!(began.elapsed().is_zero(), "{:?}", began.elapsed());
        reads.release();
        sleep(SECOND).await;
        assert_short_chains(&server, &checked).await;
    });
}

#[test]
fn cuts_that_cannot_be_made_hold_the_log_back_only_briefly() {
    simulate(async {
        let (server, mut checked) = with_a_saved_base().await;
        checked.tenant.evict().await;
        let reads = server.bucket.hold(is_layer_read);
        let began = Instant::now();
        for _ in 0..100 {
            checked.touch([HOT; 200]).await;
            sleep(SECOND / 10).await;
        }
        assert!(began.elapsed() < 12 * SECOND, "{:?}", began.elapsed());
        reads.release();
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn a_chain_that_images_have_ended_is_cut_only_once_it_is_long_again() {
    simulate(async {
        let (server, mut checked) = with_a_saved_base().await;
        checked.touch([HOT; 100]).await;
        checked.flush().await;
        checked.compact().await;
        settle().await;
        for (records, cuts) in [(60, 0), (51, 0), (1, 1), (111, 1), (1, 2)] {
            checked.touch(vec![HOT; records]).await;
            sleep(SECOND / 10).await;
            assert_eq!(server.metric("inline_images_total"), cuts);
        }
        assert_short_chains(&server, &checked).await;
        checked.check_history().await;
    });
}

#[test]
fn a_page_that_is_only_written_needs_a_file_for_just_its_first_cut() {
    simulate(async {
        let (server, mut checked) = with_a_saved_base().await;
        checked.fill([1000]).await;
        checked.try_check(PageNo(1000), checked.tip()).await.unwrap();
        for _ in 0..10 {
            checked.touch([HOT; 112]).await;
            checked.flush().await;
            sleep(20 * SECOND).await;
        }
        assert_eq!(["inline_images_total", "cold_cuts_total"].map(|it| server.metric(it)), [10, 1]);
        checked.tenant.evict().await;
        checked.check_history().await;
    });
}
