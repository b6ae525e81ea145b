//! A tenant's whole life, under faults.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidewell_index::testing::{Faults, TestBucket};
use tidewell_index::{CommitError, Edit, read_index};
use tidewell_store::{Priority, Store, StoreOptions};
use tidewell_types::Lsn;

use crate::owner::{Owner, assert_tidy, delete, start_deleter, tenant};

/// Creates, fills, compacts, moves and deletes a tenant, checking the bucket at each turn.
pub async fn live(store: Store, settle: impl Fn() + Send, is_tidy: impl Fn() -> bool + Send) {
    store.prove_conditions().await.unwrap();
    let (deleter, _running) = start_deleter(&store);
    let mut owner = Owner::attach(store.clone(), 1).await;
    owner.flush(300).await;
    deleter.enqueue(owner.merge(100, 200).await, |_| {});
    deleter.enqueue(owner.image(50).await, |_| {});
    deleter.enqueue(owner.image(300).await, |_| {});
    drop(owner.plan_flush(1).await);
    deleter.drained().await;

    let before = owner.strata();
    let mut owner = Owner::attach(store.clone(), 2).await;
    assert_eq!(owner.strata(), before);
    deleter.enqueue(owner.collect(300).await, |_| {}).done().await;
    settle();
    let sweeper = owner.committer.sweeper();
    while sweeper.sweep().await.is_err() {}
    assert!(is_tidy());

    let index = read_index(&store, &tenant()).await.unwrap();
    assert_eq!((index.durable().lsn.0, index.horizon().0), (3000, 300));
    assert_eq!(index.map().layer_count(), 272);
    for layer in index.map().iter().take(5).map(|stratum| &stratum.tiles()[0].layer) {
        let read = || store.read(layer, 0..layer.bytes, Priority::Reader);
        let body = loop {
            if let Ok(body) = read().await {
                break body;
            }
        };
        assert_eq!(body, layer.object.to_string());
    }
    delete(&store, 3, None).await.sweeper().purge().await.unwrap();
    assert!(is_tidy());
}

#[tokio::test(start_paused = true)]
async fn a_tenant_lives_and_dies_under_faults_and_with_every_limit_at_one() {
    for seed in 0..16 {
        let bucket = TestBucket::new(seed);
        bucket.audit_every_write();
        bucket.set_faults(Faults { stall: 0.02, ..Faults::each(0.1) });
        let options = bucket.options();
        let options = if seed % 2 == 0 { options } else { options.one_at_a_time() };
        let (settling, checked) = (bucket.clone(), bucket.clone());
        let life = live(
            Store::new(bucket.clone(), options),
            move || settling.land_late_writes(),
            move || checked.orphans().is_empty() && checked.dangling().is_empty(),
        );
        tokio::spawn(life).await.unwrap();
        assert!(bucket.keys().iter().all(|key| !key.starts_with("objects/")));
    }
}

/// Flushes, compacts, collects, deletes and sweeps, noting the marks that were confirmed.
async fn work(store: Store, durable: &AtomicU64, horizon: &AtomicU64) {
    let (deleter, _running) = start_deleter(&store);
    let mut owner = Owner::attach(store, 2).await;
    for step in 0..6 {
        let edit = match step {
            0 => owner.plan_flush(2).await,
            5 => owner.plan_inline("pages".into()),
            1 => owner.plan_merge(0, 50).await,
            2 => owner.plan_image(50).await,
            3 => owner.plan_image(2600).await,
            _ => owner.plan_collect(2600),
        };
        let dropped = owner.commit(edit).await.unwrap();
        durable.store(owner.durable(), Ordering::SeqCst);
        horizon.store(owner.committer.index().horizon().0, Ordering::SeqCst);
        deleter.enqueue(dropped, |_| {}).done().await;
    }
    drop(owner.plan_flush(1).await);
    let _ = owner.committer.sweeper().sweep().await;
}

#[tokio::test(start_paused = true)]
async fn a_crash_at_any_request_loses_nothing_confirmed_and_leaks_nothing() {
    for seed in 0..4 {
        for requests in 0.. {
            let bucket = TestBucket::new(seed);
            bucket.audit_every_write();
            Owner::attach(bucket.store(), 1).await.flush(260).await;
            let (durable, horizon) = (AtomicU64::new(2600), AtomicU64::new(0));
            let doomed = bucket.client();
            doomed.set_faults(Faults::each(0.08 * seed as f64));
            doomed.crash_after(requests);
            let finished = tokio::select! {
                () = doomed.crashed() => false,
                () = work(doomed.store(), &durable, &horizon) => true,
            };

            let mut heir = Owner::attach(bucket.store(), 3).await;
            assert!(heir.durable() >= durable.into_inner());
            assert!(heir.committer.index().horizon().0 >= horizon.into_inner());
            drop(heir.flush(1).await);
            bucket.land_late_writes();
            heir.committer.sweeper().sweep().await.unwrap();
            assert_tidy(&bucket);
            if finished {
                assert!(requests > 15);
                break;
            }
        }
    }
}

/// Attaches, and does random work until it is fenced. Returns the marks that were confirmed to it.
async fn compete(store: Store, generation: u64, mut random: fastrand::Rng) -> (u64, Lsn) {
    let (deleter, _running) = start_deleter(&store);
    let Ok(mut owner) = Owner::try_attach(store, generation).await else { return (0, Lsn(0)) };
    let sweeper = owner.committer.sweeper();
    let sweep = async {
        loop {
            let _ = sweeper.sweep().await;
        }
    };
    let commit = async {
        for _ in 0..30 {
            let strata = owner.strata();
            let top = strata.last().filter(|top| top.start() < top.end());
            let edit: Edit =
                match (random.u8(..5), top, strata.iter().rfind(|s| s.start() == s.end())) {
                    (0, Some(top), _) => owner.plan_merge(top.start().0, top.end().0).await,
                    (1, Some(top), _) => owner.plan_image(top.end().0).await,
                    (2, _, Some(image)) => owner.plan_collect(image.end().0),
                    (3, ..) => owner.plan_inline("pages".into()),
                    _ => owner.plan_flush(1).await,
                };
            drop(strata);
            match owner.commit(edit).await {
                Ok(dropped) => drop(deleter.enqueue(dropped, |_| {})),
                Err(error) => {
                    return assert!(matches!(error, CommitError::Fenced { .. }), "{error}");
                }
            }
        }
    };
    tokio::select! { biased; () = commit => {}, () = sweep => {} }
    (owner.durable(), owner.committer.index().horizon())
}

#[tokio::test(start_paused = true)]
async fn competing_owners_that_all_delete_and_sweep_never_harm_the_index() {
    for seed in 0..200 {
        let (bucket, mut random) = (TestBucket::new(seed), fastrand::Rng::with_seed(seed));
        bucket.audit_every_write();
        let owners = (1..=4).map(|generation| {
            let (process, mut random) = (bucket.client(), random.fork());
            let latency = Duration::from_millis(random.u64(2..40));
            process.set_faults(Faults { latency, corrupt: 0.05, ..Faults::each(0.05) });
            async move {
                tokio::time::sleep(latency * random.u32(..30 * generation as u32)).await;
                // Indexes must be deleted, and listings must time out, while the owners compete.
                let options = StoreOptions {
                    index_deletion_delay: Duration::from_millis(600),
                    ..process.options()
                };
                compete(Store::new(process, options), generation, random).await
            }
        });
        let confirmed = futures::future::join_all(owners).await;

        let last = Owner::attach(bucket.store(), 5).await;
        for (durable, horizon) in confirmed {
            assert!(last.durable() >= durable && last.committer.index().horizon() >= horizon);
        }
        bucket.land_late_writes();
        last.committer.sweeper().sweep().await.unwrap();
        assert_tidy(&bucket);
    }
}
