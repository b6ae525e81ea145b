//! A read of a very hot page applies few records, however busy the disk is.

use tidewell_types::{Lsn, PageNo};
use tokio::time::sleep;

use crate::checked::Checked;
use crate::server::{SECOND, Server, Setup, simulate};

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
