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
