//! A token stays with its tenant, and does not pass to the next tenant of that name.

use reqwest::Method;
use tidewell_auth::{Claims, Credentials, IssueTime, Scope, Token};
use tidewell_client::WriterOptions;
use tidewell_local::Node;
use tidewell_protocol::http::Point;
use tidewell_protocol::wire::Request;
use tidewell_types::{ErrorCode, Lsn, PageNo};
use tokio::time::timeout;

use crate::memory::next_append;
use crate::rig::{AN_HOUR, PATIENCE, Rig, SERVER, entry, name, save};
use crate::wire::{Wire, code};

/// A token that names the id of the present `shop`.
async fn token_with_id(rig: &Rig, issued: IssueTime) -> Token {
    let tenant_id = rig.client.tenant(&name("shop")).state().await.unwrap().tenant_id;
    let claims = Claims::lasting(Scope::Write(name("shop")), AN_HOUR);
    rig.keyring().issue(&Claims { tenant_id, issued, ..claims }).unwrap()
}

async fn replace_shop(rig: &Rig) {
    rig.client.purge_tenant(&name("shop")).await.unwrap();
    save(&rig.client.create_tenant(&name("shop"), &Default::default()).await.unwrap(), 1).await;
}

/// The statuses of the three ways to learn from the controller where `shop` is.
async fn ask_for_route(rig: &Rig, token: &Token) -> Vec<u16> {
    let mut statuses = Vec::new();
    for request in [
        (&Method::GET, "/v1/tenants/shop/pages/0?lsn=1", ""),
        (&Method::GET, "/v1/tenants/shop/route", ""),
        (&Method::POST, "/v1/routes", r#"["shop"]"#),
    ] {
        statuses.push(rig.ask(Node::Controller, request, Some(token)).await.status().as_u16());
    }
    statuses
}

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
    let with_id = token_with_id(&rig, IssueTime::now()).await;
    rig.client.restore_tenant_to(&shop, Point::Lsn(Lsn(1))).await.unwrap();
    assert!(reaches_shop(&rig, &token).await && reaches_shop(&rig, &with_id).await);
    rig.client.delete_tenant(&shop).await.unwrap();
    rig.client.undelete_tenant(&shop).await.unwrap();
    assert!(reaches_shop(&rig, &token).await && reaches_shop(&rig, &with_id).await);
}

#[tokio::test]
async fn a_token_with_an_id_is_judged_by_that_and_not_by_its_issuers_clock() {
    let rig = Rig::start().await;
    let ahead = IssueTime { unix_ms: IssueTime::now().unix_ms + 3_600_000 };
    let former = token_with_id(&rig, ahead).await;
    replace_shop(&rig).await;
    assert!(!reaches_shop(&rig, &former).await);
    assert!(reaches_shop(&rig, &token_with_id(&rig, IssueTime::default()).await).await);
}

#[tokio::test]
async fn a_purged_tenants_token_does_not_learn_the_next_tenants_route() {
    let rig = Rig::start().await;
    let former =
        [token_with_id(&rig, IssueTime::now()).await, rig.token(Scope::Read(name("shop")))];
    replace_shop(&rig).await;
    let present = token_with_id(&rig, IssueTime::now()).await;
    for has_lost_records in [false, true] {
        if has_lost_records {
            rig.cluster.wipe(Node::Controller).await.unwrap();
            rig.cluster.start(Node::Controller).await.unwrap();
            rig.cluster.wait_ready(Node::Controller).await.unwrap();
            rig.client_with(rig.cluster.credentials()).tenant(&name("shop")).state().await.unwrap();
        }
        assert_eq!(ask_for_route(&rig, &present).await, [307, 200, 200]);
        for token in &former {
            assert_eq!(ask_for_route(&rig, token).await, [401; 3]);
        }
    }
}

#[tokio::test]
async fn a_purged_tenants_handle_ends_and_does_not_wait_for_a_new_token() {
    let rig = Rig::start().await;
    let token = token_with_id(&rig, IssueTime::now()).await;
    let shop = rig.client_with(Credentials::of(token).unwrap()).tenant(&name("shop"));
    shop.read_page(Lsn(1), PageNo(0)).await.unwrap();
    replace_shop(&rig).await;
    let refusal = shop.read_page(Lsn(1), PageNo(0)).await.unwrap_err().error;
    assert_eq!(refusal.code, ErrorCode::NoSuchTenant, "{refusal}");

    let token = token_with_id(&rig, IssueTime::now()).await;
    let shop = rig.client_with(Credentials::of(token).unwrap()).tenant(&name("shop"));
    let writer = shop.open_writer(WriterOptions::default()).await.unwrap();
    replace_shop(&rig).await;
    let write = async {
        writer.append(&entry(&shop, 2)).await?;
        writer.flush().await
    };
    let refusal = timeout(PATIENCE, write).await.unwrap().unwrap_err();
    assert_eq!(refusal.code, ErrorCode::NoSuchTenant, "{refusal}");
}

#[tokio::test]
async fn a_purged_tenants_token_does_not_use_up_the_next_tenants_connections() {
    let rig = Rig::start().await;
    let former = Request::Token(token_with_id(&rig, IssueTime::now()).await);
    replace_shop(&rig).await;
    let mut held = Vec::new();
    loop {
        let mut wire = Wire::open(&rig).await;
        match code(&wire.ask(&former).await) {
            None => held.push(wire),
            Some(refusal) => break assert_eq!(refusal, ErrorCode::Overloaded),
        }
    }
    assert!(reaches_shop(&rig, &token_with_id(&rig, IssueTime::now()).await).await);
}
