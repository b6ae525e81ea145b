//! The leader has a commit's receipt before anybody is told of the commit, unless it is silent.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::server::{SECOND, Server, Setup, simulate};

const MOMENT: Duration = Duration::from_millis(50);

#[test]
fn a_commit_is_reported_only_once_the_leader_has_its_receipt() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = server.create_leased("a").await;
        let receipts = server.host.receipts();
        receipts.mark_reported(&receipts.unreported(9));
        checked.touch(0..4).await;
        let heartbeat = async {
            sleep(MOMENT).await;
            assert_ne!(checked.tenant.progress().durable, checked.end());
            timeout(MOMENT, receipts.awaited()).await.expect("a heartbeat is due");
            receipts.mark_reported(&receipts.unreported(9));
            Instant::now()
        };
        let ((), answered) = tokio::join!(checked.flush(), heartbeat);
        assert_eq!(answered.elapsed(), Duration::ZERO);
        timeout(MOMENT, receipts.awaited()).await.expect_err("no heartbeat is due");
    });
}

#[test]
fn a_leader_that_falls_silent_delays_commits_once_and_briefly() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = server.create_leased("a").await;
        server.host.receipts().mark_reported(&[]);
        for limit in [SECOND / 3, MOMENT] {
            checked.touch(0..4).await;
            timeout(limit, checked.flush()).await.unwrap();
        }
    });
}

#[test]
fn a_commit_waits_for_a_slow_leader_that_keeps_answering() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = server.create_leased("a").await;
        let receipts = server.host.receipts();
        receipts.mark_reported(&receipts.unreported(9));
        checked.touch(0..4).await;
        let heartbeats = async {
            // The first answer is to a heartbeat that left before the commit.
            sleep(4 * MOMENT).await;
            receipts.mark_reported(&[]);
            sleep(4 * MOMENT).await;
            assert_ne!(checked.tenant.progress().durable, checked.end());
            receipts.mark_reported(&receipts.unreported(9));
        };
        tokio::join!(checked.flush(), heartbeats);
    });
}

#[test]
fn a_full_heartbeat_takes_the_oldest_receipts() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let _tenants = [server.create_leased("z").await, server.create_leased("a").await];
        let taken = server.host.receipts().unreported(1);
        assert_eq!(Vec::from_iter(taken.iter().map(|it| it.0.to_string())), ["z"]);
    });
}

#[test]
fn without_a_leader_a_commit_is_reported_only_once_the_note_has_its_receipt() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = server.create_leased("a").await;
        let receipts = server.host.receipts();
        receipts.mark_noted(&receipts.note_news().await);
        checked.touch(0..4).await;
        let disk = async {
            let news = receipts.note_news().await;
            assert_eq!(news.receipts, receipts.all());
            sleep(MOMENT).await;
            assert_ne!(checked.tenant.progress().durable, checked.end());
            receipts.mark_noted(&news);
            Instant::now()
        };
        let ((), written) = tokio::join!(checked.flush(), disk);
        assert_eq!(written.elapsed(), Duration::ZERO);
    });
}

#[test]
fn a_disk_that_hangs_while_the_leader_is_silent_delays_commits_once_and_briefly() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = server.create_leased("a").await;
        let receipts = server.host.receipts();
        receipts.mark_noted(&receipts.note_news().await);
        for limit in [SECOND / 3, MOMENT] {
            checked.touch(0..4).await;
            timeout(limit, checked.flush()).await.unwrap();
            drop(receipts.note_news().await);
        }
    });
}
