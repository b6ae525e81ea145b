//! Tokens, lists of pages and the buffers of shared connections are charged, and to the right caller.

use std::time::Duration;

use reqwest::Method;
use tidewell_auth::{Claims, Scope, Signer};
use tidewell_emulator::{Control, Hold};
use tidewell_local::Node;
use tidewell_protocol::wire::{Header, Operation, Request, Response};
use tidewell_types::{ErrorCode, LogStretch, Lsn, PageNo};

use crate::floods::large_append;
use crate::memory::{next_append, padding, start_small};
use crate::rig::{AN_HOUR, Rig, SERVER, eventually, name};
use crate::wire::{Wire, code, encoded};

/// The most tenants for which the Rust client shares a connection.
const TENANTS: usize = 4096;

/// The frames that present a token for each of so many tenants.
fn token_frames(rig: &Rig, tenants: usize, lifetime: Duration) -> Vec<Vec<u8>> {
    let signer = Signer::read(&rig.keyring().signing_key()).unwrap();
    Vec::from_iter((0..tenants).map(|number| {
        let claims = Claims::lasting(Scope::Read(name(&format!("t{number}"))), lifetime);
        encoded(&Request::Token(signer.sign(&claims).unwrap())).to_vec()
    }))
}

/// Presents the tokens, and returns the last refusal.
async fn present_all(wire: &mut Wire, frames: &[Vec<u8>]) -> Option<Response> {
    let mut refusal = None;
    for batch in frames.chunks(256) {
        wire.send(&batch.concat()).await;
        for _ in batch {
            refusal = Some(wire.next().await).filter(|it| *it != Response::Pong).or(refusal);
        }
    }
    refusal
}

/// Opens connections that `shop` pays for and fills them with tokens, until one token is refused.
async fn fill_tables(rig: &Rig) -> (Vec<Wire>, Response) {
    let (frames, mut pool) = (token_frames(rig, TENANTS, AN_HOUR), Vec::new());
    loop {
        assert!(pool.len() < 30, "the tables of tokens have no bound");
        let mut wire = Wire::with(rig, &rig.token(Scope::Read(name("shop")))).await;
        let refusal = present_all(&mut wire, &frames).await;
        pool.push(wire);
        if let Some(refusal) = refusal {
            return (pool, refusal);
        }
    }
}

#[tokio::test]
async fn tokens_beyond_a_callers_share_of_memory_are_refused_and_its_other_tokens_go_on_working() {
    let rig = start_small().await;
    let (mut pool, refusal) = fill_tables(&rig).await;
    assert!(pool.len() > 4, "only {} connections got their tokens", pool.len() - 1);
    assert_eq!(code(&refusal), Some(ErrorCode::Overloaded));
    assert!(format!("{refusal:?}").contains("memory"), "{refusal:?}");

    let full = pool.last_mut().unwrap();
    assert_eq!(full.present(&rig.token(Scope::Read(name("shop")))).await, None);
    assert_eq!(code(&full.ask(&rig.read("shop", 1, 1).await).await), None);
    let mut other = Wire::with(&rig, &rig.token(Scope::Read(name("bank")))).await;
    assert_eq!(present_all(&mut other, &token_frames(&rig, 1000, AN_HOUR)).await, None);
    // The pool now has more than its share, since the other caller has made that smaller.
    assert_eq!(present_all(&mut other, &token_frames(&rig, 2 * TENANTS, AN_HOUR)).await, None);
    let mut writer = Wire::with(&rig, &rig.token(Scope::Admin)).await;
    assert_eq!(code(&writer.ask(&next_append(&rig, "shop", 300).await).await), None);
    let stretch = LogStretch { after: Lsn(1), after_generation: None, through: None };
    let list = rig.request("shop", Operation::ChangedPages(stretch)).await;
    assert_eq!(code(&pool[0].ask(&list).await), None);

    drop((pool, other, writer));
    eventually("it was given back", async || rig.metric("socket_buffer_bytes").await == 0).await;
}

#[tokio::test]
async fn shared_connections_leave_their_first_tenant_its_own_share_of_buffers() {
    let rig = start_small().await;
    let (_pool, _) = fill_tables(&rig).await;
    let [shop, bank] = ["shop", "bank"].map(|tenant| rig.token(Scope::Read(name(tenant))));
    // A connection that has no room for buffers takes a frame of this size only from a writer.
    let (frame, mut unfinished) = (padding(60 << 10), Vec::new());
    loop {
        let mut shared = Wire::with(&rig, &shop).await;
        assert_eq!(shared.present(&bank).await, None);
        shared.send(&[&frame[..], &frame[..1000]].concat()).await;
        if code(&shared.next().await) == Some(ErrorCode::Unauthorized) {
            break;
        }
        unfinished.push(shared);
    }
    let mut own = Wire::with(&rig, &shop).await;
    own.send(&frame).await;
    assert_eq!(code(&own.next().await), Some(ErrorCode::Invalid));
}

#[tokio::test]
async fn a_large_frame_on_a_shared_connection_spends_the_share_of_the_tenant_that_it_names() {
    let rig = Rig::start().await;
    let [shop, bank] = ["shop", "bank"].map(|tenant| rig.token(Scope::Write(name(tenant))));
    let for_shop = large_append(&rig, 64 << 20).await;
    let mut shared = Wire::with(&rig, &bank).await;
    assert_eq!(shared.present(&shop).await, None);
    // The pong shows that the server has seen the header without the name.
    shared.send(&[&encoded(&Request::Ping), &for_shop[..Header::BYTES]].concat()).await;
    assert_eq!(shared.next().await, Response::Pong);
    shared.send(&for_shop[Header::BYTES..100]).await;
    eventually("it had come", async || rig.metric("arriving_bytes").await > 0).await;

    let mut of_shop = Wire::with(&rig, &shop).await;
    of_shop.send(&for_shop[..100]).await;
    assert_eq!(of_shop.try_next().await.map(|it| code(&it)), Some(Some(ErrorCode::Overloaded)));
    let mut of_bank = Wire::with(&rig, &bank).await;
    assert_eq!(code(&of_bank.ask(&next_append(&rig, "bank", 100).await).await), None);
}

#[tokio::test]
async fn an_idle_connection_gives_back_the_memory_of_its_expired_tokens() {
    let rig = start_small().await;
    let mut idle = Wire::with(&rig, &rig.token(Scope::Read(name("shop")))).await;
    // On a busy machine, brief tokens may expire before they have been seen.
    for seconds in (0..7).map(|doublings| 1 << doublings) {
        present_all(&mut idle, &token_frames(&rig, 2000, Duration::from_secs(seconds))).await;
        if rig.metric("socket_buffer_bytes").await > 150_000 {
            let is_free = async || rig.metric("socket_buffer_bytes").await == 0;
            eventually("it was given back", is_free).await;
            return assert_eq!(code(&idle.ask(&rig.read("shop", 1, 1).await).await), None);
        }
    }
    panic!("the tokens were never charged");
}

#[tokio::test]
async fn reads_that_wait_for_the_store_leave_room_for_a_long_list_of_changed_pages() {
    let rig = start_small().await;
    let (admin, reader) = (rig.token(Scope::Admin), rig.token(Scope::Read(name("shop"))));
    let mut writer = Wire::with(&rig, &admin).await;
    assert_eq!(code(&writer.ask(&next_append(&rig, "shop", 400).await).await), None);
    for path in ["/v1/tenants/shop/flush", "/v1/tenants/shop/evict"] {
        assert_eq!(rig.ask(SERVER, (&Method::POST, path, "{}"), Some(&admin)).await.status(), 200);
    }
    let store = Control::new(&rig.cluster.url_of(Node::Emulator)).unwrap();
    store.hold(Hold::before(tidewell_emulator::Method::Get, "objects/")).await.unwrap();
    assert_eq!(code(&writer.ask(&next_append(&rig, "shop", 300).await).await), None);

    let cold = rig.request("shop", Operation::Read { lsn: Lsn(2), pages: vec![PageNo(400)] }).await;
    let mut scan = Wire::with(&rig, &reader).await;
    while rig.metric("refused_active_read_requests_total").await == 0 {
        scan.send(&encoded(&cold).repeat(100)).await;
    }
    let stretch = LogStretch { after: Lsn(2), after_generation: None, through: None };
    let list = rig.request("shop", Operation::ChangedPages(stretch)).await;
    assert_eq!(code(&Wire::with(&rig, &reader).await.ask(&list).await), None);
}
