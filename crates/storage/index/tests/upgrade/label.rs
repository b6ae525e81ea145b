//! The label. The tests of the binary try endpoints, which a bucket in memory lacks.

use tidewell_index::testing::{Faults, TestBucket};
use tidewell_index::{
    BackupError, LabelError, Membership, adopt, check_label, init_label, read_label,
};
use tidewell_layer::checksum;
use tidewell_types::ClusterId;
use tokio::time::{Duration, sleep};

use crate::URL;

const FIRST: &str = "label/fffffffffffffffe";
const SECOND: &str = "label/fffffffffffffffd";

#[tokio::test(start_paused = true)]
async fn inits_that_race_on_a_faulty_store_agree_on_one_id() {
    for seed in 0..200 {
        let bucket = TestBucket::new(seed);
        let init = async || loop {
            let view = bucket.client();
            view.set_faults(Faults::each(0.1));
            if let Ok((label, _)) = init_label(&view.store(), URL, None).await {
                return label;
            }
        };
        let (first, second) = tokio::join!(biased; init(), init());
        bucket.land_late_writes();
        assert_eq!(first, second, "seed {seed}");
        assert_eq!(init_label(&bucket.store(), URL, None).await, Ok((first, false)));
        assert_eq!(bucket.keys(), ["eras/fffffffffffffffe", FIRST]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_label_admits_only_its_own_id_url_and_name() {
    let store = TestBucket::new(0).store();
    let check = async |cluster_id, url, name| {
        check_label(&store, &Membership { cluster_id, url, name }).await
    };
    assert!(matches!(check(ClusterId(1), URL, None).await, Err(LabelError::Empty { .. })));
    let id = init_label(&store, URL, Some("prod")).await.unwrap().0.id;
    check(id, "s3://bucket/prefix/", None).await.unwrap();
    check(id, URL, Some("prod")).await.unwrap();
    assert!(matches!(check(ClusterId(1), URL, None).await, Err(LabelError::OtherCluster { .. })));
    assert!(matches!(check(id, "s3://copy", None).await, Err(LabelError::Copy { .. })));
    assert!(matches!(check(id, URL, Some("test")).await, Err(LabelError::OtherName { .. })));

    init_label(&store, URL, Some("test")).await.unwrap();
    check(id, URL, Some("test")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_check_waits_out_an_outage() {
    let bucket = TestBucket::new(0);
    let store = bucket.store();
    let cluster_id = init_label(&store, URL, None).await.unwrap().0.id;
    bucket.set_down(true);
    let recover = async {
        sleep(Duration::from_secs(600)).await;
        bucket.set_down(false);
    };
    let membership = Membership { cluster_id, url: URL, name: None };
    tokio::join!(biased; check_label(&store, &membership), recover).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_stale_backup_does_not_undo_an_adoption() {
    let bucket = TestBucket::new(0);
    let store = bucket.store();
    let (original, _) = init_label(&store, "s3://original", Some("prod")).await.unwrap();
    let backup = bucket.object(FIRST).unwrap();
    assert!(matches!(init_label(&store, URL, None).await, Err(LabelError::Copy { .. })));

    let adopted = adopt(&store, URL, None).await.unwrap();
    assert!(adopted.id != original.id && adopted.name == original.name);
    bucket.plant(FIRST, backup);
    assert_eq!(read_label(&store, URL).await, Ok(adopted));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_label_is_not_passed_over_and_only_an_adoption_replaces_it() {
    let bucket = TestBucket::new(0);
    let store = bucket.store();
    init_label(&store, URL, None).await.unwrap();
    for damaged in [bucket.object(FIRST).unwrap(), "garbage".into()] {
        bucket.plant(SECOND, damaged);
        assert!(matches!(init_label(&store, URL, None).await, Err(LabelError::Damaged { .. })));
    }
    let adopted = adopt(&store, URL, None).await.unwrap();
    assert_eq!(read_label(&store, URL).await, Ok(adopted));
}

#[tokio::test(start_paused = true)]
async fn a_label_of_a_later_format_is_not_even_adopted() {
    let bucket = TestBucket::new(0);
    let text = "format 5\n";
    bucket.plant(FIRST, format!("{text}crc32c {:08x}\n", checksum(text.as_bytes())));
    let refusal = LabelError::LaterFormat { url: URL.into() };
    let adopted = adopt(&bucket.store(), URL, None).await;
    assert!(matches!(adopted, Err(BackupError::Label(why)) if why == refusal));
    let upgraded = tidewell_index::upgrade(&bucket.store(), URL, None, |_, _| {}).await;
    assert_eq!(upgraded.unwrap_err(), refusal);
}
