//! A cluster never takes another cluster's index for its own, whatever the clocks say (rule 17).

use tidewell_index::{CommitError, TenantChange};
use tidewell_layer::Tile;
use tidewell_store::Store;

use super::*;

pub(super) const LOCKED: AdoptOptions<'static> =
    AdoptOptions { name: None, given_up: &[], holds_leader_lock: true, recorded: None };

/// Opens the bucket as a server does. It knows nothing but what it reads there.
async fn open(bucket: &Arc<TestBucket>) -> (Store, u64) {
    let store = Store::new(bucket.clone(), bucket.options());
    let cluster_id = read_label(&bucket.store(), LIVE).await.unwrap().id;
    let label = check_label(&store, &Membership { cluster_id, url: LIVE, name: None }).await;
    (store, label.unwrap().generation_floor.0)
}

/// Attaches the tenant, and commits a layer of its own object and an inline one.
pub(super) async fn write(bucket: &Arc<TestBucket>, text: &'static str) {
    let (store, floor) = open(bucket).await;
    let head = read_index(&store, &tenant()).await.map_or(0, |index| index.generation().0);
    let mut owner = Owner::attach(store, head.max(floor) + 1).await;
    owner.flush(1).await;
    owner.commit(owner.plan_inline(text.into())).await.unwrap();
}

/// The tenant's head and layers, if it has a head. The whole bucket must pass a scrub.
pub(super) async fn served(bucket: &Arc<TestBucket>) -> Option<(Header, Vec<Bytes>)> {
    let (store, _) = open(bucket).await;
    let report = tidewell_index::scrub(&store, &ScrubOptions::default(), |_, _| {}).await.unwrap();
    assert!(report.is_sound(), "{report:?}");
    let index = read_index(&store, &tenant()).await.ok()?;
    let mut layers = Vec::new();
    for Tile { layer, .. } in index.map().iter().flat_map(|stratum| stratum.tiles()) {
        layers.push(store.read(layer, 0..layer.bytes, Priority::Reader).await.unwrap());
    }
    Some((index.header().clone(), layers))
}

pub(super) async fn backup_of(bucket: &Arc<TestBucket>, seed: u64) -> Arc<TestBucket> {
    let site = Site { live: bucket.clone(), ..Site::new(seed, 1).await };
    assert_eq!(site.back_up().await.failed.len(), 0);
    site.vault
}

/// Copies a backup or a bucket to an empty place, and adopts it there on a clock that is `ahead`.
pub(super) async fn adopted(source: &TestBucket, seed: u64, ahead_seconds: u64) -> Arc<TestBucket> {
    let copy = TestBucket::new(seed);
    copy.set_clock(copy.seconds() + ahead_seconds);
    owner::Backup::of(source).copy_over(&copy);
    adopt_with(&copy.store(), LIVE, LOCKED).await.unwrap();
    copy
}

#[tokio::test(start_paused = true)]
async fn no_backup_of_any_cluster_changes_a_bucket_whatever_the_clocks_were() {
    let original = Site::new(1, 300).await.live;
    let first_backup = backup_of(&original, 10).await;
    let restored = adopted(&first_backup, 2, 0).await;
    let restored_again = adopted(&*backup_of(&restored, 11).await, 3, 0).await;
    let clusters = [
        (adopted(&first_backup, 4, 0).await, "restored at the same time"),
        (adopted(&first_backup, 5, 100_000).await, "restored on a fast clock"),
        (adopted(&original, 6, 0).await, "a copy of the original"),
        (adopted(&restored, 7, 0).await, "a copy of the restored"),
        (restored_again, "restored again"),
        (restored, "restored"),
        (original, "original"),
        (Site::new(8, 1).await.live, "unrelated"),
        (Site::new_without_era(9, 1).await.live, "made by an earlier version"),
    ];
    let mut backups = Vec::new();
    for (seed, (bucket, text)) in (20..).zip(&clusters) {
        write(bucket, text).await;
        backups.push(owner::Backup::of(&*backup_of(bucket, seed).await));
    }
    for (bucket, text) in &clusters {
        let before = served(bucket).await.unwrap();
        assert_eq!(before.1.last().unwrap(), text);
        for backup in &backups {
            backup.copy_over(bucket);
            assert!(served(bucket).await.unwrap() == before, "{text}");
        }
        // It can still be backed up, restored and moved.
        for source in [backup_of(bucket, 30).await, bucket.clone()] {
            assert!(served(&adopted(&source, 31, 0).await).await.unwrap().1 == before.1, "{text}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_keeps_its_tenant_under_an_unrelated_backup_whatever_else_it_loses() {
    let losses: [&[&str]; 4] = [&[], &["eras/"], &["label/"], &["label/", keys::NAMES]];
    for other in [Site::new(2, 9).await, Site::new_without_era(3, 9).await] {
        let unrelated = owner::Backup::of(&*backup_of(&other.live, 10).await);
        for lost in losses {
            let bucket = Site::new(1, 1).await.live;
            let layers = served(&bucket).await.unwrap().1;
            lost.iter().for_each(|prefix| lose_all(&bucket, prefix));
            unrelated.copy_over(&bucket);
            adopt_with(&bucket.store(), LIVE, LOCKED).await.unwrap();
            assert!(served(&bucket).await.unwrap().1 == layers, "without {lost:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn any_backup_is_adopted_in_a_prefix_whose_own_era_was_never_used() {
    for site in [Site::new(1, 1).await, Site::new_without_era(2, 1).await] {
        let bucket = TestBucket::new(3);
        init_label(&bucket.store(), LIVE, None).await.unwrap();
        owner::Backup::of(&*backup_of(&site.live, 10).await).copy_over(&bucket);
        adopt_with(&bucket.store(), LIVE, LOCKED).await.unwrap();
        assert!(served(&bucket).await.unwrap().1 == site.live_contents().await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_in_an_emptied_bucket_does_not_take_the_former_ones_era() {
    let bucket = Site::new(1, 9).await.live;
    let former = owner::Backup::of(&*backup_of(&bucket, 10).await);
    bucket.keys().iter().filter(|it| !it.starts_with("eras/")).for_each(|key| bucket.lose(key));
    init_label(&bucket.store(), LIVE, None).await.unwrap();
    former.copy_over(&bucket);
    assert_eq!(served(&bucket).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_init_records_the_era_that_a_killed_one_has_only_labelled() {
    let bucket = TestBucket::new(1);
    let process = bucket.client();
    let stop = process.hold(|it| it.is_write() && it.key.starts_with("eras/"));
    until_caught(&stop, init_label(&process.store(), LIVE, None)).await;
    let (label, _) = init_label(&bucket.store(), LIVE, None).await.unwrap();
    assert_eq!(bucket.store().eras().last_cluster(), Some(label.id));
}

#[tokio::test(start_paused = true)]
async fn a_former_tenant_stays_out_of_a_restored_cluster_whatever_becomes_of_its_label() {
    for loss in ["damaged", "newest label", "all labels", "eras"] {
        for is_copied_first in [false, true] {
            let (site, later) = generations::restored_before_the_tenant().await;
            let bucket = &site.live;
            if is_copied_first {
                later.copy_over(bucket);
            }
            match loss {
                "damaged" => bucket.plant(&labels_of(bucket)[0], "rotten"),
                "newest label" => bucket.lose(&labels_of(bucket)[0]),
                "all labels" => lose_all(bucket, "label/"),
                _ => lose_all(bucket, "eras/"),
            }
            let store = Store::new(bucket.clone(), bucket.options());
            adopt_with(&store, LIVE, LOCKED).await.unwrap();
            later.copy_over(bucket);
            assert_eq!(served(bucket).await, None, "{loss}");

            write(bucket, "only here").await;
            let before = served(bucket).await;
            later.copy_over(bucket);
            assert_eq!(served(bucket).await, before, "{loss}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_loses_its_label_does_not_take_the_eras_of_a_backup() {
    let original = Site::new(1, 1).await.live;
    let restored = adopted(&*backup_of(&original, 10).await, 2, 0).await;
    let sibling = adopted(&*backup_of(&original, 11).await, 3, 0).await;
    write(&sibling, "sibling").await;
    let foreign = owner::Backup::of(&*backup_of(&sibling, 12).await);
    for bucket in [original, restored] {
        write(&bucket, "only here").await;
        let before = served(&bucket).await;
        lose_all(&bucket, "label/");
        foreign.copy_over(&bucket);
        upgrade(&Store::new(bucket.clone(), bucket.options()), LIVE, None, |_, _| {})
            .await
            .unwrap();
        assert_eq!(served(&bucket).await, before);
    }
}

#[tokio::test(start_paused = true)]
async fn an_adoption_of_a_clusters_bucket_can_be_killed_at_any_point_and_keeps_its_states() {
    for requests in 0.. {
        let site = Site::new(1, 1).await;
        let (bucket, kept) = (&site.live, site.live_contents().await);
        delete(&bucket.store(), 2, Some(Duration::from_hours(1))).await;
        let process = bucket.client();
        let (store, pause) = (process.store(), pause_at(&process, requests));
        let is_done = tokio::select! {
            biased;
            () = pause.caught(1) => false,
            label = adopt_with(&store, LIVE, LOCKED) => label.map(|_| true).unwrap(),
        };
        adopt_with(&bucket.store(), LIVE, LOCKED).await.unwrap();
        let (store, floor) = open(bucket).await;
        change(&store, floor + 1, TenantChange::Undelete(None)).await.unwrap();
        assert_eq!(served(bucket).await.unwrap().1, kept, "killed after {requests} requests");
        if is_done {
            return;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_adoption_fences_a_server_that_was_left_running() {
    let site = Site::new(1, 1).await;
    adopt_with(&site.live.store(), LIVE, LOCKED).await.unwrap();
    let outcome = site.owner.lock().await.commit(Edit::default()).await;
    assert!(matches!(outcome, Err(CommitError::Fenced { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_name_stays_corrupt_when_it_is_moved_and_can_be_restored_by_force() {
    let site = Site::new(1, 1).await;
    let (bucket, whole) = (&site.live, site.live_contents().await);
    site.owner.lock().await.commit(Edit::default()).await.unwrap();
    bucket.plant(&bucket.head_key(&tenant()), "rotten");
    adopt_with(&bucket.store(), LIVE, LOCKED).await.unwrap();
    assert!(head(bucket, &[]).await.is_err());

    let (store, floor) = open(bucket).await;
    let newest = tidewell_index::find_newest_undamaged(&store, &tenant()).await.unwrap();
    let restore = restore_of(bucket, read_index_at(&store, &tenant(), newest).await.unwrap());
    let attached = owner::force(&store, floor + 1, &[]).await.unwrap();
    attached.change(restore, None).await.unwrap();
    assert_eq!(served(bucket).await.unwrap().1, whole);
}

#[tokio::test(start_paused = true)]
async fn an_adopted_cluster_deletes_the_layers_of_every_era() {
    let restored = adopted(&*backup_of(&Site::new(1, 1).await.live, 10).await, 2, 0).await;
    write(&restored, "second era").await;
    let moved = adopted(&restored, 3, 0).await;
    write(&moved, "third era").await;
    let (store, floor) = open(&moved).await;
    let purged = change(&store, floor + 2, TenantChange::Delete { grace: None }).await.unwrap();
    purged.sweeper().purge().await.unwrap();
    assert!(!moved.keys().iter().any(|key| key.starts_with(keys::OBJECTS)), "{:?}", moved.keys());
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_was_restored_without_an_id_in_its_keys_opens_and_gets_one_by_an_adoption() {
    let (former, bucket) = (Site::new(1, 1).await, TestBucket::new(2));
    let (id, first) = ("7".repeat(32), bucket.seconds() * 1000);
    let text = format!("format 3\nnumber 1\nid {id}\nstore {LIVE}\nfloor {first}\nfirst {first}\n");
    let checksum = tidewell_layer::checksum(text.as_bytes());
    bucket.plant(FIRST_LABEL, format!("{text}crc32c {checksum:08x}\n"));
    write(&bucket, "only here").await;
    assert!(bucket.keys().iter().all(|key| !key.contains('.')));
    let layers = served(&bucket).await.unwrap().1;

    let restored = adopted(&*backup_of(&bucket, 10).await, 3, 0).await;
    let unprotected = TestBucket::new(4);
    owner::Backup::of(&bucket).copy_over(&unprotected);
    adopt_with(&bucket.store(), LIVE, LOCKED).await.unwrap();
    write(&unprotected, "elsewhere").await;
    for other in [backup_of(&former.live, 11).await, backup_of(&unprotected, 12).await] {
        for bucket in [&bucket, &restored] {
            owner::Backup::of(&other).copy_over(bucket);
            assert_eq!(served(bucket).await.unwrap().1, layers);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_layer_in_several_parts_gets_the_id_too_and_an_abandoned_one_is_swept() {
    let bucket = adopted(&Site::new(1, 1).await.live, 2, 0).await;
    let (store, floor) = open(&bucket).await;
    let owner = Owner::attach(store.clone(), floor + 1).await;
    let body = Bytes::from(vec![7; 2 * bucket.options().part_bytes + 100]);
    let uploaded = crate::transfer::upload(&store, owner.committer.names().next(), &body).await;
    let (key, id) = (uploaded.unwrap().layer().key(), read_label(&store, LIVE).await.unwrap().id);
    assert!(bucket.object(&format!("{key}.{id}")) == Some(body));

    store.bucket().begin_upload(&key).await.unwrap();
    let successor = Owner::attach(store, floor + 2).await;
    assert_eq!(successor.committer.sweeper().sweep().await.unwrap().uploads, 1);
    assert!(!bucket.keys().iter().any(|it| it.starts_with(&key)));
}

#[tokio::test(start_paused = true)]
async fn a_cluster_with_plain_keys_is_unharmed_by_the_backup_of_another_such_cluster() {
    let (own, other) = (Site::new_without_era(1, 1).await, Site::new_without_era(2, 1).await);
    write(&own.live, "ours").await;
    write(&other.live, "theirs").await;
    let before = served(&own.live).await;
    other.back_up().await;
    assert_eq!(other.back_up().await.copied_objects, 0);
    owner::Backup::of(&other.vault).copy_over(&own.live);
    assert_eq!(served(&own.live).await, before);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the backup has replaced the head")]
async fn a_cluster_with_plain_keys_is_unharmed_by_an_earlier_versions_backup() {
    let (own, other) = (Site::new_without_era(1, 1).await, Site::new_without_era(2, 1).await);
    let before = head(&own.live, &[]).await;
    // Such a backup has the objects of its source, under the same keys.
    lose_all(&other.live, "label/");
    owner::Backup::of(&other.live).copy_over(&own.live);
    assert!(head(&own.live, &[]).await == before, "the backup has replaced the head");
}
