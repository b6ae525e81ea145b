//! What a tenant's usage counts.

use std::time::Duration;

use tokio::time::sleep;

use crate::checked::{Checked, WAIT};
use crate::server::{MINUTE, SECOND, Server, Setup, simulate};

/// Compares the count with the bucket's log, `later` than a collection of layers.
async fn assert_all_requests_are_counted(later: Duration) {
    let server = Server::new(Setup::manual().without_inline_layers());
    let mut checked = Checked::create(&server, "a").await;
    checked.fill(0..4).await;
    checked.flush().await;
    let counted = async || {
        let usage = checked.tenant.usage().await.unwrap();
        usage.saved.store_requests + usage.unsaved.store_requests
    };
    let before = counted().await;
    server.bucket.take_log();
    checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
    checked.compact().await;
    sleep(later).await;
    let count = counted().await - before;
    assert_eq!(count, server.bucket.take_log().len() as u64, "requests are not counted");
}

#[test]
fn store_requests_include_the_deletions_of_layers() {
    simulate(assert_all_requests_are_counted(5 * SECOND));
}

/// A known issue.
#[test]
#[should_panic(expected = "requests are not counted")]
fn store_requests_include_the_deletions_of_old_indexes() {
    simulate(assert_all_requests_are_counted(5 * MINUTE));
}

#[test]
fn counts_are_saved_for_their_own_sake_only_without_a_commit_and_after_enough_requests() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        let tenant = checked.tenant.clone();
        let saved_after = async |requests| {
            (0..requests).for_each(|_| tenant.count_request());
            tenant.save_usage_if_stale();
            tokio::time::sleep(crate::server::MINUTE).await;
            tenant.index().header().usage.other_requests
        };
        assert_eq!(
            [saved_after(98).await, saved_after(1).await, saved_after(1).await],
            [0, 0, 100]
        );
        checked.touch([0]).await;
        checked.flush().await;
        assert_eq!([saved_after(500).await, saved_after(0).await], [100, 600]);
    });
}
