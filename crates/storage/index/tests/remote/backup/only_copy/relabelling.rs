//! A command that gives a bucket a new id hides no loss, and reports no cluster that lacks its tenants.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use tidewell_index::{Recorded, check_eras, scrub_with_label, upgrade_with_records};
use tidewell_store::Store;
use tidewell_types::{ClusterId, TenantSettings};

use super::eras::{LOCKED, adopted, backup_of, served, write};
use super::*;

/// A store that knows nothing but what it reads in the bucket.
fn unopened(bucket: &Arc<TestBucket>) -> Store {
    Store::new(bucket.clone(), bucket.options())
}

/// What the cluster's leader has saved, once it knows the present head.
async fn records_of(bucket: &Arc<TestBucket>) -> Recorded {
    let cluster = read_label(&bucket.store(), LIVE).await.unwrap().id;
    let receipts = BTreeMap::from([(tenant(), vec![head(bucket, &[]).await.unwrap().receipt()])]);
    Recorded { receipts: BTreeMap::from([(cluster, receipts)]), ..Recorded::default() }
}

async fn relabel(bucket: &Arc<TestBucket>, how: &str, recorded: &Recorded) {
    match how {
        "upgrade" => lose_all(bucket, "label/"),
        "damaged label" => bucket.plant(&labels_of(bucket)[0], "rotten"),
        _ => {}
    }
    let (store, options) = (unopened(bucket), AdoptOptions { recorded: Some(recorded), ..LOCKED });
    match how {
        "upgrade" => {
            drop(upgrade_with_records(&store, LIVE, None, recorded, |_, _| {}).await.unwrap())
        }
        _ => drop(adopt_with(&store, LIVE, options).await.unwrap()),
    }
}

const RELABELLINGS: [&str; 3] = ["adoption", "damaged label", "upgrade"];

#[tokio::test(start_paused = true)]
async fn a_lost_head_that_only_the_records_show_stays_corrupt_under_a_new_id() {
    for how in RELABELLINGS {
        for site in [Site::new(1, 1).await, Site::new_without_era(2, 1).await] {
            let (bucket, recorded) = (&site.live, records_of(&site.live).await);
            bucket.lose(&bucket.head_key(&tenant()));
            let earlier = site.live_contents().await;
            relabel(bucket, how, &recorded).await;
            relabel(bucket, how, &recorded).await;
            assert!(head(bucket, &[]).await.is_err(), "{how}");

            let store = bucket.store();
            let newest = tidewell_index::find_newest_undamaged(&store, &tenant()).await.unwrap();
            let index = read_index_at(&store, &tenant(), newest).await.unwrap();
            let generation = bucket.seconds() * 1000 + 4_000_000;
            let attached = owner::force(&store, generation, &[]).await.unwrap();
            attached.change(restore_of(bucket, index), None).await.unwrap();
            assert_eq!(site.live_contents().await, earlier, "{how}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_sound_tenant_is_condemned_by_its_own_records_or_by_another_clusters() {
    for how in RELABELLINGS {
        let (site, other) = (Site::new(1, 1).await, Site::new(2, 9).await);
        let (mut recorded, whole) = (records_of(&site.live).await, site.live_contents().await);
        recorded.receipts.extend(records_of(&other.live).await.receipts);
        for _ in 0..2 {
            relabel(&site.live, how, &recorded).await;
            assert_eq!(site.live_contents().await, whole, "{how}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_not_adopted_as_an_empty_cluster_in_a_prefix_that_has_kept_its_eras() {
    for is_older in [false, true] {
        let bucket = Site::new(1, 1).await.live;
        let backup = owner::Backup::of(&*backup_of(&bucket, 10).await);
        if is_older {
            adopt_with(&bucket.store(), LIVE, LOCKED).await.unwrap();
        }
        bucket.keys().iter().filter(|it| !it.starts_with("eras/")).for_each(|key| bucket.lose(key));
        if !is_older {
            init_label(&bucket.store(), LIVE, None).await.unwrap();
        }
        backup.copy_over(&bucket);
        let outcome = adopt_with(&unopened(&bucket), LIVE, LOCKED).await;
        assert!(matches!(outcome, Err(BackupError::OtherEras { .. })), "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_expiry_outlasts_a_move_but_not_the_adoption_of_a_backup() {
    let site = Site::new(1, 1).await;
    let expires_unix_ms = NonZeroU64::new(site.live.seconds() * 1000 + 5000);
    let settings = Some(TenantSettings { expires_unix_ms, ..TenantSettings::default() });
    site.owner.lock().await.commit(Edit { settings, ..Edit::default() }).await.unwrap();
    site.back_up().await;
    for (source, expected) in [(&site.live, expires_unix_ms), (&site.vault, None)] {
        let (header, _) = served(&adopted(source, 2, 0).await).await.unwrap();
        assert_eq!(header.settings.expires_unix_ms, expected);
    }
}

async fn lost_era(bucket: &Arc<TestBucket>, recorded: &Recorded) -> Option<ClusterId> {
    let store = unopened(bucket);
    _ = read_label(&store, LIVE).await;
    match check_eras(&store, LIVE, recorded, None).await {
        Err(LabelError::LostEra { cluster, .. }) => Some(cluster),
        checked => checked.map(|()| None).unwrap(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_loses_its_last_label_and_record_does_not_pass_for_the_cluster_before() {
    for (adoptions, lost_labels) in [(0, 1), (1, 2), (1, 3), (2, 5)] {
        let bucket = Site::new(1, 1).await.live;
        for _ in 0..adoptions {
            adopt_with(&bucket.store(), LIVE, LOCKED).await.unwrap();
        }
        write(&bucket, "only here").await;
        let id = read_label(&bucket.store(), LIVE).await.unwrap().id;
        labels_of(&bucket)[..lost_labels].iter().for_each(|key| bucket.lose(key));
        assert_eq!(lost_era(&bucket, &Recorded::default()).await, None);
        bucket.lose(bucket.keys().iter().find(|key| key.starts_with("eras/")).unwrap());
        assert_eq!(lost_era(&bucket, &Recorded::default()).await, Some(id));
        let (store, options) = (unopened(&bucket), ScrubOptions::default());
        let report = scrub_with_label(&store, LIVE, &options, |_, _| {}).await.unwrap();
        assert!(report.damaged.iter().any(|it| it.key == "eras/"), "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_backup_nor_an_interrupted_adoption_passes_for_a_lost_era() {
    let bucket = Site::new(1, 1).await.live;
    // The backup has the adoption's own index, and a later one.
    let sibling = Site { live: adopted(&bucket, 2, 0).await, ..Site::new(3, 1).await };
    sibling.back_up().await;
    write(&sibling.live, "elsewhere").await;
    sibling.back_up().await;
    assert_eq!(lost_era(&sibling.vault, &records_of(&sibling.live).await).await, None);

    let recorded = records_of(&bucket).await;
    owner::Backup::of(&sibling.vault).copy_over(&bucket);
    let process = bucket.client();
    let stop = process.hold(|it| it.is_write() && it.key.starts_with("eras/"));
    until_caught(&stop, adopt_with(&process.store(), LIVE, LOCKED)).await;
    assert_eq!(lost_era(&bucket, &recorded).await, None);
    // Another backup's manifests may replace those that explain the keys.
    lose_all(&bucket, keys::MANIFESTS);
    assert_eq!(lost_era(&bucket, &recorded).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_scrub_finds_a_lost_or_damaged_record_of_eras_and_init_writes_it_again() {
    for is_lost in [true, false] {
        let bucket = adopted(&Site::new(1, 1).await.live, 2, 0).await;
        let key = bucket.keys().into_iter().find(|key| key.starts_with("eras/")).unwrap();
        let (record, options) = (bucket.object(&key), ScrubOptions::default());
        if is_lost {
            bucket.lose(&key)
        } else {
            bucket.plant(&key, "rotten")
        }
        let report = scrub_with_label(&unopened(&bucket), LIVE, &options, |_, _| {}).await.unwrap();
        assert_eq!(Vec::from_iter(report.damaged.iter().map(|it| &it.key)), [&key]);
        init_label(&unopened(&bucket), LIVE, None).await.unwrap();
        assert_eq!(bucket.object(&key), record);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the earlier head is served")]
async fn a_lost_head_stays_corrupt_in_a_copy_that_is_adopted_without_the_records() {
    let bucket = Site::new(1, 1).await.live;
    let receipts = [head(&bucket, &[]).await.unwrap().receipt()];
    bucket.lose(&bucket.head_key(&tenant()));
    assert!(owner::attach_with(&bucket.store(), 2, &receipts).await.is_err());
    assert!(head(&adopted(&bucket, 2, 0).await, &[]).await.is_err(), "the earlier head is served");
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_not_adopted_in_the_prefix_of_a_rehearsal_that_the_cluster_has_outrun() {
    for site in [Site::new(1, 1).await, Site::new_without_era(2, 1).await] {
        let (rehearsal, backup) = (adopted(&site.live, 3, 0).await, backup_of(&site.live, 4).await);
        write(&site.live, "later").await;
        let recorded = records_of(&site.live).await;
        let options = AdoptOptions { recorded: Some(&recorded), ..LOCKED };
        owner::Backup::of(&site.live).copy_over(&rehearsal);
        let outcome = adopt_with(&unopened(&rehearsal), LIVE, options).await;
        assert!(matches!(outcome, Err(BackupError::Label(LabelError::AdoptedTooEarly { .. }))));

        // The same records are no obstacle to a cluster that was restored from an older backup.
        let restored = adopted(&backup, 5, 0).await;
        adopt_with(&unopened(&restored), LIVE, options).await.unwrap();
    }
}
