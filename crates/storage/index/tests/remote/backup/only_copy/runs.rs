//! A run that succeeds is whole, and one that fails or is late spoils no other.

use tidewell_index::{ConfirmedHead, TenantChange, Witness};

use super::*;
use crate::branches::resets::reset;

/// Has the next run fail to copy the tenant.
async fn lose_a_new_layer(site: &Site, generation: u64) {
    let mut owner = Owner::attach(site.live.store(), generation).await;
    owner.flush(1).await;
    site.live.lose(&owner.strata().last().unwrap().tiles()[0].layer.key());
}

#[tokio::test(start_paused = true)]
async fn an_undeleted_tenant_that_cannot_be_copied_is_adopted_with_its_earlier_copy() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    let copied = site.live_contents().await;
    delete(&site.live.store(), 2, Some(Duration::from_hours(1))).await;
    site.back_up().await;
    change(&site.live.store(), 3, TenantChange::Undelete(None)).await.unwrap();
    lose_a_new_layer(&site, 4).await;
    assert_eq!(site.back_up().await.failed.len(), 1);
    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    assert_eq!(contents_of(&site.vault).await, copied);
}

#[tokio::test(start_paused = true)]
async fn a_purged_tenant_is_not_adopted_in_place_of_a_successor_that_cannot_be_copied() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    delete(&site.live.store(), 2, None).await;
    lose_a_new_layer(&site, 3).await;
    assert_eq!(site.back_up().await.failed.len(), 1);
    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    assert_eq!(head(&site.vault, &[]).await.unwrap().state, IndexState::Tombstone);
}

#[tokio::test(start_paused = true)]
async fn a_run_that_is_paused_at_any_point_does_not_set_a_renewed_destination_back() {
    for request in 0.. {
        let site = Site::new(1, 1).await;
        site.back_up_to(&site.vault.client()).await.unwrap();
        serve(&site.live).await;
        let process = site.vault.client();
        let pause = pause_at(&process, request);
        let mut slow = pin!(site.back_up_to(&process));
        tokio::select! { biased; () = pause.caught(1) => {}, _ = &mut slow => return }

        lose_all(&site.vault, "");
        let newer = serve(&site.live).await;
        site.back_up_to(&site.vault.client()).await.unwrap();
        pause.release();
        _ = slow.await;
        assert_eq!(site.backed_up_contents().await, newer, "paused at request {request}");
        let newest = serve(&site.live).await;
        site.back_up().await;
        adopt(&site.vault.store(), VAULT, None).await.unwrap();
        assert_eq!(contents_of(&site.vault).await, newest, "paused at request {request}");
    }
}

/// A cluster that serves the one tenant.
struct Serving(ConfirmedHead);

#[async_trait]
impl Witness for Serving {
    async fn tenants(&self) -> Vec<TenantName> {
        vec![tenant()]
    }

    async fn confirmed_head(&self, _: &TenantName) -> Result<Option<ConfirmedHead>, Error> {
        Ok(Some(self.0))
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_fails_for_a_served_tenant_of_which_the_bucket_has_no_trace() {
    let site = Site::new(1, 1).await;
    let header = head(&site.live, &[]).await.unwrap();
    for prefix in [keys::INDEXES, keys::NAMES, keys::OBJECTS] {
        lose_all(&site.live, prefix);
    }
    let (generation, version) = (header.generation, header.version);
    let backup = Backup {
        from: &site.live.store(),
        from_url: LIVE,
        to: &site.vault.store(),
        to_url: VAULT,
        pinner: &site,
        witness: Some(&Serving(ConfirmedHead {
            generation,
            version,
            durable: header.durable().lsn,
        })),
        progress: &BackupProgress::default(),
    };
    assert!(Box::pin(backup.run()).await.unwrap().failed.contains_key(&tenant()));
}

#[tokio::test(start_paused = true)]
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
    let found = find_in_backup(&site.vault.store(), VAULT, &tenant()).await.map(|found| found.0);
    found.expect("the late PUT has replaced an object");
}

/// Commits one layer of its own object, whose key depends only on the head.
async fn commit_layer(site: &Site, body: Bytes) {
    let mut owner = Owner::attach(site.live.store(), 2).await;
    let layer =
        crate::transfer::upload(&owner.store, owner.committer.names().next(), &body).await.unwrap();
    let end = owner.durable() + 10;
    let add = vec![owner::stratum(end - 10, end, [layer.layer().clone()])];
    let edit =
        Edit { uploaded: vec![layer], add, marks: vec![owner::mark(end)], ..Edit::default() };
    owner.commit(edit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_late_upload_of_any_size_leaves_the_layer_of_a_run_that_followed_a_rollback() {
    for (parts, last_request) in [(0, Kind::Put), (2, Kind::CompleteUpload)] {
        let site = Site::new(1, 1).await;
        let body = |byte| vec![byte; parts * site.vault.options().part_bytes + 100].into();
        let snapshot = owner::Backup::of(&site.live);
        commit_layer(&site, body(1)).await;
        let process = site.vault.client();
        let pause = process
            .hold(move |it| it.kind == last_request && it.key.starts_with("objects/t/1/2-0."));
        let mut slow = pin!(site.back_up_to(&process));
        until_caught(&pause, &mut slow).await;
        // No run replaces the index that this one has left.
        assert!(tokio::time::timeout(Duration::from_millis(500), &mut slow).await.is_err());
        site.vault.lose(&site.live.store().eras().stored_key(&site.live.head_key(&tenant())));

        snapshot.set_back(&site.live);
        commit_layer(&site, body(2)).await;
        // A run that has finished aborts the uploads that it found, so it is held just before that.
        let later = site.vault.client();
        let end =
            later.hold(|it| it.kind == Kind::AbortUpload && it.key.starts_with("objects/t/1/2-0."));
        tokio::select! { biased; () = end.caught(1) => {}, run = site.back_up_to(&later) => drop(run.unwrap()) }
        pause.release();
        // It may start again from the new head, and succeed.
        _ = slow.await;
        assert!(site.backed_up_contents().await == site.live_contents().await);
    }
}

#[tokio::test(start_paused = true)]
async fn no_run_replaces_an_object_that_another_run_may_yet_accept() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    let (snapshot, first) = (owner::Backup::of(&site.live), site.live_contents().await);
    commit_layer(&site, "monday".into()).await;
    let (monday, layers) = (owner::Backup::of(&site.live), site.live_contents().await);
    let process = site.vault.client();
    let pause = process.hold(|it| it.is_write() && it.key.starts_with(keys::MANIFESTS));
    let mut slow = pin!(site.back_up_to(&process));
    until_caught(&pause, &mut slow).await;

    snapshot.set_back(&site.live);
    commit_layer(&site, "tuesday".into()).await;
    let before = owner::Backup::of(&site.vault);
    site.vault.take_log();
    assert_eq!(site.back_up().await.failed.len(), 1);
    let is_layer = |it: &Logged| it.is_write() && it.key.starts_with(keys::OBJECTS);
    assert!(!site.vault.take_log().iter().any(is_layer));
    pause.release();
    assert!(matches!(slow.await, Err(BackupError::Overtaken { .. })));
    assert_eq!(site.backed_up_contents().await, first);

    before.set_back(&site.vault);
    monday.set_back(&site.live);
    site.back_up().await;
    assert_eq!(site.backed_up_contents().await, layers);
}

#[tokio::test(start_paused = true)]
async fn a_purged_tenant_is_not_adopted_in_place_of_one_from_another_clusters_backup() {
    let (site, other) = (Site::new(1, 1).await, Site::new(2, 2).await);
    site.back_up().await;
    other.back_up().await;
    delete(&site.live.store(), 2, None).await;
    let import = restore_from_backup(&other).await;
    change(&site.live.store(), 3, import).await.unwrap();
    lose_a_new_layer(&site, 4).await;
    assert_eq!(site.back_up().await.failed.len(), 1);
    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    assert_eq!(head(&site.vault, &[]).await.unwrap().state, IndexState::Tombstone);
}

#[tokio::test(start_paused = true)]
async fn a_purged_tenant_is_not_adopted_in_place_of_an_undeleted_successor() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    delete(&site.live.store(), 2, None).await;
    Owner::attach(site.live.store(), 3).await;
    delete(&site.live.store(), 4, Some(Duration::from_hours(1))).await;
    change(&site.live.store(), 5, TenantChange::Undelete(None)).await.unwrap();
    lose_a_new_layer(&site, 6).await;
    assert_eq!(site.back_up().await.failed.len(), 1);
    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    assert_eq!(head(&site.vault, &[]).await.unwrap().state, IndexState::Tombstone);
}

#[tokio::test(start_paused = true)]
async fn a_purged_tenant_that_was_restored_twice_is_adopted_with_its_earlier_copy() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    let (store, copied) = (site.live.store(), site.live_contents().await);
    delete(&store, 2, None).await;
    site.back_up().await;
    change(&store, 3, restore_of(&site.vault, site.backed_up_index().await)).await.unwrap();
    delete(&store, 4, Some(Duration::from_hours(1))).await;
    change(&store, 5, TenantChange::Undelete(None)).await.unwrap();
    lose_a_new_layer(&site, 6).await;
    assert_eq!(site.back_up().await.failed.len(), 1);
    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    assert_eq!(contents_of(&site.vault).await, copied);
}

#[tokio::test(start_paused = true)]
async fn a_purged_tenant_that_was_restored_from_a_newer_backup_is_adopted_with_its_earlier_copy() {
    let site = Site::new(1, 1).await;
    let (weekly, store) = (TestBucket::new(2), site.live.store());
    site.back_up_to(&weekly).await.unwrap();
    let copied = site.live_contents().await;
    delete(&store, 2, Some(Duration::from_hours(1))).await;
    change(&store, 3, TenantChange::Undelete(None)).await.unwrap();
    site.back_up().await;
    delete(&store, 4, None).await;
    change(&store, 5, restore_of(&site.vault, site.backed_up_index().await)).await.unwrap();
    lose_a_new_layer(&site, 6).await;
    assert_eq!(site.back_up_to(&weekly).await.unwrap().failed.len(), 1);
    adopt(&weekly.store(), VAULT, None).await.unwrap();
    assert_eq!(contents_of(&weekly).await, copied);
}

#[tokio::test(start_paused = true)]
async fn a_purged_tenant_that_was_restored_from_an_older_backup_is_adopted_with_its_earlier_copy() {
    let site = Site::new(1, 1).await;
    let (daily, store) = (TestBucket::new(2), site.live.store());
    site.back_up().await;
    let restore = restore_of(&site.vault, site.backed_up_index().await);
    delete(&store, 2, None).await;
    change(&store, 3, restore.clone()).await.unwrap();
    let copied = serve(&site.live).await;
    site.back_up_to(&daily).await.unwrap();
    delete(&store, 5, None).await;
    change(&store, 6, restore).await.unwrap();
    lose_a_new_layer(&site, 7).await;
    assert_eq!(site.back_up_to(&daily).await.unwrap().failed.len(), 1);
    adopt(&daily.store(), VAULT, None).await.unwrap();
    assert_eq!(contents_of(&daily).await, copied);
}

#[tokio::test(start_paused = true)]
async fn a_branch_that_was_reset_and_cannot_be_copied_is_adopted_with_its_earlier_copy() {
    let site = Site::new(1, 1).await;
    let name: TenantName = "twig".parse().unwrap();
    branch(&site.live, &mut *site.owner.lock().await, "twig", 20).await;
    site.back_up().await;
    let mut twig = reset(&site.live, &mut *site.owner.lock().await, "twig").await;
    twig.flush(1).await;
    site.live.lose(&twig.strata().last().unwrap().tiles()[0].layer.key());
    assert_eq!(site.back_up().await.failed.len(), 1);
    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    assert_eq!(read_index(&site.vault.store(), &name).await.unwrap().durable().lsn.0, 20);
}

#[tokio::test(start_paused = true)]
async fn a_layer_that_many_branches_share_is_copied_once() {
    let site = Site::new(1, 5).await;
    for child in ["a", "b", "c", "d"] {
        branch(&site.live, &mut *site.owner.lock().await, child, 70).await;
    }
    site.vault.set_faults(Faults { latency: Duration::from_millis(20), ..Faults::default() });
    let copied = site.back_up().await.copied_objects;
    let is_copy = |key: &&String| key.starts_with(keys::OBJECTS) || key.starts_with(keys::INDEXES);
    assert_eq!(copied, site.vault.keys().iter().filter(is_copy).count() as u64);
    assert_eq!(site.backed_up_contents().await, site.live_contents().await);
}
