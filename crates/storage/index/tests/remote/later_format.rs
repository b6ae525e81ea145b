//! An index or a layer of a later format is not taken for a damaged one.

use bytes::Bytes;
use tidewell_index::testing::TestBucket;
use tidewell_index::{Edit, Ownership, ScrubOptions, check_owner, delete_unreadable, scrub};
use tidewell_layer::checksum;
use tidewell_types::Generation;

use crate::owner::{Owner, describe, mark, stratum, tenant};

async fn assert_only_unchecked(bucket: &std::sync::Arc<TestBucket>) {
    let deep = ScrubOptions { deep: true, tenant: None };
    let report = scrub(&bucket.store(), &deep, |_, _| {}).await.unwrap();
    assert_eq!((report.damaged.len(), report.unchecked.len()), (0, 1), "{report:?}");
    assert!(report.unchecked[0].why.contains("later version"), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn an_index_of_a_later_version_or_kind_is_neither_damage_nor_deleted_by_force() {
    for byte in [4, 5] {
        let bucket = TestBucket::new(1);
        let Owner { store, committer } = Owner::attach(bucket.store(), 1).await;
        let mut later = bucket.object("indexes/t").unwrap().to_vec();
        later.truncate(later.len() - 4);
        later[byte] = 9;
        later.extend(checksum(&later).to_le_bytes());
        bucket.plant("indexes/t", later.clone());

        let allowed = async { Ok::<_, ()>(()) };
        let deleted = delete_unreadable(&store, &tenant(), None, Generation(5), allowed).await;
        assert!(deleted.unwrap().is_err());
        assert_eq!(bucket.object("indexes/t").unwrap(), later);
        let ownership = check_owner(&store, committer.index()).await;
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
    let mut upload = owner.store.upload(object);
    upload.push(body).await;
    let uploaded = vec![upload.finish(layer.clone()).await.unwrap()];
    let (add, marks) = (vec![stratum(0, 10, [layer])], vec![mark(10)]);
    owner.commit(Edit { uploaded, add, marks, ..Edit::default() }).await.unwrap();
    assert_only_unchecked(&bucket).await;
}
