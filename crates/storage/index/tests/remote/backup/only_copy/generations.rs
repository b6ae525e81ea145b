//! A restored cluster uses no name, generation or number of its forerunner or of a lost history.

use tidewell_index::{AttachError, TenantChange};
use tidewell_types::Generation;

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

/// A restored cluster, and a later backup of its forerunner. Only that backup has the tenant.
pub(super) async fn restored_before_the_tenant() -> (Site, owner::Backup) {
    let former = Site::new(1, 1).await;
    let (whole, restored) = (owner::Backup::of(&former.live), TestBucket::new(2));
    for prefix in [keys::INDEXES, keys::NAMES, keys::OBJECTS] {
        lose_all(&former.live, prefix);
    }
    let (store, other) = (former.live.store(), "other".parse().unwrap());
    tidewell_index::attach(&store, &other, Generation(1), Default::default()).await.unwrap();
    former.back_up_to(&restored).await.unwrap();
    whole.copy_over(&former.live);
    former.back_up().await;
    adopt(&restored.store(), LIVE, None).await.unwrap();
    // A bucket in which only the backup has any name cannot be adopted.
    let floor = read_label(&restored.store(), LIVE).await.unwrap().generation_floor;
    let generation = Generation(floor.0 + 1);
    tidewell_index::attach(&restored.store(), &other, generation, Default::default())
        .await
        .unwrap();
    let later = owner::Backup::of(&former.vault);
    (Site { live: restored, vault: TestBucket::new(3), ..former }, later)
}

/// Creates or attaches the tenant as a server would, which reads the label first.
async fn attach_above_the_floor(bucket: &Arc<TestBucket>, url: &str) -> Owner {
    let store = bucket.client().store();
    let floor = read_label(&store, url).await.unwrap().generation_floor;
    Owner::attach(store, floor.0 + 1).await
}

#[tokio::test(start_paused = true)]
async fn a_later_backup_of_the_former_cluster_overwrites_no_tenant_of_a_restored_one() {
    let (site, later) = restored_before_the_tenant().await;
    let mut owner = attach_above_the_floor(&site.live, LIVE).await;
    owner.commit(owner.plan_inline("only here".into())).await.unwrap();
    assert!(site.live.object(&keys::name(&tenant())).is_some());
    later.copy_over(&site.live);
    assert_eq!(site.live_contents().await, ["only here"]);
}

#[tokio::test(start_paused = true)]
async fn a_later_backup_of_the_former_cluster_brings_no_tenant_into_a_restored_one() {
    for url in [LIVE, "s3://moved"] {
        let (site, later) = restored_before_the_tenant().await;
        later.copy_over(&site.live);
        assert_eq!(site.back_up().await, BackupReport::default());
        if url != LIVE {
            adopt(&site.live.store(), url, None).await.unwrap();
        }
        assert_eq!(attach_above_the_floor(&site.live, url).await.durable(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_reports_a_former_clusters_name_only_if_the_restored_one_has_lost_it() {
    let (site, later) = restored_before_the_tenant().await;
    let upgrade = async || {
        tidewell_index::upgrade(&site.live.store(), LIVE, None, |_, _| {}).await.unwrap().report
    };
    later.copy_over(&site.live);
    assert_eq!(upgrade().await, Default::default());
    assert!(site.live.object(&keys::name(&tenant())).is_none());

    attach_above_the_floor(&site.live, LIVE).await;
    lose_all(&site.live, &keys::indexes_of(&tenant()));
    later.copy_over(&site.live);
    assert!(upgrade().await.damaged.contains_key(&tenant()));
}
