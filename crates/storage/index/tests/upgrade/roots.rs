//! The upgrade of old roots. The tests of the binary read the pages afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::json;
use tidewell_index::testing::{Faults, TestBucket, create_tenant, take_over};
use tidewell_index::{
    IndexError, LabelError, UpgradeReport, Upgraded, check_restorable, find_newest_undamaged,
    init_label, keys, list_names, lookup, read_head, read_index, upgrade,
};
use tidewell_layer::checksum;
use tidewell_types::{Generation, IndexState, TenantName, TenantSettings};

use crate::URL;
use crate::fixture::Fixture;

async fn run(bucket: &Arc<TestBucket>) -> Result<Upgraded, LabelError> {
    upgrade(&bucket.store(), URL, None, |_, _| {}).await
}

fn name(text: &str) -> TenantName {
    text.parse().unwrap()
}

fn has_label(bucket: &TestBucket) -> bool {
    bucket.keys().iter().any(|key| key.starts_with("label/"))
}

/// Every object but the labels, without the random nonces of indexes and the checksums over them.
async fn outcome(bucket: &Arc<TestBucket>) -> BTreeMap<String, Vec<u8>> {
    let store = bucket.client().store();
    let mut objects = BTreeMap::new();
    for key in bucket.keys().into_iter().filter(|key| !key.starts_with("label/")) {
        objects.insert(key.clone(), bucket.object(&key).unwrap().into());
    }
    for tenant in list_names(&store).await.unwrap() {
        let head = read_head(&store, &tenant).await.unwrap();
        let key = head.header().key();
        let nonce = head.header().receipt().nonce.0.to_le_bytes();
        let mut index = bucket.object(&key).unwrap().to_vec();
        let at = index.windows(nonce.len()).position(|bytes| bytes == nonce).unwrap();
        index.drain(at..at + nonce.len());
        index.truncate(index.len() - 8);
        objects.insert(key, index);
    }
    objects
}

async fn undisturbed_outcome(fixture: &Fixture) -> BTreeMap<String, Vec<u8>> {
    let bucket = fixture.bucket(0);
    run(&bucket).await.unwrap();
    outcome(&bucket).await
}

#[tokio::test(start_paused = true)]
async fn every_old_root_becomes_a_released_first_index_with_the_same_contents() {
    for fixture in Fixture::all() {
        let bucket = fixture.bucket(0);
        let keys_before = bucket.keys();
        let UpgradeReport { tenants, tombstones, damaged } = run(&bucket).await.unwrap().report;
        assert_eq!(tenants, fixture.names("live").len());
        assert_eq!(tombstones, fixture.names("deleted").len());
        assert_eq!(Vec::from_iter(damaged.into_keys()), fixture.names("damaged"));
        assert!(keys_before.iter().all(|key| bucket.object(key).is_some()));
        assert!(keys_before.iter().any(|key| key.ends_with(keys::CHUNK_SUFFIX)));
        let log = bucket.take_log();
        assert!(!log.iter().any(|it| it.is_write() && it.key.starts_with("objects/")));

        let store = bucket.store();
        for (kind, state) in [
            ("live", IndexState::Live),
            ("deleted", IndexState::Tombstone),
            ("damaged", IndexState::Damaged),
        ] {
            for tenant in fixture.names(kind) {
                let head = read_head(&store, &tenant).await.unwrap();
                let header = head.header();
                assert_eq!((header.number, header.state), (1, state), "{tenant}");
                assert!(header.is_released && header.is_attach_index(), "{tenant}");
            }
        }
        for tenant in fixture.names("live") {
            let header = lookup(&store, &tenant, &[]).await.unwrap().head.unwrap().unwrap();
            let state = json!({
                "incarnation": header.incarnation,
                "durable_lsn": header.durable().lsn,
                "durable_digest": header.durable().digest,
                "horizon_lsn": header.horizon,
                "settings": header.settings,
            });
            let mut expected = fixture.expected["live"][tenant.as_str()]["state"].clone();
            // Retention by positions has since gained a default minimum period.
            let settings: TenantSettings =
                serde_json::from_value(expected["settings"].take()).unwrap();
            expected["settings"] = json!(settings);
            assert_eq!(state, expected, "{tenant}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_that_is_cut_off_after_any_request_is_finished_by_the_next() {
    for fixture in Fixture::all() {
        let expected = undisturbed_outcome(&fixture).await;
        for requests in 0.. {
            let bucket = fixture.bucket(requests as u64);
            let doomed = bucket.client();
            doomed.crash_after(requests);
            let has_finished = tokio::select! {
                biased;
                () = doomed.crashed() => false,
                upgraded = run(&doomed) => upgraded.is_ok(),
            };
            assert_eq!(has_label(&bucket), has_finished, "the label was not written last");
            assert_eq!(run(&bucket).await.unwrap().is_new, !has_finished);
            assert!(outcome(&bucket).await == expected, "cut off after {requests} requests");
            if has_finished {
                assert!(requests > 80, "a whole upgrade took only {requests} requests");
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn upgrades_that_race_on_a_faulty_store_agree_on_one_id_and_one_outcome() {
    let fixture = Fixture::load("floor-markers");
    let expected = undisturbed_outcome(&fixture).await;
    for seed in 0..50 {
        let bucket = fixture.bucket(seed);
        let run_until_done = async || loop {
            let view = bucket.client();
            view.set_faults(Faults::each(0.05));
            match run(&view).await {
                Ok(upgraded) => return upgraded.label.id,
                Err(LabelError::Unavailable(_) | LabelError::NotWritten { .. }) => {}
                Err(other) => panic!("seed {seed}: {other}"),
            }
        };
        let (first, second) = tokio::join!(biased; run_until_done(), run_until_done());
        bucket.land_late_writes();
        assert_eq!(first, second, "seed {seed}");
        assert!(outcome(&bucket).await == expected, "seed {seed}");
    }
}

/// Version 1 has no markers, so only the condition of the write protects such a commit.
#[tokio::test(start_paused = true)]
async fn a_root_that_an_old_server_replaces_just_before_the_freeze_is_read_again() {
    let fixture = Fixture::load("plain-roots");
    let bucket = fixture.bucket(0);
    let newer = bucket.object("indexes/empty").unwrap();
    let mut tombstone = b"TWIX\x01\x01\x05empty\x00".to_vec();
    tombstone.extend(checksum(&tombstone).to_le_bytes());
    bucket.plant("indexes/empty", tombstone);

    let freeze = bucket.hold(|request| request.is_write() && request.key == "indexes/empty");
    let commit = async {
        freeze.caught(1).await;
        bucket.plant("indexes/empty", newer);
        freeze.release();
    };
    tokio::join!(biased; run(&bucket), commit).0.unwrap();
    read_index(&bucket.store(), &name("empty")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_old_bucket_gets_no_label_but_by_an_upgrade() {
    for fixture in Fixture::all() {
        let bucket = fixture.bucket(0);
        let refusal = LabelError::Unlabelled { url: URL.into() };
        assert_eq!(init_label(&bucket.store(), URL, None).await.unwrap_err(), refusal);
        let adopted = tidewell_index::adopt(&bucket.store(), URL, None).await;
        assert!(matches!(adopted, Err(tidewell_index::BackupError::Label(why)) if why == refusal));
        assert!(!bucket.take_log().iter().any(|request| request.is_write()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stale_backup_and_another_upgrade_change_no_head() {
    let fixture = Fixture::load("floor-markers");
    let bucket = fixture.bucket(0);
    let label = run(&bucket).await.unwrap().label;
    take_over(&bucket.store(), &name("moved"), Generation(50)).await.unwrap();
    for tenant in ["deleted", "new"].map(name) {
        create_tenant(&bucket.store(), &tenant, Generation(50), Default::default()).await.unwrap();
    }
    fixture.copy_over(&bucket);
    bucket.take_log();
    assert_eq!(run(&bucket).await.unwrap().label, label);
    let wrote_index =
        |it: &tidewell_index::testing::Logged| it.is_write() && it.key.starts_with("index/");
    assert!(!bucket.take_log().iter().any(wrote_index));
}

#[tokio::test(start_paused = true)]
async fn an_old_root_that_comes_after_the_upgrade_waits_for_another() {
    let bucket = Fixture::load("plain-roots").bucket(0);
    let store = bucket.store();
    let root = bucket.object("indexes/empty").unwrap();
    bucket.lose("indexes/empty");
    let label = run(&bucket).await.unwrap().label;
    bucket.plant("indexes/empty", root);
    let refusal = lookup(&store, &name("empty"), &[]).await.unwrap().head.unwrap_err();
    assert!(!refusal.is_damage() && refusal.to_string().contains("init --upgrade"), "{refusal}");

    let again = run(&bucket).await.unwrap();
    assert_eq!((again.label, again.is_new, again.report.tenants), (label, false, 1));
    read_index(&store, &name("empty")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_damaged_name_is_repaired_by_its_right_root_and_another_upgrade() {
    let bucket = Fixture::load("floor-markers").bucket(0);
    let store = bucket.store();
    let root = bucket.object("indexes/layered").unwrap();
    bucket.plant("indexes/layered", "garbage");
    for _ in 0..2 {
        assert!(run(&bucket).await.unwrap().report.damaged.contains_key(&name("layered")));
        assert!(matches!(read_index(&store, &name("layered")).await, Err(IndexError::Corrupt(_))));
    }
    let frozen = bucket.object("indexes/layered").unwrap();
    assert!(frozen.windows(7).any(|bytes| bytes == b"garbage"), "the damaged root was not kept");

    bucket.plant("indexes/layered", root);
    assert_eq!(run(&bucket).await.unwrap().report.tenants, 1);
    take_over(&store, &name("layered"), Generation(50)).await.unwrap();
}

/// The root in a backup is nearly always older than the one that was lost.
#[tokio::test(start_paused = true)]
async fn an_older_root_that_replaces_a_lost_one_can_be_restored_by_force() {
    let bucket = Fixture::load("floor-markers").bucket(0);
    let store = bucket.store();
    let tenant = name("layered");
    let older = bucket.object("indexes/layered").unwrap();
    bucket.plant("floors/layered/40-999", "\n");
    bucket.lose("indexes/layered");
    run(&bucket).await.unwrap();

    bucket.plant("indexes/layered", older);
    for _ in 0..2 {
        assert!(run(&bucket).await.unwrap().report.damaged.contains_key(&tenant));
        assert!(matches!(read_index(&store, &tenant).await, Err(IndexError::Corrupt(_))));
    }
    let newest = find_newest_undamaged(&store, &tenant).await.unwrap();
    check_restorable(&store, &tenant, newest).await.unwrap();
    assert_eq!(bucket.index_numbers(&tenant), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_key_of_a_later_format_is_reported_and_left_alone() {
    let bucket = Fixture::load("floor-markers").bucket(0);
    let mut later = b"TWIX\x09\x00".to_vec();
    later.extend(checksum(&later).to_le_bytes());
    bucket.plant("indexes/layered", later.clone());
    assert!(run(&bucket).await.unwrap().report.damaged[&name("layered")].contains("later version"));
    assert_eq!(bucket.object("indexes/layered").unwrap(), later);
    assert!(!bucket.keys().iter().any(|key| key.starts_with("index/layered/")));
}

/// With a right checksum, the decoder itself meets the nonsense.
#[tokio::test(start_paused = true)]
async fn no_old_root_makes_the_upgrade_panic_or_write_an_index_that_cannot_be_decoded() {
    let root = Fixture::load("floor-markers").bucket(0).object("indexes/dated").unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..3000 {
        let mut spoilt = root[..root.len() - 4].to_vec();
        let at = random.usize(6..spoilt.len());
        let extreme = random.bool();
        let nonsense = (0..random.usize(..10)).map(|_| if extreme { 0xff } else { random.u8(..) });
        spoilt.splice(at..=at, Vec::from_iter(nonsense));
        spoilt.extend(checksum(&spoilt).to_le_bytes());
        let bucket = TestBucket::new(0);
        bucket.plant("indexes/dated", spoilt);
        run(&bucket).await.unwrap();
        if let Some(index) = bucket.object(&keys::index(&name("dated"), 1)) {
            tidewell_index::summarize_root(&index).unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_clusters_name_is_carried_over() {
    let bucket = TestBucket::new(0);
    let text = "id 5c0f\nstore s3://before/a-move\nname production\ncontroller http://a\n";
    bucket.plant("cluster", format!("{text}crc32c {:08x}\n", checksum(text.as_bytes())));
    let label = run(&bucket).await.unwrap().label;
    assert_eq!((label.name.as_deref(), &*label.url), (Some("production"), URL));
}

#[tokio::test(start_paused = true)]
async fn a_root_that_keeps_arriving_garbled_is_not_replaced_by_what_arrived() {
    let fixture = Fixture::load("floor-markers");
    let bucket = fixture.bucket(0);
    let garbling = bucket.client();
    let (corrupt_first_bit, ignore_checksums) = (true, true);
    garbling.set_faults(Faults {
        corrupt: 1.0,
        corrupt_first_bit,
        ignore_checksums,
        ..Faults::default()
    });
    _ = run(&garbling).await;
    let damaged = run(&bucket).await.unwrap().report.damaged;
    assert_eq!(Vec::from_iter(damaged.into_keys()), fixture.names("damaged"));
}

#[tokio::test(start_paused = true)]
async fn the_object_that_earlier_upgrades_left_is_no_sign_of_a_rollback() {
    let bucket = Fixture::load("plain-roots").bucket(0);
    bucket.plant(&format!("objects/empty/{0}/{0}-0", u64::MAX), "\n");
    bucket.plant(&format!("floors/empty/{}-0", u64::MAX), "\n");
    run(&bucket).await.unwrap();
    take_over(&bucket.store(), &name("empty"), Generation(50)).await.unwrap();
}
