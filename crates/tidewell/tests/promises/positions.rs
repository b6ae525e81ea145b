//! A read at L has every change up to L and nothing after, and waits for an L that is not there.

use std::time::Duration;

use tidewell_types::{Change, Entry, ErrorCode, Lsn, PageNo};
use tokio::time::Instant;

use crate::rig::{A_MOMENT, Rig, refusal};

#[tokio::test]
async fn a_read_has_nothing_after_its_position_wherever_the_log_lies() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.append(150).await;
    shop.assert_exact().await;
    shop.tenant.flush().await.unwrap();
    shop.assert_exact().await;
    shop.tenant.compact().await.unwrap();
    shop.append(50).await;
    shop.assert_exact().await;
    shop.tenant.evict().await.unwrap();
    shop.assert_exact().await;
}

#[tokio::test]
async fn an_entry_larger_than_a_layer_becomes_visible_all_at_once() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let before = shop.save(10).await;
    let parts = shop.author.entries(before.lsn, 3000);
    let changes = parts.into_iter().flat_map(|entry| entry.changes).collect();
    let large = Entry { lsn: Lsn(before.lsn.0 + 3), changes };
    shop.tip = shop.model.extend(before, &large);

    let (owner, pages) = (shop.owner().await, shop.author.pages());
    let entries = [large];
    let (early, appended) =
        tokio::join!(owner.read(Lsn(before.lsn.0 + 2), &pages), owner.append(before, &entries));
    assert_eq!(appended.unwrap().ingested, shop.tip);
    shop.assert_answer(before.lsn, &early.unwrap());
    shop.assert_exact().await;
    shop.tenant.compact().await.unwrap();
    shop.tenant.evict().await.unwrap();
    shop.assert_exact().await;
}

#[tokio::test]
async fn the_very_last_position_can_be_written_saved_and_read() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let before = shop.save(10).await;
    let changes = vec![(PageNo(u64::MAX), Change::Add { offset: 8184, value: u64::MAX })];
    let last = Entry { lsn: Lsn(u64::MAX), changes };
    shop.tip = shop.model.extend(before, &last);
    shop.owner().await.append(before, &[last]).await.unwrap();
    shop.tenant.compact().await.unwrap();
    shop.tenant.evict().await.unwrap();
    shop.assert_exact_from(Lsn(u64::MAX - 1)).await;
}

#[tokio::test]
async fn a_read_ahead_of_ingest_waits_for_its_position() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let before = shop.append(10).await;
    let (owner, pages, entries) = (shop.owner().await, shop.author.pages(), shop.compose(10));
    let wanted = entries[4].lsn;

    let append_late = async {
        // Answered on the same connection, so the read is waiting and holds up nothing.
        owner.read(before.lsn, &pages).await.unwrap();
        owner.append(before, &entries).await.unwrap();
    };
    let (answer, ()) = tokio::join!(biased; owner.read(wanted, &pages), append_late);
    shop.assert_answer(wanted, &answer.unwrap());
}

#[tokio::test]
async fn a_read_ahead_of_ingest_is_refused_as_retryable_once_it_has_waited() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let ahead = Lsn(shop.save(10).await.lsn.0 + 1);
    let owner = shop.owner().await;
    for wait in [Duration::ZERO, A_MOMENT] {
        let started = Instant::now();
        let code = refusal(owner.waiting(wait).read(ahead, &[PageNo(0)]).await);
        assert!(code == ErrorCode::NotYetIngested && code.is_retryable());
        assert!(started.elapsed() >= wait);
    }
    shop.append(1).await;
    shop.assert_exact().await;
}
