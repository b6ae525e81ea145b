//! The dry run of a purge finds what a stale copy has put back, and nothing else.

use std::time::Duration;

use tidewell_index::needs_purge;
use tidewell_index::testing::TestBucket;

use crate::owner::{Backup, Owner, delete, tenant};

#[tokio::test(start_paused = true)]
async fn a_tombstone_needs_a_purge_only_while_a_purged_tenants_pages_are_back() {
    for is_inline in [false, true] {
        let bucket = TestBucket::new(1);
        let store = bucket.store();
        let is_needed = async || needs_purge(&store, &tenant()).await.unwrap();
        assert!(!is_needed().await);
        let mut purged = Owner::attach(store.clone(), 1).await;
        if is_inline {
            purged.flush_inline().await;
        } else {
            purged.flush(2).await;
        }
        assert!(!is_needed().await);
        let stale = Backup::of(&bucket);
        delete(&store, 2, None).await;

        // The name's next tenant is kept, and its layers are no garbage.
        Owner::attach(store.clone(), 3).await.flush(2).await;
        let tombstone = delete(&store, 4, Some(Duration::from_hours(24))).await;
        for _ in 0..2 {
            tombstone.sweeper().purge().await.unwrap();
            assert!(!is_needed().await);
            stale.copy_over(&bucket);
            bucket.take_log();
            assert!(is_needed().await);
            assert!(!bucket.take_log().iter().any(|request| request.is_write()));
        }
    }
}
