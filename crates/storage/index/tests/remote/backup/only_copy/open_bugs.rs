//! Bugs that are still open. `journal/fencing-the-tools.md` says what a fix of each would take.

use super::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the live label has been replaced")]
async fn an_earlier_versions_backup_that_has_had_no_run_since_leaves_the_live_label() {
    let site = Site::new(1, 1).await;
    let label = read_label(&site.live.store(), LIVE).await;
    site.back_up().await;
    label_as_earlier_version(&site).await;
    owner::Backup::of(&site.vault).copy_over(&site.live);
    let found = read_label(&site.live.store(), LIVE).await;
    assert_eq!(found, label, "the live label has been replaced");
}
