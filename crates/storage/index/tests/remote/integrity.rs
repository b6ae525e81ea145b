//! Bytes that are garbled on their way to the store or back, and indexes that must be readable.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_index::testing::{Faults, Kind, TestBucket, pretend_uploaded};
use tidewell_index::{
    CommitError, Edit, IndexError, Rejection, Upload, UploadError, Zone, read_heat, read_index,
    write_heat,
};
use tidewell_layer::{Layer, Namespace, ObjectName};
use tidewell_store::{Checksums, Priority, ReadError, Store, StoreOptions};
use tidewell_types::{Generation, Malformed, PageNo};
use tokio::time::Instant;

use crate::owner::{Owner, change, delete, describe, mark, restore_of, stratum, tenant};
use crate::transfer::{noise, upload};

fn garbles_uploads() -> Faults {
    Faults { corrupt_upload: 0.5, ..Faults::default() }
}

/// Every GET is garbled in the same way, so no number of repetitions says anything.
fn garbles_every_get_alike() -> Faults {
    Faults { corrupt: 1.0, corrupt_first_bit: true, ..Faults::default() }
}

async fn owner_with_small_parts(bucket: &Arc<TestBucket>) -> Owner {
    let options = StoreOptions { part_bytes: 100, ..bucket.options() };
    Owner::attach(Store::new(bucket.clone(), options), 1).await
}

#[tokio::test(start_paused = true)]
async fn no_kind_of_object_is_stored_garbled() {
    for seed in 0..20 {
        let bucket = TestBucket::new(seed);
        bucket.set_faults(garbles_uploads());
        let mut owner = owner_with_small_parts(&bucket).await;
        for body in [noise(150), noise(1000)] {
            let uploaded = upload(&owner.store, owner.committer.names().next(), &body).await;
            assert_eq!(bucket.object(&uploaded.unwrap().layer().object.to_string()), Some(body));
        }

        owner.flush(300).await;
        let index = read_index(&owner.store, &tenant()).await.unwrap();
        assert_eq!(Vec::from_iter(index.map().iter().cloned()), owner.strata());

        let (namespace, zones) = (index.namespace(), vec![(Zone::of(PageNo(0), None), 7)]);
        let (absent, _) = read_heat(&owner.store, namespace).await.unwrap();
        let write = || write_heat(&owner.store, namespace, Generation(1), zones.clone(), &absent);
        while write().await.is_err() {}
        assert_eq!(read_heat(&owner.store, namespace).await.unwrap().1.zones, zones);

        delete(&owner.store, 2, None).await;
        let tombstone = read_index(&owner.store, &tenant()).await;
        assert!(matches!(tombstone, Err(IndexError::Deleted { .. })), "{tombstone:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn bytes_that_changed_after_the_layer_was_written_are_not_uploaded() {
    let bucket = TestBucket::new(1);
    let owner = owner_with_small_parts(&bucket).await;
    for body in [noise(150), noise(1000)] {
        let object = owner.committer.names().next();
        let (layer, mut changed) = (describe(&object, &body), body.to_vec());
        changed[7] ^= 1;
        let mut upload = Upload::new(&owner.store, object);
        upload.push(changed.into()).await;
        assert!(matches!(upload.finish(layer.clone()).await, Err(UploadError::WrongLayer(..))));
        assert_eq!(bucket.object(&layer.object.to_string()), None);
    }
}

#[tokio::test(start_paused = true)]
async fn parts_that_the_store_altered_are_not_completed_and_can_be_sent_again() {
    let bucket = TestBucket::new(1);
    let (owner, body) = (owner_with_small_parts(&bucket).await, noise(1000));
    let completion = bucket.hold(|request| request.kind == Kind::CompleteUpload);
    let damage = async {
        completion.caught(1).await;
        bucket.damage_parts();
        completion.release();
    };
    let (refused, ()) =
        tokio::join!(upload(&owner.store, owner.committer.names().next(), &body), damage);
    let Err(UploadError::PartsLost(object)) = refused else { panic!("{refused:?}") };
    let uploaded = upload(&owner.store, object, &body).await.unwrap();
    assert_eq!(bucket.object(&uploaded.layer().object.to_string()), Some(body));
}

#[tokio::test(start_paused = true)]
async fn no_fault_hides_whether_the_store_verifies_checksums() {
    for seed in 0..100 {
        let (bucket, ignore_checksums) = (TestBucket::new(seed), seed % 2 == 0);
        let faults = Faults { corrupt_upload: 0.3, stall: 0.1, ..Faults::each(0.3) };
        bucket.set_faults(Faults { ignore_checksums, ..faults });
        let expected = if ignore_checksums { Checksums::Ignored } else { Checksums::Verified };
        assert_eq!(bucket.store().probe().await, Ok(expected), "seed {seed}");
    }
}

/// Reads the first ten bytes of a layer, which must be those of `body`.
pub async fn read_start(
    store: &Store,
    layer: &Layer,
    body: &Bytes,
) -> Result<Result<(), Malformed>, ReadError> {
    let fetch = || store.read(layer, 0..10, Priority::Reader);
    let check = |bytes: &Bytes| (*bytes == body[..10]).then_some(()).ok_or(Malformed("wrong"));
    store.read_checked(layer, Priority::Reader, fetch, check, |error| error).await
}

#[tokio::test(start_paused = true)]
async fn a_sound_index_or_heat_map_is_unavailable_and_not_corrupt_however_it_is_garbled() {
    let bucket = TestBucket::new(1);
    let Owner { store, committer } = Owner::attach(bucket.store(), 1).await;
    let namespace = committer.index().namespace();
    let (absent, _) = read_heat(&store, namespace).await.unwrap();
    write_heat(&store, namespace, Generation(1), Vec::new(), &absent).await.unwrap();

    bucket.set_faults(garbles_every_get_alike());
    let index = read_index(&store, &tenant()).await;
    assert!(matches!(index, Err(IndexError::Unavailable(_))), "{index:?}");
    assert!(read_heat(&store, namespace).await.is_err(), "an empty map would replace this one");
}

#[tokio::test(start_paused = true)]
async fn damage_is_found_among_garbled_replies_whether_or_not_the_store_reports_checksums() {
    for (seed, bits) in (0..20).flat_map(|seed| [(seed, 0b01), (seed, 0b11)]) {
        let bucket = TestBucket::new(seed);
        let (owner, body) = (Owner::attach(bucket.store(), 1).await, noise(100));
        let uploaded = upload(&owner.store, owner.committer.names().next(), &body).await.unwrap();
        let whole = bucket.object(&bucket.head_key(&tenant())).unwrap();
        for key in [uploaded.layer().object.to_string(), bucket.head_key(&tenant())] {
            let mut damaged = bucket.object(&key).unwrap().to_vec();
            damaged[5] ^= bits;
            bucket.plant(&key, damaged);
        }
        let ignore_checksums = seed % 2 == 0;
        bucket.set_faults(Faults { corrupt: 0.2, ignore_checksums, ..Faults::default() });
        let read = read_start(&owner.store, uploaded.layer(), &body).await;
        assert_eq!(read, Ok(Err(Malformed("wrong"))), "seed {seed}");
        let index = read_index(&owner.store, &tenant()).await;
        // The bit that is flipped in transit can be the very one that was damaged.
        bucket.set_faults(Faults::default());
        bucket.plant(&bucket.head_key(&tenant()), whole.to_vec());
        let sound = read_index(&owner.store, &tenant()).await;
        let is_repaired = bits == 0b01 && format!("{index:?}") == format!("{sound:?}");
        assert!(
            is_repaired || matches!(index, Err(IndexError::Corrupt(_))),
            "seed {seed}: {index:?}"
        );
    }
}

/// An edit that adds one stratum of `count` layers, each described by `layer`.
fn wide_flush(owner: &Owner, count: u64, layer: impl Fn(u64, Arc<Layer>) -> Arc<Layer>) -> Edit {
    let (mut edit, names) = (Edit::default(), owner.committer.names());
    let layers = Vec::from_iter((0..count).map(|number| {
        let object = names.next();
        let layer = layer(number, describe(&object, b"a layer"));
        edit.uploaded.push(pretend_uploaded(object, layer.clone()));
        layer
    }));
    Edit { add: vec![stratum(0, 10, layers)], marks: vec![mark(10)], ..edit }
}

#[tokio::test(start_paused = true)]
async fn a_stratum_whose_chunk_is_larger_than_any_root_can_be_attached() {
    // A high generation takes more bytes in each tile, so fewer layers are needed.
    let (bucket, generation, layers) = (TestBucket::new(1), 1 << 63, 1_500_000);
    let mut owner = Owner::attach(bucket.store(), generation).await;
    owner.commit(wide_flush(&owner, layers, |_, layer| layer)).await.unwrap();
    drop(owner);
    assert!(bucket.keys().iter().any(|key| bucket.object(key).unwrap().len() > 64 << 20));
    let next = Owner::attach(bucket.store(), generation + 1).await;
    assert_eq!(next.committer.index().map().layer_count() as u64, layers);
}

#[tokio::test(start_paused = true)]
async fn an_edit_that_the_decoder_would_refuse_is_not_committed() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    // The format allows the layers of one chunk to come from 1,024 namespaces.
    let edit = wide_flush(&owner, 1025, |number, layer| {
        let namespace = Arc::new(Namespace { tenant: tenant(), created: Generation(number) });
        let object = ObjectName { namespace, ..layer.object.clone() };
        Arc::new(Layer { object, ..Layer::clone(&layer) })
    });
    let refusal = owner.commit(edit).await.map(drop);
    assert!(matches!(refusal, Err(CommitError::Rejected(Rejection::Unreadable(_)))), "{refusal:?}");
    Owner::attach(bucket.store(), 2).await;
}

#[tokio::test(start_paused = true)]
async fn an_inline_layer_that_is_garbled_is_told_from_one_that_is_damaged() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let body = noise(100);
    owner.commit(owner.plan_inline(body.clone())).await.unwrap();
    let layer = owner.strata()[0].tiles()[0].layer.clone();
    bucket.set_faults(garbles_every_get_alike());
    let read = read_start(&owner.store, &layer, &body).await;
    assert!(matches!(read, Err(ReadError::Unavailable { .. })), "{read:?}");

    bucket.set_faults(Faults::default());
    let mut damaged = bucket.object(&layer.key()).unwrap().to_vec();
    damaged[5] ^= 1;
    bucket.plant(&layer.key(), damaged);
    assert_eq!(read_start(&owner.store, &layer, &body).await, Ok(Err(Malformed("wrong"))));
}

/// Ten bytes can be garbled in so few ways that some replies are equal by chance.
#[tokio::test(start_paused = true)]
async fn a_sound_layer_without_a_stored_checksum_is_not_condemned_by_chance() {
    let bucket = TestBucket::new(1);
    let (owner, body) = (Owner::attach(bucket.store(), 1).await, noise(100));
    let uploaded = upload(&owner.store, owner.committer.names().next(), &body).await.unwrap();
    bucket.set_faults(Faults { corrupt: 1.0, ignore_checksums: true, ..Faults::default() });
    for _ in 0..1000 {
        let read = read_start(&owner.store, uploaded.layer(), &body).await;
        assert!(matches!(read, Err(ReadError::Unavailable { .. })), "{read:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_whose_copies_are_all_garbled_does_not_call_its_source_corrupt() {
    let (source, live) = (TestBucket::new(1), TestBucket::new(2));
    Owner::attach(source.store(), 1).await.flush(1).await;
    Owner::attach(live.store(), 1).await;
    let index = read_index(&source.store(), &tenant()).await.unwrap();
    source.set_faults(garbles_every_get_alike());
    let restored = change(&live.store(), 2, restore_of(&source, index)).await.map(drop);
    let complaint = restored.unwrap_err().to_string();
    assert!(complaint.contains("it keeps arriving damaged"), "{complaint}");
}

/// A forced deletion reads several such indexes, and its controller waits only so long.
#[tokio::test(start_paused = true)]
async fn an_index_without_a_stored_checksum_is_condemned_nearly_as_soon_as_one_with() {
    let time_to_condemn = async |ignore_checksums| {
        let bucket = TestBucket::new(1);
        Owner::attach(bucket.store(), 1).await;
        bucket.plant(&bucket.head_key(&tenant()), "damaged");
        let latency = Duration::from_millis(200);
        bucket.set_faults(Faults { latency, ignore_checksums, ..Faults::default() });
        let began = Instant::now();
        let read = read_index(&bucket.store(), &tenant()).await;
        assert!(matches!(read, Err(IndexError::Corrupt(_))), "{read:?}");
        began.elapsed()
    };
    let [with, without] = [time_to_condemn(false).await, time_to_condemn(true).await];
    assert!(without < with * 3 / 2, "{without:?} against {with:?}");
}
