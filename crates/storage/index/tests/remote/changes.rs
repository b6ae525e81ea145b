//! Creating, deleting, undeleting and restoring tenants.

use std::num::NonZeroU64;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidewell_index::testing::{Faults, Kind, Logged, TestBucket};
use tidewell_index::{
    ChangeError, DEFAULT_GRACE, Edit, IndexBudget, MOST_RETIRED, Rewind, TenantChange, read_index,
    read_index_at,
};
use tidewell_resources::Meter;
use tidewell_store::Priority;
use tidewell_types::{ErrorCode, Generation, Incarnation, IndexState, Lsn, TenantSettings};
use tokio::time::{Instant, sleep};

use crate::owner::{
    Owner, PAST_THE_DELAY, assert_tidy, attach_with, change, delete, restore_of, start_deleter,
    tenant, until_caught,
};

const GRACE: Option<Duration> = Some(DEFAULT_GRACE);
const UNDELETE: TenantChange = TenantChange::Undelete(None);

fn refusal<T>(result: Result<T, ChangeError>) -> ErrorCode {
    match result.map(drop) {
        Err(ChangeError::Refused(error)) => error.code,
        other => panic!("{other:?}"),
    }
}

/// A tenant with a chunk, a shared image and inline layers.
async fn varied_tenant(bucket: &Arc<TestBucket>) -> Owner {
    bucket.audit_every_write();
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush_inline().await;
    owner.flush(300).await;
    owner.image(10).await;
    owner.image(20).await;
    owner.flush_inline().await;
    owner
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_later_attach_cancels_a_change_that_has_not_landed_for_ever() {
    let changes = [
        (IndexState::Tombstone, TenantChange::Create(TenantSettings::default())),
        (IndexState::Tombstone, UNDELETE),
        (IndexState::Live, TenantChange::Delete { grace: None }),
    ];
    for (before, late) in changes {
        let bucket = TestBucket::new(1);
        Owner::attach(bucket.store(), 1).await;
        if before == IndexState::Tombstone {
            delete(&bucket.store(), 2, GRACE).await;
        }
        let stalled = bucket.client();
        let attached = attach_with(&stalled.store(), 3, &[]).await.unwrap();
        let held = stalled.hold(Logged::is_index_put);
        let mut changing = pin!(attached.change(late, None));
        until_caught(&held, &mut changing).await;
        attach_with(&bucket.store(), 4, &[]).await.unwrap();
        held.release();
        assert_eq!(changing.await.err(), Some(ChangeError::Fenced { stored: Generation(4) }));
        assert_eq!(bucket.head_of(&tenant()).state, before);
    }
}

#[tokio::test(start_paused = true)]
async fn rule_16_every_change_raises_the_version_and_one_that_expects_another_is_a_conflict() {
    let bucket = TestBucket::new(1);
    let version = || bucket.head_of(&tenant()).version;
    Owner::attach(bucket.store(), 1).await.flush(1).await;
    let mut owner = Owner::attach(bucket.store(), 2).await;
    assert_eq!(version(), 1, "neither a flush nor an attach is a change");
    owner
        .commit(Edit { settings: Some(TenantSettings::default()), ..Edit::default() })
        .await
        .unwrap();
    assert_eq!(version(), 2);
    delete(&bucket.store(), 3, GRACE).await;
    let undeleted = change(&bucket.store(), 4, UNDELETE).await.unwrap();
    assert_eq!(version(), 4);

    let repeated = TenantChange::Delete { grace: GRACE };
    let header = undeleted.index().header();
    assert_eq!(repeated.check(header, Some(2)).unwrap_err().code, ErrorCode::Conflict);
    assert_eq!(repeated.check(header, Some(4)), Ok(()));
}

#[tokio::test(start_paused = true)]
async fn rule_s7_a_tombstone_is_released_until_it_is_attached() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    Owner::attach(bucket.store(), 1).await;
    assert!(!attach_with(&store, 2, &[]).await.unwrap().replaced_released());
    delete(&store, 3, None).await;
    assert!(attach_with(&store, 4, &[]).await.unwrap().replaced_released());
    assert!(!attach_with(&store, 5, &[]).await.unwrap().replaced_released());
    change(&store, 6, TenantChange::Release { expire_by_seconds: None }).await.unwrap();
    assert!(bucket.head_of(&tenant()).released);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_reads_no_chunk() {
    let bucket = TestBucket::new(1);
    varied_tenant(&bucket).await;
    bucket.take_log();
    delete(&bucket.store(), 2, GRACE).await;
    assert!(bucket.take_log().iter().all(|request| !request.key.ends_with(".chunk")));
}

#[tokio::test(start_paused = true)]
async fn a_deleted_tenant_outlasts_purges_and_another_tenant_of_its_name_and_comes_back_whole() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    let first = varied_tenant(&bucket).await;
    delete(&store, 2, GRACE).await.sweeper().purge().await.unwrap();
    let mut second = Owner::attach(bucket.store(), 3).await;
    assert_eq!(second.durable(), 0);
    second.flush(1).await;
    second.committer.sweeper().purge().await.unwrap();
    assert_eq!(refusal(change(&store, 4, UNDELETE).await), ErrorCode::Conflict);
    let create = TenantChange::Create(TenantSettings::default());
    assert_eq!(refusal(change(&store, 5, create).await), ErrorCode::Conflict);
    delete(&store, 6, None).await.sweeper().purge().await.unwrap();

    let mut back = Owner { committer: change(&store, 7, UNDELETE).await.unwrap(), store };
    let index = back.committer.index();
    assert_eq!(index.incarnation(), Incarnation(7));
    assert_eq!(index.namespace(), first.committer.index().namespace());
    assert_eq!(index.recent_marks(), first.committer.index().recent_marks());
    assert_eq!(back.strata(), first.strata());
    back.merge(0, 30).await;
    back.committer.sweeper().purge().await.unwrap();
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn a_purge_that_stalls_until_after_an_undelete_or_a_creation_harms_neither() {
    for (grace, next) in
        [(GRACE, UNDELETE), (None, TenantChange::Create(TenantSettings::default()))]
    {
        let bucket = TestBucket::new(1);
        varied_tenant(&bucket).await;
        let stalled = bucket.client();
        let sweeper = delete(&stalled.store(), 2, grace).await.sweeper();
        sleep(PAST_THE_DELAY).await;
        let held = stalled.hold(|request| request.kind == Kind::Delete);
        let mut sweeping = pin!(sweeper.sweep());
        until_caught(&held, &mut sweeping).await;
        let store = bucket.store();
        let mut owner = Owner { committer: change(&store, 3, next).await.unwrap(), store };
        owner.flush(1).await;
        owner.flush_inline().await;
        held.release();
        _ = sweeping.await;
        assert_eq!(bucket.dangling(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_retired_index_expires_only_when_leader_and_server_agree_and_is_then_purged() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    varied_tenant(&bucket).await;
    let due = delete(&store, 2, GRACE).await.index().header().next_expiry_seconds().unwrap();
    assert_eq!(due, bucket.seconds() + DEFAULT_GRACE.as_secs());
    for (generation, leader, server, kept) in
        [(3, due, due - 1, 1), (4, due - 1, due, 1), (5, due, due, 0)]
    {
        bucket.set_clock(server);
        let release = TenantChange::Release { expire_by_seconds: Some(leader) };
        let tombstone = change(&store, generation, release).await.unwrap();
        assert_eq!(tombstone.index().header().retired.len(), kept);
        tombstone.sweeper().purge().await.unwrap();
        assert_tidy(&bucket);
    }
    assert!(!bucket.keys().iter().any(|key| key.starts_with("objects/")));
    assert_eq!(bucket.index_numbers(&tenant()), [1, 8, 10, 12, 14, 15]);
    assert_eq!(refusal(change(&store, 6, UNDELETE).await), ErrorCode::NoSuchTenant);
}

#[tokio::test(start_paused = true)]
async fn purging_a_deleted_tenant_ends_its_grace() {
    let bucket = TestBucket::new(1);
    varied_tenant(&bucket).await;
    for (generation, grace, kept) in [(2, GRACE, 1), (3, GRACE, 1), (4, None, 0)] {
        delete(&bucket.store(), generation, grace).await;
        assert_eq!(bucket.head_of(&tenant()).retired.len(), kept);
    }
}

#[tokio::test(start_paused = true)]
async fn a_head_that_is_retired_for_a_backup_stays_whole_until_it_expires() {
    for ends_inline in [false, true] {
        let bucket = TestBucket::new(1);
        let mut owner = varied_tenant(&bucket).await;
        let (deleter, _running) = start_deleter(&owner.store);
        if !ends_inline {
            owner.flush(1).await;
        }
        let number = owner.receipt().number;
        let retire = Edit { retire_for: Some(Duration::from_secs(3600)), ..Edit::default() };
        deleter.enqueue(owner.commit(retire).await.unwrap(), |_| {});
        deleter.enqueue(owner.merge(0, owner.durable()).await, |_| {}).done().await;
        sleep(Duration::from_secs(3600)).await;
        owner.committer.sweeper().purge().await.unwrap();
        assert!(
            read_index_at(&owner.store, &tenant(), number).await.unwrap().map().layer_count() > 300
        );

        owner
            .commit(Edit { expire_by_seconds: Some(bucket.seconds()), ..Edit::default() })
            .await
            .unwrap();
        owner.committer.sweeper().purge().await.unwrap();
        assert_eq!(bucket.index_numbers(&tenant()).len(), 3);
        assert_tidy(&bucket);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_list_of_retired_indexes_refuses_all_but_a_purge() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    let last = 2 * MOST_RETIRED as u64 + 1;
    for generation in (1..last).step_by(2) {
        Owner::attach(bucket.store(), generation).await;
        delete(&store, generation + 1, GRACE).await;
    }
    let mut owner = Owner::attach(bucket.store(), last).await;
    assert!(owner.commit(Edit { retire_for: GRACE, ..Edit::default() }).await.is_err());
    let graceful = change(&store, last + 1, TenantChange::Delete { grace: GRACE }).await;
    assert_eq!(refusal(graceful), ErrorCode::Conflict);
    let purged = delete(&store, last + 2, None).await;
    assert_eq!(purged.index().header().retired.len(), MOST_RETIRED);
}

#[tokio::test(start_paused = true)]
async fn no_restore_takes_the_last_place_in_that_list_from_a_tenant_that_is_to_expire() {
    let bucket = TestBucket::new(1);
    let (store, mut owner) = (bucket.store(), Owner::attach(bucket.store(), 1).await);
    let settings = TenantSettings { expires_unix_ms: Some(NonZeroU64::MAX), ..Default::default() };
    owner.commit(Edit { settings: Some(settings), ..Edit::default() }).await.unwrap();
    let (rewind, last) =
        (|| TenantChange::Rewind { to: Rewind::To(Lsn(0)), grace: GRACE }, MOST_RETIRED as u64);
    for generation in 2..=last {
        change(&store, generation, rewind()).await.unwrap();
    }
    assert_eq!(refusal(change(&store, last + 1, rewind()).await), ErrorCode::Conflict);
    delete(&store, last + 2, GRACE).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_soon_refused_for_good_if_its_source_denies_the_layers() {
    let (bucket, vault) = (TestBucket::new(1), TestBucket::new(2));
    varied_tenant(&vault).await;
    Owner::attach(bucket.store(), 1).await;
    let restore = restore_of(&vault, read_index(&vault.store(), &tenant()).await.unwrap());
    let (_archived, began) = (vault.refuse(|it| it.kind == Kind::Get), Instant::now());
    assert_eq!(refusal(change(&bucket.store(), 2, restore).await), ErrorCode::Invalid);
    assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn the_pins_of_killed_backups_neither_block_a_deletion_nor_outlast_it() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    for _ in 0..=MOST_RETIRED {
        owner.commit(Edit { retire_for: GRACE, ..Edit::default() }).await.unwrap();
    }
    assert!(owner.committer.index().header().has_pin(owner.receipt().number - 1));
    assert_eq!(delete(&owner.store, 2, GRACE).await.index().header().retired.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_undelete_that_does_not_fit_in_memory_commits_nothing() {
    let bucket = TestBucket::new(1);
    let limit_bytes = varied_tenant(&bucket).await.committer.index().memory_bytes() - 1;
    delete(&bucket.store(), 2, GRACE).await;
    let budget = IndexBudget { used: &Meter::default(), limit_bytes };
    let attached = attach_with(&bucket.store(), 3, &[]).await.unwrap();
    assert!(matches!(attached.change(UNDELETE, Some(budget)).await, Err(ChangeError::NoRoom(_))));
    change(&bucket.store(), 4, UNDELETE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_restore_copies_to_new_keys_which_no_deletion_in_flight_can_reach() {
    let vault = TestBucket::new(1);
    let source = varied_tenant(&vault).await;
    let bucket = TestBucket::new(1);
    varied_tenant(&bucket).await;
    let stalled = bucket.client();
    let held = stalled.hold(|request| request.kind == Kind::Delete);
    until_caught(&held, delete(&stalled.store(), 2, None).await.sweeper().sweep()).await;

    let store = bucket.store();
    bucket.set_faults(Faults::each(0.1));
    let restore = restore_of(&vault, read_index(&vault.store(), &tenant()).await.unwrap());
    let mut restored = Owner { committer: change(&store, 3, restore).await.unwrap(), store };
    bucket.set_faults(Faults::default());
    held.release();
    let header = restored.committer.index().header();
    let original = source.committer.index().header();
    assert_eq!(header.restored_from, Some(original.as_restore_source()));
    assert_eq!(
        (header.incarnation, header.durable().lsn),
        (Incarnation(3), original.durable().lsn)
    );
    assert_ne!(header.durable().digest, original.durable().digest);
    assert_eq!(restored.committer.index().map().bytes(), source.committer.index().map().bytes());

    restored.flush(3).await;
    let heir = Owner::attach(bucket.store(), 4).await;
    for (copy, original) in heir.strata().iter().zip(source.strata()) {
        let layer = &copy.tiles()[0].layer;
        let body = heir.store.read(layer, 0..layer.bytes, Priority::Reader).await.unwrap();
        assert_eq!(body, original.tiles()[0].layer.object.to_string());
    }
    heir.committer.sweeper().purge().await.unwrap();
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn a_restore_retires_the_tenant_that_it_replaces_and_a_damaged_source_replaces_nothing() {
    let vault = TestBucket::new(1);
    Owner::attach(vault.store(), 1).await.flush(2).await;
    let restore = restore_of(&vault, read_index(&vault.store(), &tenant()).await.unwrap());
    let bucket = TestBucket::new(2);
    Owner::attach(bucket.store(), 1).await.flush(5).await;

    let key = "objects/t/1/1-1";
    let sound = vault.object(key).unwrap();
    vault.plant(key, vec![0; sound.len()]);
    for generation in [2, 3] {
        let refused = change(&bucket.store(), generation, restore.clone()).await.err();
        assert!(matches!(&refused, Some(ChangeError::Corrupt(it)) if it.key == key), "{refused:?}");
        assert_eq!(bucket.head_of(&tenant()).durable.lsn.0, 50);
        vault.lose(key);
    }
    vault.plant(key, sound);
    change(&bucket.store(), 4, restore).await.unwrap().sweeper().purge().await.unwrap();
    let head = bucket.head_of(&tenant());
    assert_eq!((head.durable.lsn.0, head.retired[0].durable.0, head.created.0), (20, 50, 1));
    assert_tidy(&bucket);
}
