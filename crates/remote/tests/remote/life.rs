//! A tenant's whole life, under faults.

use tidewell_remote::testing::{Faults, TestBucket};
use tidewell_remote::{Deleter, Priority, Store, delete_tenant, purge, read_index};
use tidewell_types::Generation;
use tokio_util::sync::CancellationToken;

use crate::owner::{Owner, tenant};

/// Creates, fills, compacts, moves and deletes a tenant, checking the bucket at each turn.
pub async fn live(store: Store, settle: impl Fn() + Send, is_tidy: impl Fn() -> bool + Send) {
    store.prove_conditions().await.unwrap();
    let (deleter, stop) = (Deleter::new(store.clone()), CancellationToken::new());
    let _stop = stop.clone().drop_guard();
    tokio::spawn({
        let deleter = deleter.clone();
        async move { deleter.run(stop).await }
    });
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
        let read = || store.read(&layer.object, 0..layer.bytes, Priority::Reader);
        let body = loop {
            if let Ok(body) = read().await {
                break body;
            }
        };
        assert_eq!(body, layer.object.to_string());
    }
    purge(&store, &delete_tenant(&store, &tenant(), Generation(3)).await.unwrap()).await;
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
        assert_eq!(bucket.keys(), ["indexes/t", "probe"]);
    }
}
