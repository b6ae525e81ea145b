//! How far the horizon may go, when clocks jump.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidewell_remote::testing::TestBucket;
use tidewell_remote::{Edit, Store, StoreOptions};
use tidewell_types::{Lsn, Retention, TenantSettings};

use crate::owner::Owner;

const DAY: u64 = 24 * 60 * 60;
const START: u64 = 20_000 * DAY;

struct Clocked {
    owner: Owner,
    bucket: Arc<TestBucket>,
    local: Arc<AtomicU64>,
}

impl Clocked {
    async fn new() -> Clocked {
        let (bucket, local) = (TestBucket::new(1), Arc::new(AtomicU64::new(START)));
        bucket.set_clock(START);
        let clock = local.clone();
        let wall_clock = Arc::new(move || clock.load(Ordering::SeqCst));
        let store = Store::new(bucket.clone(), StoreOptions { wall_clock, ..bucket.options() });
        Clocked { owner: Owner::attach(store, 1).await, bucket, local }
    }

    fn set_days(&self, local: i64, store: i64) {
        self.local.store(START.strict_add_signed(local * DAY as i64), Ordering::SeqCst);
        self.bucket.set_clock(START.strict_add_signed(store * DAY as i64));
    }

    fn horizon(&self) -> u64 {
        self.owner.store.retention_horizon(self.owner.committer.index()).0
    }
}

#[tokio::test(start_paused = true)]
async fn thirty_days_are_kept_and_the_record_of_times_moves_with_the_tenant() {
    let mut tenant = Clocked::new().await;
    for day in 1..=40 {
        tenant.set_days(day, day);
        tenant.owner.flush(1).await;
        assert_eq!(tenant.horizon() as i64, 10 * (day - 31).max(0));
    }
    let heir = Owner::attach(tenant.bucket.store(), 2).await;
    let at = |seconds| heir.committer.index().lsn_at(seconds);
    assert_eq!(
        [at(START - 1), at(START), at(START + 5 * DAY)],
        [None, Some(Lsn(0)), Some(Lsn(50))]
    );
}

#[tokio::test(start_paused = true)]
async fn one_clock_that_jumps_a_year_either_way_erases_nothing() {
    for (local, store) in [(365, 0), (-365, 0), (0, 365), (0, -365)] {
        let mut tenant = Clocked::new().await;
        for (day, wrong) in [(1, 0), (2, 1), (3, 1), (4, 0), (30, 1), (30, 0)] {
            tenant.set_days(day + local * wrong, day + store * wrong);
            assert_eq!(tenant.horizon(), 0);
            tenant.owner.flush(1).await;
            assert_eq!(tenant.horizon(), 0);
        }
        tenant.set_days(61, 61);
        assert_eq!(tenant.horizon(), 60, "retention goes on afterwards");
    }
}

#[tokio::test(start_paused = true)]
async fn retention_by_position_trails_the_durable_one() {
    let mut tenant = Clocked::new().await;
    let settings = TenantSettings {
        retention: Retention::Positions { positions: 25, min_seconds: 0 },
        layer_bytes: None,
    };
    let edit = Edit { settings: Some(settings), ..tenant.owner.plan_flush(2).await };
    tenant.owner.commit(edit).await.unwrap();
    assert_eq!(tenant.horizon(), 0);
    tenant.owner.flush(2).await;
    assert_eq!(tenant.horizon(), 15);
}
