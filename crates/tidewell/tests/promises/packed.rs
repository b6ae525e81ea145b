//! A client that asks for packed pages gets the same pages as one that does not, in fewer bytes.

use tidewell_protocol::wire::Pages;
use tidewell_types::Lsn;

use crate::rig::Rig;

#[tokio::test]
async fn packed_pages_are_exact_and_go_only_to_a_connection_that_asked() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let (plain, packed, pages) = (shop.owner().await, shop.owner().await, shop.author.pages());
    let plain_bytes = Pages::FRAME_START_BYTES + pages.len() * Pages::SLOT_BYTES;
    packed.accept_packed_pages();
    let mut saved_bytes = 0;
    for round in 0..30 {
        let tip = if round % 5 == 4 { shop.save(8).await } else { shop.append(8).await };
        for lsn in [tip.lsn, tip.lsn, Lsn(tip.lsn.0 / 2)] {
            let answer = packed.read(lsn, &pages).await.unwrap();
            shop.assert_answer(lsn, &answer);
            assert!(answer.frame_bytes() <= plain_bytes);
            saved_bytes += plain_bytes - answer.frame_bytes();

            let answer = plain.read(lsn, &pages).await.unwrap();
            shop.assert_answer(lsn, &answer);
            assert_eq!(answer.frame_bytes(), plain_bytes);
        }
    }
    assert!(saved_bytes > plain_bytes, "{saved_bytes}");
}
