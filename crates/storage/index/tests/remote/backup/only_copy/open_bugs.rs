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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a tenant of the former cluster has appeared")]
async fn a_later_backup_of_the_former_cluster_brings_no_tenant_into_a_restored_one() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    branch(&site.live, &mut *site.owner.lock().await, "twig", 30).await;
    let later = TestBucket::new(2);
    site.back_up_to(&later).await.unwrap();
    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    owner::Backup::of(&later).copy_over(&site.vault);
    let twig = read_index(&site.vault.store(), &"twig".parse().unwrap()).await;
    assert!(twig.is_err(), "a tenant of the former cluster has appeared");
}
