//! A full tenant can always drop what it stores, and cannot grow by drops that free nothing.

use std::num::NonZeroU64;
use std::time::Duration;

use tidewell_types::{DatedEntry, Entry, ErrorCode, LogEntry, Lsn, TenantLimits, TenantSettings};

use super::{add_to, drop_of, last_dropped_pages};
use crate::checked::{Checked, WAIT, refusal};
use crate::server::{Server, Setup, settle, simulate};

async fn limit(checked: &Checked, bytes: u64) {
    let limits = TenantLimits { stored_bytes: NonZeroU64::new(bytes), ..Default::default() };
    checked.tenant.configure(TenantSettings { limits, ..Default::default() }, None).await.unwrap();
}

/// Entries after `lsn` that drop a page which was never written, and whose times do not compress.
fn futile_drops(mut lsn: Lsn, count: usize) -> Vec<u8> {
    let (mut random, mut encoded) = (fastrand::Rng::with_seed(lsn.0), Vec::new());
    for _ in 0..count {
        lsn.0 += random.u64(1..1 << 32);
        let entry = Entry { lsn, changes: vec![drop_of(1 << 30, 1 << 30)] };
        let dated = DatedEntry { entry, unix_ms: Some(random.u64(..1 << 41)) };
        LogEntry::encode(&dated, &mut encoded).unwrap();
    }
    encoded
}

#[test]
fn successive_drops_write_zeros_once_for_each_time_that_a_page_was_written() {
    simulate(async {
        let server = Server::new(Setup::manual().layers_of(64 << 10));
        let mut checked = Checked::create(&server, "a").await;
        checked.append(vec![(0..40_000).map(add_to).collect()]).await;
        limit(&checked, 1).await;
        for (first, last, zeros) in [(5, 39_004, 39_000), (5, 39_004, 0), (0, 39_104, 105)] {
            checked.append(vec![vec![drop_of(first, last)]]).await;
            assert_eq!(last_dropped_pages(&checked), zeros);
        }
        limit(&checked, 0).await;
        // One of these goes through a memtable, and the other is written through.
        for write in [vec![add_to(7)], vec![drop_of(7, 8), add_to(7)]] {
            checked.append(vec![write]).await;
            checked.append(vec![vec![drop_of(7, 7)]]).await;
            assert_eq!(last_dropped_pages(&checked), 1);
        }
        // Images in the middle of a run of drops have contents.
        checked.compact().await;
        checked.append(vec![vec![drop_of(0, 39_204)]]).await;
        assert_eq!(last_dropped_pages(&checked), 100);
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn drops_that_free_nothing_stop_at_a_mebibyte_and_those_that_free_pages_go_on() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..10).await;
        limit(&checked, 50_000).await;
        let tenant = &checked.tenant;
        let tip = || tenant.progress().ingested.lsn;
        for count in [10_000, 300, 10, 1] {
            let error = loop {
                assert!(tenant.index().map().bytes() < 100_000 + (1 << 20));
                if let Err(error) =
                    tenant.append(tip(), None, &futile_drops(tip(), count), WAIT).await
                {
                    break error;
                }
            };
            assert_eq!(error.code, ErrorCode::Full);
            assert!(error.message.contains("stored_bytes of 50000"), "{error}");
        }
        // A writer that never waits is told too.
        for expected in [ErrorCode::Overloaded, ErrorCode::Full] {
            settle().await;
            let entries = futile_drops(tip(), 10);
            assert_eq!(
                refusal(tenant.append(tip(), None, &entries, Duration::ZERO).await),
                expected
            );
        }
        settle().await;
        assert!(!server.bucket.orphans().iter().any(|key| key.starts_with("objects/")));
        assert!(tenant.index().map().bytes() > 1 << 20);

        for page in 0..9 {
            let entry = Entry { lsn: Lsn(tip().0 + 1), changes: vec![drop_of(page, page)] };
            let mut encoded = Vec::new();
            entry.encode(&mut encoded).unwrap();
            tenant.append(tip(), None, &encoded, WAIT).await.unwrap();
        }
        tenant.raise_horizon(tip(), WAIT).await.unwrap();
        tenant.compact(WAIT).await.unwrap();
        assert!(tenant.index().map().bytes() < 50_000);
        tenant.append(tip(), None, &futile_drops(tip(), 10), WAIT).await.unwrap();
    });
}

#[test]
fn no_append_is_refused_as_full_while_a_drop_may_still_extend_the_log() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..4).await;
        checked.flush().await;
        limit(&checked, 1).await;
        let (end, tenant) = (checked.end(), &checked.tenant);
        let append = async |change| {
            let mut encoded = Vec::new();
            Entry { lsn: Lsn(end.lsn.0 + 1), changes: vec![change] }.encode(&mut encoded).unwrap();
            refusal(tenant.append(end.lsn, None, &encoded, Duration::from_secs(1)).await)
        };
        assert_eq!(append(add_to(0)).await, ErrorCode::Full);
        let _commit = server.bucket.hold(tidewell_index::testing::Logged::is_index_put);
        assert_eq!(append(drop_of(0, 3)).await, ErrorCode::Unavailable);
        assert_eq!(append(add_to(0)).await, ErrorCode::Overloaded);
    });
}
