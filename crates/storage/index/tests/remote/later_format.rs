//! An index or a layer of a later format is not taken for a damaged one.

use bytes::Bytes;
use tidewell_index::testing::TestBucket;
use tidewell_index::{AttachError, Edit, Ownership, ScrubOptions, Upload, scrub};
use tidewell_layer::checksum;

use crate::owner::{Owner, alter_head, attach_with, describe, force, head, mark, stratum};

async fn assert_only_unchecked(bucket: &std::sync::Arc<TestBucket>) {
    let deep = ScrubOptions { deep: true, tenant: None };
    let report = scrub(&bucket.store(), &deep, |_, _| {}).await.unwrap();
    assert_eq!((report.damaged.len(), report.unchecked.len()), (0, 1), "{report:?}");
    assert!(report.unchecked[0].why.contains("later version"), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn an_index_with_a_later_version_flag_or_state_is_neither_damage_nor_replaced_by_force() {
    // The version, the second byte of the flags (which announces a third), and the state.
    for (byte, value) in [(4, 64), (7, 128), (9, 64)] {
        let bucket = TestBucket::new(1);
        let Owner { store, committer } = Owner::attach(bucket.store(), 1).await;
        alter_head(&bucket, |root| root[byte] = value);
        let keys = bucket.keys();
        let forced = force(&store, 1000 * bucket.seconds(), &[]).await;
        assert!(matches!(forced, Err(AttachError::Corrupt(later)) if !later.is_damage()));
        assert_eq!(bucket.keys(), keys);
        let ownership = committer.head_checker().check_head().await;
        assert!(matches!(ownership, Ok(Ownership::Fenced { .. })), "{ownership:?}");
        assert_only_unchecked(&bucket).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_layer_of_a_later_version_is_not_damage() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let object = owner.committer.names().next();
    let footer = [&object.id().0[..], &32u32.to_le_bytes(), &9u32.to_le_bytes(), b"TIDELAYR"];
    let body = Bytes::from(footer.concat());
    let layer = describe(&object, &body);
    let mut upload = Upload::new(&owner.store, object);
    upload.push(body).await;
    let uploaded = vec![upload.finish(layer.clone()).await.unwrap()];
    let (add, marks) = (vec![stratum(0, 10, [layer])], vec![mark(10)]);
    owner.commit(Edit { uploaded, add, marks, ..Edit::default() }).await.unwrap();
    assert_only_unchecked(&bucket).await;
}

#[tokio::test(start_paused = true)]
async fn a_name_that_awaits_the_upgrade_is_neither_denied_nor_created() {
    for envelope in [b"TWIX\x01\x00", b"TWIX\x02\x00", b"TWIX\x03\x01"] {
        let bucket = TestBucket::new(1);
        bucket.plant("indexes/t", [&envelope[..], &checksum(envelope).to_le_bytes()].concat());
        bucket.plant("objects/t/1/1-0", "a layer");
        let refusal = head(&bucket, &[]).await.unwrap_err();
        assert!(!refusal.is_damage() && refusal.to_string().contains("init --upgrade"));
        assert!(attach_with(&bucket.store(), 9, &[]).await.is_err());
        assert!(force(&bucket.store(), 1000 * bucket.seconds(), &[]).await.is_err());
        assert_eq!(bucket.keys().len(), 2);
    }
}
