//! An adoption tells the heads that a run has left from those that a server has written.

use super::*;

const COPY: &str = "s3://copy";

/// A backup whose second run was killed before its manifest, and what its first run copied.
async fn interrupted_backup() -> (Site, Vec<Bytes>) {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    let copied = site.live_contents().await;
    serve(&site.live).await;
    site.back_up().await;
    site.vault.lose("manifests/fffffffffffffffd");
    (site, copied)
}

async fn labelled_copy_of(bucket: &TestBucket) -> Arc<TestBucket> {
    let copy = TestBucket::new(2);
    init_label(&copy.store(), COPY, None).await.unwrap();
    owner::Backup::of(bucket).copy_over(&copy);
    copy
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_backup_is_adopted_in_a_prefix_that_was_labelled_and_never_used() {
    let (site, copied) = interrupted_backup().await;
    let copy = labelled_copy_of(&site.vault).await;
    adopt(&copy.store(), COPY, None).await.unwrap();
    assert_eq!(contents_of(&copy).await, copied);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_was_served_in_a_labelled_prefix_is_not_set_back() {
    let copy = labelled_copy_of(&interrupted_backup().await.0.vault).await;
    let newer = serve(&copy).await;
    let options = AdoptOptions { holds_leader_lock: true, ..AdoptOptions::default() };
    _ = adopt_with(&copy.store(), COPY, options).await;
    assert_eq!(contents_of(&copy).await, newer);
}

#[tokio::test(start_paused = true)]
async fn an_earlier_versions_interrupted_adoption_of_an_interrupted_backup_can_be_repeated() {
    let (site, copied) = interrupted_backup().await;
    // That version began with the name key that a first attach writes.
    let (unused, key) = (TestBucket::new(2), keys::name(&tenant()));
    owner::attach_with(&unused.store(), 1, &[]).await.unwrap();
    site.vault.plant(&key, unused.object(&key).unwrap());
    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    assert_eq!(contents_of(&site.vault).await, copied);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_was_repaired_from_its_backup_can_be_moved_if_it_is_whole() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    lose_all(&site.live, keys::INDEXES);
    owner::Backup::of(&site.vault).copy_over(&site.live);
    site.owner.lock().await.flush_inline().await;

    let (objects, copy) = (owner::Backup::of(&site.live), TestBucket::new(2));
    objects.copy_over(&copy);
    copy.lose("objects/t/1/1-0");
    assert!(matches!(adopt(&copy.store(), COPY, None).await, Err(BackupError::Mixed { .. })));
    objects.copy_over(&copy);
    adopt(&copy.store(), COPY, None).await.unwrap();
    assert_eq!(contents_of(&copy).await, site.live_contents().await);
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_that_loses_both_its_labels_and_its_name_keys_is_not_set_back() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    let newer = serve(&site.vault).await;
    lose_all(&site.vault, keys::NAMES);
    lose_all(&site.vault, "label/");
    _ = adopt(&site.vault.store(), VAULT, None).await;
    assert_eq!(contents_of(&site.vault).await, newer, "the tenant has been set back");
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_backup_of_a_restored_cluster_is_adopted_although_it_has_every_index() {
    let site = Site::new(1, 1).await;
    let restored =
        Site { live: TestBucket::new(2), vault: TestBucket::new(3), ..Site::new(4, 1).await };
    site.back_up_to(&restored.live).await.unwrap();
    let floor = adopt(&restored.live.store(), LIVE, None).await.unwrap().generation_floor;
    restored.back_up().await;
    let mut owner = Owner::attach(restored.live.store(), floor.0 + 1).await;
    for _ in 0..2 {
        restored.back_up().await;
        restored.vault.lose("manifests/fffffffffffffffd");
        owner.flush_inline().await;
    }
    adopt(&restored.vault.store(), VAULT, None).await.unwrap();
    assert_eq!(contents_of(&restored.vault).await, site.live_contents().await);
}

#[tokio::test(start_paused = true)]
async fn an_adoption_changes_nothing_while_a_chunk_of_any_tenant_is_damaged() {
    let site = Site::new(1, 300).await;
    site.back_up().await;
    let key = site.vault.keys().into_iter().find(|key| key.contains(keys::CHUNK_SUFFIX)).unwrap();
    site.vault.plant(&key, "rotten");
    let process = site.vault.client();
    let refusal = adopt(&process.store(), VAULT, None).await.unwrap_err();
    assert!(refusal.to_string().contains(keys::without_era(&key)), "{refusal}");
    assert!(!process.take_log().iter().any(Logged::is_write));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_may_be_running_although_its_store_is_reached_by_another_address() {
    let s3 = crate::s3::S3::start(Default::default()).await;
    let url = "s3://tidewell";
    init_label(&s3.store(url), url, None).await.unwrap();
    Owner::attach(s3.store(url), 1).await;
    let variables =
        tidewell_emulator::aws_variables(&s3.url.replace("127.0.0.1", "localhost"), "test");
    let variables = variables.into_iter().map(|(name, value)| (name.into(), value));
    let bucket = Arc::new(tidewell_store::S3Bucket::open(url, variables, 8).unwrap());
    let store = tidewell_store::Store::new(bucket, tidewell_store::StoreOptions::new(2));
    let outcome = adopt(&store, url, None).await;
    assert!(matches!(outcome, Err(BackupError::MayBeRunning { .. })), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_mixed_bucket_is_refused_if_it_would_revive_a_purged_parent() {
    let site = Site::new(1, 1).await;
    branch(&site.live, &mut *site.owner.lock().await, "twig", 30).await;
    delete(&site.live.store(), 2, None).await;
    site.back_up().await;
    lose_all(&site.live, keys::INDEXES);
    owner::Backup::of(&site.vault).copy_over(&site.live);
    assert!(matches!(adopt(&site.live.store(), COPY, None).await, Err(BackupError::Mixed { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_cluster_in_a_labelled_prefix_may_be_running_although_it_has_only_attached() {
    let copy = labelled_copy_of(&interrupted_backup().await.0.vault).await;
    Owner::attach(copy.store(), 3).await;
    let outcome = adopt(&copy.store(), COPY, None).await;
    assert!(matches!(outcome, Err(BackupError::MayBeRunning { .. })), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_repaired_cluster_without_name_keys_is_not_set_back_when_it_loses_its_label() {
    for is_damaged in [false, true] {
        let site = Site::new(1, 1).await;
        site.back_up().await;
        lose_all(&site.live, keys::INDEXES);
        lose_all(&site.live, keys::NAMES);
        owner::Backup::of(&site.vault).copy_over(&site.live);
        let newer = serve(&site.live).await;
        match is_damaged {
            true => site.live.plant(FIRST_LABEL, "rotten"),
            false => site.live.lose(FIRST_LABEL),
        }
        _ = adopt(&site.live.store(), LIVE, None).await;
        assert_eq!(site.live_contents().await, newer);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_can_be_moved_after_a_new_tenant_was_repaired_from_another_backup() {
    let former = Site::new(1, 1).await;
    delete(&former.live.store(), 2, None).await;
    let site = Site { live: TestBucket::new(2), ..Site::new(3, 1).await };
    former.back_up_to(&site.live).await.unwrap();
    adopt(&site.live.store(), LIVE, None).await.unwrap();
    let young = serve(&site.live).await;
    site.back_up().await;
    lose_all(&site.live, keys::INDEXES);
    for key in site.vault.keys().iter().filter(|key| key.starts_with(keys::INDEXES)) {
        site.live.restore(key, site.vault.version(key));
    }
    adopt(&site.live.store(), COPY, None).await.unwrap();
    assert_eq!(site.live_contents().await, young);
}
