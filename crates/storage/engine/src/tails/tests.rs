//! Plants damage in the tails of a running tenant, and checks that none of it reaches the bucket.

use std::sync::Arc;
use std::time::Duration;

use tidewell_cache::{LayerCache, LocalFiles};
use tidewell_index::testing::TestBucket;
use tidewell_store::Store;
use tidewell_types::{
    Change, Entry, Generation, Lsn, PAGE_BYTES, PageNo, SyntheticRedo, TenantSettings,
};
use tokio::runtime::Handle;
use tokio::time::sleep;

use super::group::Group;
use crate::{Config, Host, Tenant};

const PAGE: PageNo = PageNo(0);
const WAIT: Duration = Duration::from_secs(30);
/// The stored size of each record here: three lengths of one byte, and an addition.
const RECORD_BYTES: usize = 14;

async fn start(directory: &std::path::Path) -> (Arc<Host>, Tenant) {
    let bucket = TestBucket::new(1);
    let store = Store::new(bucket.clone(), bucket.options());
    let cache = tidewell_cache::Config {
        files: LocalFiles::under(directory).unwrap(),
        directory: directory.to_owned(),
        disk_bytes: 0,
        most_files: 100,
        cache_bytes: 16 << 20,
        buffer_bytes: 16 << 20,
        open_files: 10,
        download_parts: 1,
        seed: 1,
    };
    let runtime = Handle::current();
    let cache = LayerCache::open(&cache, store.clone(), runtime.clone()).unwrap();
    let config = Config { compaction_depth: 6..=6, ..Config::for_memory(1 << 30, 2, 1) };
    let host =
        Host::start(config, store, cache, Arc::new(SyntheticRedo), runtime.clone(), &runtime);
    let create = Some(TenantSettings::default());
    let tenant = host.attach_alone("a".parse().unwrap(), Generation(1), create).await.unwrap();
    (host, tenant)
}

/// The first change is an image of ones, and each later one adds 1 to the byte at its position.
async fn append(tenant: &Tenant, changes: usize) {
    for _ in 0..changes {
        let after = tenant.progress().ingested.lsn;
        let change = match after.0 + 1 {
            1 => Change::Image { data: vec![1; PAGE_BYTES] },
            lsn => Change::Add { offset: lsn as u16, value: 1 },
        };
        let mut encoded = Vec::new();
        Entry { lsn: Lsn(after.0 + 1), changes: vec![(PAGE, change)] }
            .encode(&mut encoded)
            .unwrap();
        tenant.append(after, None, &encoded, WAIT).await.unwrap();
    }
}

async fn flush(tenant: &Tenant) {
    tenant.flush(None, WAIT).await.unwrap();
    sleep(WAIT).await;
}

async fn assert_exact(tenant: &Tenant) {
    let tip = tenant.progress().ingested.lsn;
    let mut expected = [1; PAGE_BYTES];
    expected[2..tip.0 as usize + 1].fill(2);
    let mut found = [0; PAGE_BYTES];
    tenant.read(tip, &mut [(PAGE, &mut found, false)], WAIT).await.unwrap();
    assert!(found == expected, "the page begins with {:?}", &found[..16]);
}

fn plant(tenant: &Tenant, damage: fn(&mut Vec<u8>)) {
    let old = tenant.0.reader.view.load().tails.clone().unwrap();
    let mut encoded = old.group(0).unwrap().encoded(0).to_vec();
    damage(&mut encoded);
    let mut new = (*old).clone();
    new.set_group(0, Group::build(&mut Vec::new(), &old.meter, |_, out| out.append(&mut encoded)));
    let new = Arc::new(new);
    tenant.0.reader.view.rcu(|view| view.with_tails_replaced(&old, &new));
}

#[tokio::test(start_paused = true)]
async fn a_lost_repeated_or_damaged_record_reaches_no_answer_cut_or_image() {
    let damages: [fn(&mut Vec<u8>); 3] = [
        |tail| tail.truncate(tail.len() - RECORD_BYTES),
        |tail| tail.extend_from_within(tail.len() - RECORD_BYTES..),
        |tail| *tail.last_mut().unwrap() ^= 1,
    ];
    for (damage, (reads, later_changes)) in
        itertools::iproduct!(damages, [(true, 1), (false, 1), (false, 120)])
    {
        let directory = tempfile::tempdir().unwrap();
        let (_host, tenant) = start(directory.path()).await;
        for _ in 0..5 {
            append(&tenant, 2).await;
            assert_exact(&tenant).await;
            flush(&tenant).await;
        }
        plant(&tenant, damage);
        if reads {
            assert_exact(&tenant).await;
        }
        append(&tenant, later_changes).await;
        flush(&tenant).await;

        let metrics = &tenant.0.context.metrics;
        assert_eq!(metrics.images_from_tails.get(), 1);
        assert_eq!(metrics.inline_images.get(), later_changes as u64 / 120);
        assert!(metrics.wrong_cached_pages.get() > 0, "nobody was told");
        tenant.evict().await;
        assert_exact(&tenant).await;
    }
}
