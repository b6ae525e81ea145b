//! A tenant's limits hold on every owner, spare its neighbours, and lose no log.

use std::num::NonZeroU64;
use std::time::Duration;

use tidewell_client::{LargeEntry, WriterOptions};
use tidewell_local::Node;
use tidewell_types::{
    Change, Entry, ErrorCode, Lsn, PAGE_BYTES, PageNo, TenantLimits, TenantSettings,
};
use tokio::time::Instant;

use crate::rig::{Rig, Subject, eventually, outage, refusal};

/// Limits reads, log and stored bytes. 0 is no limit.
async fn limit(subject: &Subject, limits: [u64; 3]) {
    let [reads_per_second, log_bytes_per_second, stored_bytes] = limits.map(NonZeroU64::new);
    let limits =
        TenantLimits { reads_per_second, log_bytes_per_second, stored_bytes, ..TenantLimits::NONE };
    subject.tenant.set_settings(TenantSettings { limits, ..Default::default() }).await.unwrap();
}

/// A page that does not compress.
fn noise(seed: u64) -> Vec<u8> {
    let mut page = vec![0; PAGE_BYTES];
    fastrand::Rng::with_seed(seed).fill(&mut page);
    page
}

/// Entries that each fill the page whose number is their position.
fn images(positions: impl Iterator<Item = u64>) -> Vec<Entry> {
    let image = |n| vec![(PageNo(n), Change::Image { data: noise(n).into() })];
    positions.map(|n| Entry { lsn: Lsn(n), changes: image(n) }).collect()
}

#[tokio::test]
async fn reads_are_held_to_their_limit_after_a_move_and_a_crash_and_a_neighbours_are_not() {
    let rig = Rig::start(2).await;
    let (shop, neighbour) = (rig.create("shop", 0).await, rig.create("neighbour", 0).await);
    limit(&shop, [1, 0, 0]).await;
    let pages = Vec::from_iter((0..200).map(PageNo));
    for step in 0..3 {
        match step {
            1 => rig.migrate(&shop, 1, false).await,
            2 => rig.wipe(Node::Server(1)).await,
            _ => {}
        }
        let (owner, other) = (shop.owner().await, neighbour.owner().await);
        owner.read(Lsn(0), &pages).await.unwrap();
        let error = owner.read(Lsn(0), &pages[..1]).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::RateLimited);
        assert!(error.message.contains("reads_per_second of 1; retry in 1"), "{error}");
        for _ in 0..3 {
            other.read(Lsn(0), &pages).await.unwrap();
        }
    }
    // The library retries. One second's worth and one request are not waited for.
    limit(&shop, [200, 0, 0]).await;
    let began = Instant::now();
    for _ in 0..31 {
        shop.tenant.read(Lsn(0), &pages[..20]).await.unwrap();
    }
    assert!(began.elapsed() >= Duration::from_secs(2), "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_writer_is_slowed_to_its_limit_and_loses_nothing_in_a_crash() {
    let rig = Rig::start(1).await;
    let shop = rig.create("shop", 0).await;
    limit(&shop, [0, 10, 0]).await;
    let owner = shop.owner().await.waiting(Duration::from_millis(50));
    let first = owner.append(shop.tip, &images(1..=1)).await.unwrap().ingested;
    let error = owner.append(first, &images(2..=2)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::RateLimited);
    assert!(error.message.contains("log_bytes_per_second of 10; retry in"), "{error}");
    assert_eq!(shop.tenant.flush().await.unwrap().ingested_lsn, Lsn(1));

    limit(&shop, [0, 20 * PAGE_BYTES as u64, 0]).await;
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    let began = Instant::now();
    for entry in images(2..=62) {
        writer.append(&entry).await.unwrap();
        writer.wait_ingested(entry.lsn).await.unwrap();
    }
    assert!(began.elapsed() >= Duration::from_secs(2), "{:?}", began.elapsed());
    rig.restart(Node::Server(0)).await;
    assert_eq!(writer.flush().await.unwrap().lsn, Lsn(62));
    for n in 1..=62 {
        assert!(shop.tenant.read_page(Lsn(62), PageNo(n)).await.unwrap().bytes[..] == noise(n));
    }
}

#[tokio::test]
async fn a_full_tenant_stays_full_on_every_owner_until_a_drop_and_its_horizon_shrink_it() {
    let rig = Rig::start(2).await;
    let shop = rig.create("shop", 0).await;
    limit(&shop, [0, 0, 100_000]).await;
    let tip = shop.owner().await.append(shop.tip, &images(1..=13)).await.unwrap().ingested;
    let hurried = shop.owner().await.waiting(Duration::from_millis(50));
    rig.store().set_faults(&outage()).await.unwrap();
    let code = refusal(hurried.append(tip, &images(14..=14)).await);
    // It is `full` if the flush timer came before the outage. Both say that nothing was changed.
    assert!(matches!(code, ErrorCode::Overloaded | ErrorCode::Full), "{code}");
    rig.store().set_faults(&Default::default()).await.unwrap();
    let drop = (PageNo(2), Change::Drop { last_page: PageNo(13) });
    let mut with_drop = images(14..=14);
    with_drop[0].changes.push(drop.clone());
    for step in 0..3 {
        match step {
            1 => rig.migrate(&shop, 1, false).await,
            2 => rig.wipe(Node::Server(1)).await,
            _ => {}
        }
        let error = shop.owner().await.append(tip, &images(14..=14)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Full);
        assert!(error.message.contains("stored_bytes of 100000"), "{error}");
        assert_eq!(refusal(shop.owner().await.append(tip, &with_drop).await), ErrorCode::Full);
        assert_eq!(shop.state().await.durable_lsn, tip.lsn);
    }
    let only_drop: Entry = Entry { lsn: Lsn(14), changes: vec![drop] };
    let tip = shop.owner().await.append(tip, &[only_drop]).await.unwrap().ingested;

    // A writer keeps what was refused, and sends it once there is room.
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    writer.append_all(&images(15..=15)).await.unwrap();
    assert_eq!(refusal(writer.flush().await), ErrorCode::Full);
    shop.tenant.raise_horizon(tip.lsn).await.unwrap();
    shop.tenant.compact().await.unwrap();
    eventually("the log was saved", async || writer.flush().await.is_ok()).await;
    assert!(shop.tenant.read_page(Lsn(15), PageNo(15)).await.unwrap().bytes[..] == noise(15));
}

#[tokio::test]
async fn acknowledged_log_is_taken_again_by_the_next_owners_of_a_tenant_that_has_become_full() {
    let rig = Rig::start(2).await;
    let shop = rig.create("shop", 0).await;
    let saved = shop.owner().await.append(shop.tip, &images(1..=20)).await.unwrap().ingested;
    shop.tenant.flush().await.unwrap();
    let send = async |flushes| {
        let (owner, mut tip) = (shop.owner().await, saved);
        for entry in images(21..=30) {
            tip = owner.append(tip, &[entry]).await.unwrap().ingested;
            if flushes {
                owner.flush(tip).await.unwrap();
            }
        }
        tip
    };
    let acknowledged = send(false).await;
    limit(&shop, [0, 0, 100_000]).await;
    rig.restart(Node::Server(0)).await;
    shop.tenant.compact().await.unwrap();
    rig.migrate(&shop, 1, true).await;
    // The flush timer may have come in between, and then there is nothing to send again.
    if shop.state().await.ingested_lsn == saved.lsn {
        assert_eq!(send(true).await, acknowledged);
        let next = shop.owner().await.append(acknowledged, &images(31..=31)).await;
        assert_eq!(refusal(next), ErrorCode::Full);
    }
}

#[tokio::test]
async fn log_that_compresses_counts_as_what_it_stores_and_parts_cannot_pass_the_limit() {
    let rig = Rig::start(1).await;
    let shop = rig.create("shop", 0).await;
    limit(&shop, [0, 0, 100_000]).await;
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    for n in 1..=100 {
        let changes = vec![(PageNo(n), Change::Image { data: vec![7; PAGE_BYTES] })];
        writer.append(&Entry { lsn: Lsn(n), changes }).await.unwrap();
        writer.wait_ingested(Lsn(n)).await.unwrap();
    }
    let entry = LargeEntry { part_bytes: 30_000, ..LargeEntry::new(Lsn(101)) };
    let pages =
        |count| move || (0..count).map(|n| Ok((PageNo(n), Change::Image { data: noise(n) })));
    assert_eq!(refusal(writer.append_in_parts(entry, pages(100)).await), ErrorCode::Full);
    assert_eq!(shop.state().await.ingested_lsn, Lsn(100));
    writer.append_in_parts(entry, pages(6)).await.unwrap();
}

#[tokio::test]
async fn an_entry_in_parts_can_be_withdrawn_only_if_its_last_part_was_refused() {
    let rig = Rig::start(1).await;
    let shop = rig.create("shop", 0).await;
    limit(&shop, [0, 0, 1]).await;
    shop.owner().await.append(shop.tip, &images(1..=1)).await.unwrap();
    let entry = LargeEntry::new(Lsn(2));
    let page = || [Ok((PageNo(2), Change::Image { data: noise(2) }))];
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    assert_eq!(refusal(writer.append_in_parts(entry, page).await), ErrorCode::Full);
    assert!(writer.withdraw());

    limit(&shop, [0, 0, 0]).await;
    let marks = shop.tenant.marks().await.unwrap();
    let hurried = shop.tenant.clone().with_deadline(Duration::from_millis(500));
    let writer = hurried.open_writer_at(marks, WriterOptions::default());
    rig.cluster.pause(Node::Server(0)).await.unwrap();
    assert!(refusal(writer.append_in_parts(entry, page).await).is_retryable());
    assert!(!writer.withdraw(), "the server has yet to read the part");
    rig.cluster.resume(Node::Server(0)).unwrap();
    eventually("it was saved", async || writer.append_in_parts(entry, page).await.is_ok()).await;
    assert!(writer.withdraw());
}

#[tokio::test]
async fn an_entry_in_parts_is_slowed_to_the_limit_and_outlasts_the_deadline_of_each_part() {
    let rig = Rig::start(1).await;
    let shop = rig.create("shop", 0).await;
    limit(&shop, [0, 1, 0]).await;
    let deadline = Duration::from_secs(5);
    let tenant = shop.tenant.clone().with_deadline(deadline);
    let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();
    let entry = LargeEntry { part_bytes: 1, ..LargeEntry::new(Lsn(1)) };
    let pages = || (0..2).map(|n| Ok((PageNo(n), Change::Image { data: noise(n) })));
    let mut append = std::pin::pin!(writer.append_in_parts(entry, pages));
    // The second part is due in over two hours.
    let early = tokio::time::timeout(deadline * 3 / 2, &mut append).await;
    assert!(early.is_err(), "{early:?}");
    limit(&shop, [0, 0, 0]).await;
    assert_eq!(append.await.unwrap().lsn, Lsn(1));
}

#[tokio::test]
async fn commits_are_slowed_to_their_limit_on_a_later_owner_and_counted_with_the_other_requests() {
    let rig = Rig::start(2).await;
    let shop = rig.create("shop", 0).await;
    let limits = TenantLimits { commits_per_second: NonZeroU64::new(5), ..TenantLimits::NONE };
    shop.tenant.set_settings(TenantSettings { limits, ..Default::default() }).await.unwrap();
    rig.migrate(&shop, 1, false).await;
    let (owner, mut tip, began) = (shop.owner().await, shop.tip, Instant::now());
    // One second's worth and one commit are not waited for.
    for entry in images(1..=16) {
        tip = owner.append(tip, &[entry]).await.unwrap().ingested;
        owner.flush(tip).await.unwrap();
    }
    assert!(began.elapsed() >= Duration::from_secs(2), "{:?}", began.elapsed());
    shop.tenant.compact().await.unwrap();
    rig.restart(Node::Server(1)).await;
    let saved = shop.tenant.usage().await.unwrap().saved;
    assert_eq!((saved.commits, saved.other_requests), (16, 32));
}
