//! Reads below the horizon are refused, and reads at it are exact.

use tidewell_local::Node;
use tidewell_types::{ErrorCode, Lsn, Retention, TenantSettings};

use crate::rig::{Rig, Subject, eventually, refusal};

async fn assert_horizon(shop: &Subject, horizon: Lsn) {
    assert_eq!(shop.state().await.horizon_lsn, horizon);
    for below in [0, 1, horizon.0 / 2, horizon.0 - 1] {
        for page in shop.author.pages() {
            let read = shop.tenant.read_page(Lsn(below), page).await;
            assert_eq!(refusal(read), ErrorCode::BelowHorizon);
        }
    }
    shop.assert_exact_from(horizon).await;
}

#[tokio::test]
async fn reads_are_refused_below_the_horizon_and_exact_at_it_across_restarts_and_moves() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    let tip = shop.save_layered().await;
    // Inside a delta and between two entries, where no image lies.
    let between = |lsn: &Lsn| shop.model.cut(tip, *lsn).lsn != *lsn;
    let horizon = (tip.lsn.0 - 70..).map(Lsn).find(between).unwrap();
    shop.tenant.raise_horizon(horizon).await.unwrap();
    assert_horizon(&shop, horizon).await;
    rig.restart(Node::Server(0)).await;
    assert_horizon(&shop, horizon).await;

    shop.tenant.compact().await.unwrap();
    shop.tenant.sweep().await.unwrap();
    shop.tenant.raise_horizon(Lsn(1)).await.unwrap();
    assert_horizon(&shop, horizon).await;
    rig.wipe(Node::Server(0)).await;
    assert_horizon(&shop, horizon).await;
    rig.migrate(&shop, 1, true).await;
    assert_horizon(&shop, horizon).await;
}

#[tokio::test]
async fn a_horizon_above_the_durable_position_saves_the_log_first() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let tip = shop.append(20).await;
    let too_high = shop.tenant.raise_horizon(Lsn(tip.lsn.0 + 1)).await;
    assert_eq!(refusal(too_high), ErrorCode::Invalid);
    assert_eq!(shop.tenant.raise_horizon(tip.lsn).await.unwrap().durable_lsn, tip.lsn);
    rig.wipe(Node::Server(0)).await;
    assert_horizon(&shop, tip.lsn).await;
}

#[tokio::test]
async fn retention_moves_the_horizon_and_keeps_what_it_says() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let settings = TenantSettings {
        retention: Retention::Positions { positions: 100, min_seconds: 0 },
        ..Default::default()
    };
    shop.tenant.set_settings(settings).await.unwrap();
    let horizon = Lsn(shop.save_layered().await.lsn.0 - 100);
    let risen = async || shop.tenant.compact().await.unwrap().horizon_lsn >= horizon;
    eventually("the horizon's rise", risen).await;
    rig.wipe(Node::Server(0)).await;
    assert_eq!(shop.state().await.settings, settings);
    assert_horizon(&shop, horizon).await;
}
