//! The audit finds what is wrong, and nothing else.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use tidewell_index::testing::{Faults, Kind, Logged, TestBucket};
use tidewell_index::{
    DEFAULT_GRACE, Edit, Finding, ScrubOptions, ScrubReport, TenantChange, Upload, Uploaded, scrub,
};
use tidewell_layer::{LayerWriter, Version};
use tidewell_types::{Lsn, PageNo, Record};

use crate::owner::{Owner, delete, force, mark, start_deleter, stratum, tenant, until_caught};

/// A tenant of four real layers, `objects/t/1/1-0` to `1-3`.
async fn real_tenant(bucket: &Arc<TestBucket>) -> Owner {
    let (mut owner, mut edit) = (Owner::attach(bucket.store(), 1).await, Edit::default());
    for end in [10, 20, 30, 40] {
        let object = owner.committer.names().next();
        let mut writer = LayerWriter::new(object.name().clone(), object.id());
        writer.add(
            Version { page: PageNo(1), lsn: Lsn(end), record: Record::Plain(b"a record") },
            false,
        );
        let (finished, mut upload) = (writer.finish(), Upload::new(&owner.store, object));
        let layer = Arc::new(finished.layer);
        upload.push(finished.rest).await;
        edit.uploaded.push(upload.finish(layer.clone()).await.unwrap());
        edit.add.push(stratum(end - 10, end, [layer]));
        edit.marks.push(mark(end));
    }
    owner.commit(edit).await.unwrap();
    owner
}

async fn audit(bucket: &Arc<TestBucket>, deep: bool) -> ScrubReport {
    scrub(&bucket.store(), &ScrubOptions { deep, tenant: None }, |_, _| {}).await.unwrap()
}

fn keys(findings: &[Finding]) -> Vec<&str> {
    findings.iter().map(|finding| finding.key.as_str()).collect()
}

#[tokio::test(start_paused = true)]
async fn it_finds_missing_short_and_rotten_layers_lost_indexes_and_orphans_and_only_reads() {
    let bucket = TestBucket::new(1);
    real_tenant(&bucket).await;
    let sound = audit(&bucket, true).await;
    assert!(sound.is_sound() && (sound.tenants, sound.layers) == (1, 4));

    let mut rotten = bucket.object("objects/t/1/1-2").unwrap().to_vec();
    rotten[3] ^= 1;
    bucket.lose("objects/t/1/1-0");
    bucket.plant("objects/t/1/1-1", "short");
    bucket.plant("objects/t/1/1-2", rotten);
    (4..250).for_each(|counter| bucket.plant(&format!("objects/t/1/1-{counter}"), "orphan"));
    bucket.plant("objects/u/1/1-0", "its index is lost");
    bucket.take_log();
    let (quick, deep) = (audit(&bucket, false).await, audit(&bucket, true).await);
    assert_eq!(keys(&quick.damaged), ["index/u/", "objects/t/1/1-0", "objects/t/1/1-1"]);
    assert_eq!(keys(&deep.damaged)[3..], ["objects/t/1/1-2"]);
    assert_eq!(quick.orphans.len(), 246);
    assert!(!bucket.take_log().iter().any(Logged::is_write));
}

#[tokio::test(start_paused = true)]
async fn a_timeout_is_never_taken_for_a_missing_object() {
    for key in ["index/t/", "index/t/fffffffffffffffc", "objects/t/", "objects/t/1/1-1"] {
        let bucket = TestBucket::new(1);
        real_tenant(&bucket).await;
        let _unanswered = bucket.hold(move |request| request.key == key);
        let report = audit(&bucket, true).await;
        assert_eq!((keys(&report.damaged), keys(&report.unchecked)), (vec![], vec![key]));
        assert!(!report.is_sound());
    }
}

#[tokio::test(start_paused = true)]
async fn a_layer_damaged_on_the_way_every_time_is_unchecked_and_not_damaged() {
    let bucket = TestBucket::new(1);
    real_tenant(&bucket).await;
    let listing = bucket.hold(|request| request.key == "heat/t/");
    let mut auditing = pin!(audit(&bucket, true));
    until_caught(&listing, &mut auditing).await;
    bucket.set_faults(Faults { corrupt: 1.0, ..Faults::default() });
    listing.release();
    let report = auditing.await;
    assert_eq!((report.damaged.len(), report.unchecked.len()), (0, 4));
    assert!(report.unchecked.iter().all(|finding| finding.why == "it keeps arriving damaged"));
}

#[tokio::test(start_paused = true)]
async fn layers_that_are_compacted_away_during_the_audit_are_not_missing() {
    let bucket = TestBucket::new(1);
    let mut owner = real_tenant(&bucket).await;
    let (deleter, _running) = start_deleter(&owner.store);
    // The first listing is for rule 10, and comes before the head is read.
    let listings = AtomicU32::new(0);
    let listing = bucket.hold(move |request| {
        request.kind == Kind::List
            && request.key == "objects/t/"
            && listings.fetch_add(1, Ordering::SeqCst) > 0
    });
    let mut auditing = pin!(audit(&bucket, false));
    until_caught(&listing, &mut auditing).await;
    deleter.enqueue(owner.merge(0, 40).await, |_| {}).done().await;
    listing.release();
    let report = auditing.await;
    assert!(report.is_sound() && report.orphans.iter().all(|orphan| !orphan.garbage));
}

#[tokio::test(start_paused = true)]
async fn stray_keys_are_not_lost_tenants_and_hide_none() {
    let bucket = TestBucket::new(1);
    real_tenant(&bucket).await;
    bucket.plant("objects/notes/todo.txt", "stray");
    bucket.plant("indexes/old/t", "stray");
    assert_eq!(audit(&bucket, false).await.damaged, []);

    (0..250).for_each(|number| bucket.plant(&format!("objects/u/0-{number}.txt"), "stray"));
    bucket.plant("objects/u/1/1-0", "its index is lost");
    assert_eq!(keys(&audit(&bucket, false).await.damaged), ["index/u/"]);
}

#[tokio::test(start_paused = true)]
async fn it_finds_a_tombstone_that_hides_a_later_tenant_until_force_has_given_that_up() {
    let bucket = TestBucket::new(1);
    delete(&bucket.store(), 1, None).await;
    Owner::attach(bucket.store(), 2).await.flush(1).await;
    (0..3).for_each(|_| bucket.lose(&bucket.head_key(&tenant())));
    let report = audit(&bucket, false).await;
    assert_eq!((keys(&report.damaged), report.orphans.len()), (vec!["index/t/"], 0));

    let attached = force(&bucket.store(), 1000 * bucket.seconds(), &[]).await.unwrap();
    assert_eq!(keys(&audit(&bucket, false).await.damaged), [bucket.head_key(&tenant())]);
    attached.change(TenantChange::Delete { grace: None }, None).await.unwrap();
    assert!(audit(&bucket, false).await.is_sound());
}

#[tokio::test(start_paused = true)]
async fn it_finds_the_lost_indexes_of_a_tenant_that_has_no_other_object() {
    let bucket = TestBucket::new(1);
    let first_index = bucket.hold(|request| request.is_index_put());
    let mut creating = std::pin::pin!(Owner::attach(bucket.store(), 1));
    crate::owner::until_caught(&first_index, &mut creating).await;
    // A creation that stops after its name key has lost nothing.
    assert_eq!(bucket.keys(), ["indexes/t"]);
    assert_eq!(audit(&bucket, false).await, ScrubReport::default());
    first_index.release();
    creating.await.flush_inline().await;

    for _ in bucket.index_numbers(&tenant()) {
        bucket.lose(&bucket.head_key(&tenant()));
    }
    assert_eq!(keys(&audit(&bucket, false).await.damaged), ["indexes/t"]);
}

#[tokio::test(start_paused = true)]
async fn it_checks_inline_layers_and_retired_indexes_and_calls_neither_orphans() {
    let bucket = TestBucket::new(1);
    real_tenant(&bucket).await.flush_inline().await;
    let inline = bucket.head_key(&tenant());
    delete(&bucket.store(), 2, Some(DEFAULT_GRACE)).await;
    assert_eq!(
        audit(&bucket, false).await,
        ScrubReport { tombstones: 1, ..ScrubReport::default() }
    );
    bucket.lose(&inline);
    bucket.lose("objects/t/1/1-0");
    assert_eq!(keys(&audit(&bucket, false).await.damaged), [&inline, "objects/t/1/1-0"]);
}

#[tokio::test(start_paused = true)]
async fn a_deep_scrub_checks_the_root_behind_an_inline_layer() {
    let bucket = TestBucket::new(1);
    let mut owner = real_tenant(&bucket).await;
    let object = owner.committer.names().next();
    let mut writer = LayerWriter::new(object.name().clone(), object.id());
    writer.add(Version { page: PageNo(1), lsn: Lsn(50), record: Record::Plain(b"inline") }, false);
    let finished = writer.finish();
    let layer = Arc::new(finished.layer);
    let uploaded = vec![Uploaded::inline(object, layer.clone(), vec![finished.rest]).unwrap()];
    let (add, marks) = (vec![stratum(40, 50, [layer])], vec![mark(50)]);
    owner.commit(Edit { uploaded, add, marks, ..Edit::default() }).await.unwrap();
    let key = bucket.head_key(&tenant());
    owner.commit(Edit::default()).await.unwrap();
    assert!(audit(&bucket, true).await.is_sound());

    let mut damaged = bucket.object(&key).unwrap().to_vec();
    *damaged.iter_mut().nth_back(30).unwrap() ^= 1;
    bucket.plant(&key, damaged);
    assert_eq!(keys(&audit(&bucket, true).await.damaged), [&key]);
}

#[tokio::test(start_paused = true)]
async fn it_finds_the_loss_of_a_name_key() {
    let bucket = TestBucket::new(1);
    real_tenant(&bucket).await;
    bucket.lose("indexes/t");
    assert_eq!(keys(&audit(&bucket, false).await.damaged), ["indexes/t"]);
}
