//! A token stays with its tenant, and does not pass to the next tenant of that name.

use reqwest::Method;
use tidewell_auth::{Claims, IssueTime, Scope, Token};
use tidewell_protocol::http::Point;
use tidewell_types::{ErrorCode, Lsn};

use crate::memory::next_append;
use crate::rig::{AN_HOUR, Rig, SERVER, name, save};
use crate::wire::{Wire, code};

/// Whether a token reads and appends to `shop`. All ways of asking must agree.
async fn reaches_shop(rig: &Rig, token: &Token) -> bool {
    let mut wire = Wire::with(rig, token).await;
    let read = code(&wire.ask(&rig.read("shop", 1, 1).await).await);
    let append = code(&wire.ask(&next_append(rig, "shop", 1).await).await);
    let page = (&Method::GET, "/v1/tenants/shop/pages/0?lsn=1&wait_ms=60000", "");
    match (read, append, rig.ask(SERVER, page, Some(token)).await.status().as_u16()) {
        (None, None, 200) => true,
        (Some(ErrorCode::Unauthorized), Some(ErrorCode::Unauthorized), 401) => false,
        answers => panic!("{answers:?}"),
    }
}

#[tokio::test]
async fn a_purged_tenants_token_does_not_reach_the_next_tenant_of_its_name() {
    let (rig, shop) = (Rig::start().await, name("shop"));
    let (admin, former) = (rig.token(Scope::Admin), rig.token(Scope::Write(shop.clone())));
    let mut open = Wire::with(&rig, &former).await;
    rig.client.purge_tenant(&shop).await.unwrap();
    let claims = Claims::lasting(Scope::Write(shop.clone()), AN_HOUR);
    let early = rig.keyring().issue(&claims).unwrap();
    let undated = rig.keyring().issue(&Claims { issued: IssueTime::default(), ..claims }).unwrap();
    save(&rig.client.create_tenant(&shop, &Default::default()).await.unwrap(), 1).await;

    assert_eq!(code(&open.ask(&rig.read("shop", 1, 1).await).await), Some(ErrorCode::Unauthorized));
    for is_restarted in [false, true] {
        if is_restarted {
            rig.cluster.kill(SERVER).await;
            rig.cluster.start(SERVER).await.unwrap();
            rig.cluster.wait_ready(SERVER).await.unwrap();
        }
        assert!(!reaches_shop(&rig, &former).await && !reaches_shop(&rig, &undated).await);
        assert!(reaches_shop(&rig, &early).await && reaches_shop(&rig, &admin).await);
    }
}

#[tokio::test]
async fn a_token_outlasts_a_restore_and_an_undelete_of_its_tenant() {
    let (rig, shop) = (Rig::start().await, name("shop"));
    let token = rig.token(Scope::Write(shop.clone()));
    rig.client.restore_tenant_to(&shop, Point::Lsn(Lsn(1))).await.unwrap();
    assert!(reaches_shop(&rig, &token).await);
    rig.client.delete_tenant(&shop).await.unwrap();
    rig.client.undelete_tenant(&shop).await.unwrap();
    assert!(reaches_shop(&rig, &token).await);
}
