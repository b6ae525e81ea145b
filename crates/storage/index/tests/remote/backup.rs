//! A backup is complete whenever it has a manifest, whatever the owner and the stores do meanwhile.

mod only_copy;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidewell_index::testing::{Faults, Kind, Logged, TestBucket};
use tidewell_index::{
    Backup, BackupError, BackupProgress, BackupReport, Edit, Index, LabelError, Pinner,
    ScrubOptions, adopt, find_in_backup, init_label, keys, read_index, read_index_at, scrub_backup,
};
use tidewell_store::Priority;
use tidewell_types::{Error, IndexState, TenantName};
use tokio::sync::Mutex;

use crate::owner::{
    self, Owner, assert_tidy, change, delete, head, restore_of, tenant, until_caught,
};

const LIVE: &str = "s3://live";
const VAULT: &str = "s3://vault";

/// A cluster with one tenant, and a place for its backup.
struct Site {
    live: Arc<TestBucket>,
    vault: Arc<TestBucket>,
    owner: Mutex<Owner>,
}

#[async_trait]
impl Pinner for Site {
    async fn pin(&self, _: &TenantName) -> Result<u64, Error> {
        let mut owner = self.owner.lock().await;
        let pin = Edit { retire_for: Some(Duration::from_hours(24)), ..Edit::default() };
        owner.commit(pin).await.unwrap();
        Ok(owner.receipt().number - 1)
    }

    async fn unpin(&self, _: &TenantName, number: u64) -> Result<(), Error> {
        self.owner
            .lock()
            .await
            .commit(Edit { unpin: Some(number), ..Edit::default() })
            .await
            .unwrap();
        Ok(())
    }
}

impl Site {
    /// With 300 strata the tenant has chunks. It ends with two inline layers.
    async fn new(seed: u64, strata: u64) -> Site {
        let live = TestBucket::new(seed);
        init_label(&live.store(), LIVE, None).await.unwrap();
        Site::on(live, seed, strata).await
    }

    /// The same for a cluster with plain keys, as versions up to 0.2.0 made it.
    async fn new_without_era(seed: u64, strata: u64) -> Site {
        let live = TestBucket::new(seed);
        tidewell_index::upgrade(&live.store(), LIVE, None, |_, _| {}).await.unwrap();
        Site::on(live, seed, strata).await
    }

    async fn on(live: Arc<TestBucket>, seed: u64, strata: u64) -> Site {
        let mut owner = Owner::attach(live.client().store(), 1).await;
        owner.flush(strata).await;
        owner.flush_inline().await;
        owner.flush_inline().await;
        Site { live, vault: TestBucket::new(seed + 1000), owner: Mutex::new(owner) }
    }

    async fn back_up_to(&self, to: &Arc<TestBucket>) -> Result<BackupReport, BackupError> {
        let backup = Backup {
            from: &self.live.store(),
            from_url: LIVE,
            to: &to.store(),
            to_url: VAULT,
            pinner: self,
            witness: None,
            progress: &BackupProgress::default(),
        };
        Box::pin(backup.run()).await
    }

    async fn back_up(&self) -> BackupReport {
        self.back_up_to(&self.vault).await.unwrap()
    }

    async fn live_contents(&self) -> Vec<Bytes> {
        contents(&self.live, &read_index(&self.live.store(), &tenant()).await.unwrap()).await
    }

    async fn backed_up_index(&self) -> Index {
        let store = self.vault.store();
        let report = scrub_backup(&store, VAULT, &ScrubOptions::default(), |_, _| {}).await;
        assert!(report.as_ref().unwrap().is_sound(), "{report:?}");
        let number = find_in_backup(&store, VAULT, &tenant()).await.map(|found| found.0).unwrap();
        read_index_at(&store, &tenant(), number).await.unwrap()
    }

    async fn backed_up_contents(&self) -> Vec<Bytes> {
        contents(&self.vault, &self.backed_up_index().await).await
    }

    /// Replaces every layer, and deletes all that may be deleted.
    async fn rewrite(&self) {
        let mut owner = self.owner.lock().await;
        let end = owner.durable();
        owner.merge(0, end).await;
        owner.flush_inline().await;
        owner.flush_inline().await;
        owner.committer.sweeper().sweep().await.unwrap();
    }
}

/// The bytes of every layer, oldest first.
async fn contents(bucket: &Arc<TestBucket>, index: &Index) -> Vec<Bytes> {
    let store = bucket.client().store();
    let mut contents = Vec::new();
    for tile in index.map().iter().flat_map(|stratum| stratum.tiles()) {
        contents
            .push(store.read(&tile.layer, 0..tile.layer.bytes, Priority::Reader).await.unwrap());
    }
    contents
}

#[tokio::test(start_paused = true)]
async fn a_repeated_backup_copies_only_what_is_new_or_has_gone_missing() {
    let site = Site::new(1, 300).await;
    assert!(site.back_up().await.copied_objects > 302);
    site.vault.take_log();
    assert_eq!(site.back_up().await.copied_objects, 0);
    assert!(site.vault.take_log().len() < 100, "it makes a request for each layer");

    site.owner.lock().await.flush(1).await;
    assert_eq!(site.back_up().await.copied_objects, 2);
    site.vault.lose("objects/t/1/1-7");
    site.vault.plant("objects/t/1/1-8", "cut");
    assert_eq!(site.back_up().await.copied_objects, 2);
    assert_eq!(site.backed_up_contents().await, site.live_contents().await);
}

#[tokio::test(start_paused = true)]
async fn a_backup_and_a_restore_are_exact_although_both_stores_fail_and_garble() {
    for seed in 0..20 {
        let site = Site::new(seed, 300).await;
        let saved = site.live_contents().await;
        site.live.set_faults(Faults::each(0.03));
        site.vault.set_faults(Faults::each(0.03));
        assert_eq!(site.back_up().await.failed, [].into());
        site.rewrite().await;
        let restore = restore_of(&site.vault, site.backed_up_index().await);
        let restored = change(&site.live.store(), 2, restore).await.unwrap();
        assert_eq!(contents(&site.live, restored.index()).await, saved);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_killed_at_any_point_leaves_the_last_one_to_restore_repeat_or_adopt() {
    for turn in 0.. {
        let site = Site::new(1, 3).await;
        site.back_up().await;
        let first = site.live_contents().await;
        *site.owner.lock().await = Owner::attach(site.live.client().store(), 2).await;
        site.rewrite().await;
        let process = site.vault.client();
        process.crash_after(turn / 2);
        tokio::select! {
            biased;
            () = process.crashed() => {}
            finished = site.back_up_to(&process) => return assert_eq!(finished.unwrap().tenants, 1),
        }
        // A run checks the label once more after it has written its manifest.
        let manifests = site.vault.keys().into_iter().filter(|key| key.starts_with("manifests/"));
        let last = if manifests.count() == 1 { first } else { site.live_contents().await };
        assert_eq!(site.backed_up_contents().await, last);
        if turn % 2 == 0 {
            site.back_up().await;
            assert_eq!(site.backed_up_contents().await, site.live_contents().await);
        } else {
            adopt(&site.vault.store(), VAULT, None).await.unwrap();
            let generation = head(&site.vault, &[]).await.unwrap().generation.0 + 1;
            let owner = Owner::attach(site.vault.store(), generation).await;
            owner.committer.sweeper().purge().await.unwrap();
            assert_eq!(contents(&site.vault, owner.committer.index()).await, last);
            assert!(site.vault.orphans().iter().all(|key| !key.starts_with(keys::OBJECTS)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_killed_at_any_point_leaves_the_old_tenant() {
    for requests in 0.. {
        let site = Site::new(1, 3).await;
        site.back_up().await;
        site.rewrite().await;
        let old = site.live_contents().await;
        let restore = restore_of(&site.vault, site.backed_up_index().await);
        let process = site.live.client();
        let store = process.store();
        process.crash_after(requests);
        tokio::select! {
            biased;
            () = process.crashed() => {}
            restored = change(&store, 2, restore) => return assert!(restored.is_ok()),
        }
        let owner = Owner::attach(site.live.store(), 3).await;
        owner.committer.sweeper().purge().await.unwrap();
        assert_eq!(owner.committer.index().incarnation().0, 1);
        assert_eq!(site.live_contents().await, old);
        assert_tidy(&site.live);
    }
}

#[tokio::test(start_paused = true)]
async fn an_adoption_that_is_killed_at_any_point_leaves_a_backup_that_can_be_adopted() {
    for requests in 0.. {
        let site = Site::new(1, 3).await;
        site.back_up().await;
        let process = site.vault.client();
        let store = process.store();
        process.crash_after(requests);
        tokio::select! {
            biased;
            () = process.crashed() => {}
            adopted = adopt(&store, VAULT, None) => return assert!(adopted.is_ok()),
        }
        let store = site.vault.store();
        assert!(matches!(init_label(&store, VAULT, None).await, Err(LabelError::Backup { .. })));
        assert_eq!(site.backed_up_contents().await, site.live_contents().await);
        adopt(&store, VAULT, None).await.unwrap();
        let adopted = read_index(&store, &tenant()).await.unwrap();
        assert_eq!(contents(&site.vault, &adopted).await, site.live_contents().await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_replaces_each_layer_before_it_is_read_is_pinned_and_then_released() {
    let site = Site::new(1, 1).await;
    let is_layer_read = |it: &Logged| it.kind == Kind::Get && it.key.starts_with(keys::OBJECTS);
    let mut rewrites = 0;
    let outrun = async {
        loop {
            let read = site.live.hold(is_layer_read);
            read.caught(1).await;
            site.rewrite().await;
            rewrites += 1;
        }
    };
    let report =
        tokio::select! { biased; report = outrun => report, report = site.back_up() => report };
    assert_eq!((report.tenants, rewrites), (1, 4), "{report:?}");
    assert_eq!(site.backed_up_index().await.durable().lsn.0, 30 + 3 * 20);
    assert_eq!(head(&site.live, &[]).await.unwrap().retired, []);
}

/// A cluster that the backup has no URL or no token for.
struct OutOfReach;

#[async_trait]
impl Pinner for OutOfReach {
    async fn pin(&self, _: &TenantName) -> Result<u64, Error> {
        Err(Error::unavailable("no controller answers"))
    }

    async fn unpin(&self, _: &TenantName, _: u64) -> Result<(), Error> {
        unreachable!("nothing was pinned")
    }
}

/// This is open. `journal/bugs/a-backup-that-cannot-pin-is-outrun.md` says why.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "could not be pinned")]
async fn a_backup_that_cannot_pin_copies_a_tenant_that_replaces_each_layer_before_it_is_read() {
    let site = Site::new(1, 1).await;
    let outrun = async {
        loop {
            let read =
                site.live.hold(|it| it.kind == Kind::Get && it.key.starts_with(keys::OBJECTS));
            read.caught(1).await;
            site.rewrite().await;
        }
    };
    let backup = Backup {
        from: &site.live.store(),
        from_url: LIVE,
        to: &site.vault.store(),
        to_url: VAULT,
        pinner: &OutOfReach,
        witness: None,
        progress: &BackupProgress::default(),
    };
    let run = Box::pin(backup.run());
    let report = tokio::select! { biased; report = outrun => report, report = run => report };
    assert_eq!(report.unwrap().failed, [].into());
}

#[tokio::test(start_paused = true)]
async fn a_number_that_was_written_again_does_not_pass_for_the_inline_layer_that_it_held() {
    let site = Site::new(1, 1).await;
    let key = keys::index(&tenant(), 4);
    let read = site.live.hold(|it| it.key.starts_with(&keys::index(&tenant(), 4)));
    let mut backup = pin!(site.back_up());
    until_caught(&read, &mut backup).await;
    site.rewrite().await;
    site.live.plant(&key, site.live.object(&keys::index(&tenant(), 1)).unwrap());
    read.release();
    assert_eq!(backup.await.tenants, 1);
    assert_eq!(site.vault.object(&key), None);
    assert_eq!(site.backed_up_contents().await, site.live_contents().await);
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_is_damaged_or_has_gone_back_is_reported_and_its_earlier_copy_kept() {
    for words in ["checksum", "missing", "gone back"] {
        let site = Site::new(1, 1).await;
        let older = owner::Backup::of(&site.live);
        site.owner.lock().await.flush_inline().await;
        site.back_up().await;
        let saved = site.live_contents().await;
        site.rewrite().await;
        let layer = site.owner.lock().await.strata()[0].tiles()[0].layer.key();
        match words {
            "checksum" => site.live.plant(&layer, layer.to_uppercase()),
            "missing" => site.live.lose(&layer),
            _ => older.set_back(&site.live),
        }
        let report = site.back_up().await;
        assert!(report.failed[&tenant()].contains(words), "{report:?}");
        assert_eq!(site.backed_up_contents().await, saved);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deleted_tenant_can_still_be_restored_but_is_not_adopted() {
    let site = Site::new(1, 1).await;
    site.back_up().await;
    let saved = site.live_contents().await;
    delete(&site.live.store(), 2, None).await;
    assert_eq!(site.back_up().await, BackupReport { deleted: 1, ..BackupReport::default() });
    assert_eq!(site.backed_up_contents().await, saved);

    adopt(&site.vault.store(), VAULT, None).await.unwrap();
    assert_eq!(head(&site.vault, &[]).await.unwrap().state, IndexState::Tombstone);
    let found = find_in_backup(&site.vault.store(), VAULT, &tenant()).await.map(|found| found.0);
    assert!(matches!(found, Err(BackupError::Adopted { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_slow_backup_does_not_set_back_one_that_has_overtaken_it() {
    let site = Site::new(1, 1).await;
    let process = site.vault.client();
    let manifest = process.hold(|it| it.is_write() && it.key.starts_with("manifests/"));
    let mut slow = pin!(site.back_up_to(&process));
    until_caught(&manifest, &mut slow).await;
    let unfinished = adopt(&site.vault.store(), VAULT, None).await;
    assert!(matches!(unfinished, Err(BackupError::NoManifest { .. })));
    site.rewrite().await;
    site.back_up().await;
    manifest.release();
    assert!(matches!(slow.await, Err(BackupError::Overtaken { .. })));
    assert_eq!(site.backed_up_contents().await, site.live_contents().await);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_written_to_a_cluster_or_to_another_clusters_backup() {
    let site = Site::new(1, 1).await;
    let other = Site::new(2, 1).await;
    other.back_up().await;
    for (to, words) in [
        (site.live.client(), "a cluster's bucket"),
        (other.live.client(), "a cluster's bucket"),
        (other.vault.client(), "another cluster"),
    ] {
        let refusal = site.back_up_to(&to).await.unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
        assert!(!to.take_log().iter().any(Logged::is_write));
    }
}
