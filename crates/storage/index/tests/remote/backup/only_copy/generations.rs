//! A restored cluster uses no name, generation or number of its forerunner or of a lost history.

use tidewell_index::{AttachError, TenantChange};

use super::*;

#[tokio::test(start_paused = true)]
async fn an_old_backup_revives_no_purged_tenant_in_a_restored_cluster() {
    for is_name_used_again in [false, true] {
        let site = Site::new(1, 1).await;
        let january = TestBucket::new(2);
        site.back_up_to(&january).await.unwrap();
        delete(&site.live.store(), 2, None).await;
        site.back_up().await;
        adopt(&site.vault.store(), VAULT, None).await.unwrap();
        if is_name_used_again {
            serve(&site.vault).await;
        }
        let state = async || read_index(&site.vault.store(), &tenant()).await.ok();
        let before = state().await.map(|index| index.header().clone());
        owner::Backup::of(&january).copy_over(&site.vault);
        assert_eq!(state().await.map(|index| index.header().clone()), before);
    }
}

async fn assert_skips_lost_numbers(is_all_lost: bool) {
    let site = Site::new(1, 1).await;
    let now = site.vault.seconds();
    site.back_up().await;
    site.vault.set_clock(now + 100_000);
    let floor = adopt(&site.vault.store(), VAULT, None).await.unwrap().generation_floor;
    site.vault.set_clock(now);
    let store = site.vault.client().store();
    // An earlier version left no room between the adopted generation and the floor.
    let adopted =
        if is_all_lost { floor } else { head(&site.vault, &[]).await.unwrap().generation };
    let mut owner = Owner::attach(store.clone(), adopted.0 + 1).await;
    let snapshot = owner::Backup::of(&site.vault);
    for _ in 0..2100 {
        owner.commit(Edit::default()).await.unwrap();
    }
    let lost = owner.receipt();
    snapshot.set_back(&site.vault);
    if is_all_lost {
        lose_all(&site.vault, keys::INDEXES);
    }
    let receipts = Vec::from_iter((!is_all_lost).then_some(lost));

    let mut generation = lost.generation;
    let attached = loop {
        match owner::force(&store, generation.0 + 1, &receipts).await {
            Err(AttachError::Superseded { stored }) => generation = stored,
            attached => break attached.unwrap(),
        }
    };
    let deleted = attached.change(TenantChange::Delete { grace: None }, None).await.unwrap();
    assert!(deleted.index().header().number > lost.number);
}

#[tokio::test(start_paused = true)]
async fn a_forced_change_skips_the_lost_numbers_although_the_generation_is_ahead_of_the_clock() {
    assert_skips_lost_numbers(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_forced_change_that_knows_only_the_floor_skips_the_lost_numbers() {
    assert_skips_lost_numbers(true).await;
}
