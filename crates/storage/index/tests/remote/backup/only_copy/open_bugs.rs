//! Bugs that are still open. `journal/fencing-the-tools.md` says what a fix of each would take.

use super::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the late PUT has replaced an object")]
async fn a_paused_backup_leaves_the_objects_of_a_run_that_followed_a_rollback() {
    let site = Site::new(1, 1).await;
    let snapshot = owner::Backup::of(&site.live);
    serve(&site.live).await;
    let key = site.live.head_key(&tenant());
    let process = site.vault.client();
    let pause = process.hold(|it| it.is_write() && it.key.starts_with(keys::INDEXES));
    let mut slow = pin!(site.back_up_to(&process));
    until_caught(&pause, &mut slow).await;
    // It reads all that it will write.
    assert!(tokio::time::timeout(Duration::from_millis(500), &mut slow).await.is_err());

    snapshot.set_back(&site.live);
    Owner::attach(site.live.store(), 2).await.flush_inline().await;
    assert_eq!(site.live.head_key(&tenant()), key);
    site.back_up().await;
    assert_eq!(site.backed_up_contents().await, site.live_contents().await);

    pause.release();
    assert!(slow.await.is_err());
    let found = find_in_backup(&site.vault.store(), VAULT, &tenant()).await;
    found.expect("the late PUT has replaced an object");
}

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
