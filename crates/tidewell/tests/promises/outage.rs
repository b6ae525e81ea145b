//! Eviction and a failing store may delay or refuse, but alter and drop nothing.

use std::time::Duration;

use futures::future::join_all;
use tidewell_client::{Client, ClientOptions};
use tidewell_emulator::{Faults, Hold, Method};
use tidewell_local::Node;
use tidewell_types::{Change, Entry, ErrorCode, Lsn, PageNo};

use crate::rig::{A_MOMENT, PATIENCE, Rig, durable, eventually, ingested, outage, refusal};

#[tokio::test]
async fn in_an_outage_reads_are_refused_or_exact() {
    let rig = Rig::start(1).await;
    let (mut cold, mut warm) = (rig.create("cold", 0).await, rig.create("warm", 0).await);
    cold.save_layered().await;
    cold.tenant.evict().await.unwrap();
    warm.save_layered().await;
    rig.store().set_faults(&outage()).await.unwrap();
    // These lie in memory, over pages that are out of reach.
    let owner = cold.owner().await;
    cold.append_at(&owner, 5).await;
    // Under a lone controller, only its writer is shown such WAL in an outage.
    let writer = warm.tenant.open_writer(Default::default()).await.unwrap();
    writer.append_all(&warm.compose(5)).await.unwrap();
    writer.wait_ingested(warm.tip.lsn).await.unwrap();

    let (mut owner, pages) = (owner.waiting(A_MOMENT), cold.author.pages());
    owner.patience = Duration::from_secs(3);
    let positions: Vec<_> = (0..=cold.tip.lsn.0).rev().step_by(9).map(Lsn).collect();
    let answers = join_all(positions.iter().map(|&lsn| owner.read(lsn, &pages))).await;
    assert!(answers[0].is_err(), "evicted pages were read without the store");
    for (lsn, answer) in positions.into_iter().zip(answers) {
        match answer {
            Ok(answer) => cold.assert_answer(lsn, &answer),
            Err(error) => assert!(error.code.is_retryable(), "{error}"),
        }
    }
    warm.assert_exact().await;

    rig.store().set_faults(&Faults::default()).await.unwrap();
    cold.assert_exact().await;
}

#[tokio::test]
async fn in_an_outage_ingest_is_held_back_and_never_dropped() {
    let bound = ["--max-undurable-mb", "4"].map(String::from);
    let mut rig = Rig::start_with(1, |options| options.servers[0].args.extend(bound)).await;
    // It watches the state of WAL that it has not written, as `tidewell tenant show` does.
    let options = ClientOptions { checks_undurable_wal: false, ..ClientOptions::default() };
    rig.client = Client::new(&rig.cluster.url(), options).unwrap().with_deadline(PATIENCE);
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(10).await;
    let owner = shop.owner().await;
    rig.store().set_faults(&outage()).await.unwrap();

    let (accepted, refused) = loop {
        let (previous, entries) = (shop.tip, shop.compose(200));
        match owner.waiting(A_MOMENT).append(previous, &entries).await {
            Ok(marks) => assert_eq!((marks.ingested, marks.durable), (shop.tip, saved)),
            Err(error) => {
                assert_eq!(error.code, ErrorCode::Overloaded, "{error}");
                break (previous, entries);
            }
        }
        assert!(shop.state().await.undurable_bytes < 8_000_000, "ingest is not held back");
    };
    assert!(refusal(owner.waiting(A_MOMENT).flush(accepted).await).is_retryable());
    _ = shop.tenant.with_deadline(A_MOMENT).evict().await;
    let state = shop.state().await;
    assert_eq!((ingested(&state), durable(&state)), (accepted, saved));

    rig.store().set_faults(&Faults::default()).await.unwrap();
    assert_eq!(owner.append(accepted, &refused).await.unwrap().ingested, shop.tip);
    shop.tenant.flush_through(shop.tip).await.unwrap();
    rig.wipe(Node::Server(0)).await;
    let (owner, pages) = (shop.owner().await, shop.author.pages());
    for lsn in (0..=shop.tip.lsn.0).rev().step_by(29).map(Lsn) {
        shop.assert_answer(lsn, &owner.read(lsn, &pages).await.unwrap());
    }
}

#[tokio::test]
async fn what_is_reported_durable_is_exact_although_uploads_are_garbled() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    rig.store().set_faults(&Faults { corrupt_upload: 0.3, ..Faults::default() }).await.unwrap();
    shop.save_layered().await;
    rig.wipe(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_store_that_fails_cuts_and_garbles_alters_nothing() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let flaky = Faults { get_error: 0.2, put_error: 0.3, corrupt: 0.1, ..Faults::default() };
    rig.store().set_faults(&flaky).await.unwrap();
    for _ in 0..3 {
        shop.save_layered().await;
        rig.wipe(Node::Server(0)).await;
        shop.assert_exact().await;
    }
}

#[tokio::test]
async fn a_drop_gets_through_a_slow_store_while_its_writer_goes_on_appending() {
    let rig = Rig::start(1).await;
    let tenant = rig.create("shop", 0).await.tenant;
    let writer = tenant.open_writer(Default::default()).await.unwrap();
    let entry = |lsn, change: Change| Entry { lsn: Lsn(lsn), changes: vec![(PageNo(1), change)] };
    // An upload takes longer than the server may hold one request.
    rig.store().set_faults(&Faults { latency_ms: 2500.0, ..Faults::default() }).await.unwrap();
    writer.append(&entry(1, Change::Drop { last_page: PageNo(9) })).await.unwrap();
    let mut last = 1;
    let is_ingested = async || {
        last += 1;
        writer.append(&entry(last, Change::Add { offset: 0, value: 1 })).await.unwrap();
        writer.progress().ingested.lsn > Lsn(0)
    };
    eventually("the drop is ingested", is_ingested).await;
    let page = tenant.read_page(Lsn(last), PageNo(1)).await.unwrap();
    assert_eq!(page.bytes[..8], (last - 1).to_le_bytes());
}

#[tokio::test]
async fn attaches_that_wait_for_the_store_leave_the_http_port_to_clients() {
    let rig = Rig::start(1).await;
    rig.create("shop", 0).await.save(5).await;
    let hold = rig.store().hold(Hold::before(Method::Put, "indexes/new")).await.unwrap();
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let controller = rig.cluster.url_of(Node::Controller);
    let log = || std::fs::read_to_string(rig.cluster.log_of(Node::Controller)).unwrap();
    // Attaches that began together would share one connection.
    for number in 100..250 {
        let name = format!("new{number}");
        tokio::spawn(http.put(format!("{controller}/v1/tenants/{name}")).send());
        eventually(&name, async || log().contains(&name)).await;
    }
    rig.store().wait_until_held(hold, 1).await.unwrap();
    let is_let_go = async || log().contains("the order is still being carried out");
    eventually("a call that is answered before its attach ends", is_let_go).await;
    let state = format!("{}/v1/tenants/shop", rig.cluster.url_of(Node::Server(0)));
    http.get(state).send().await.unwrap().error_for_status().unwrap();
}

#[tokio::test]
async fn the_library_follows_a_move_that_was_finished_without_a_controller() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(5).await, shop.owner().await);
    let attach = Hold::after(Method::Put, "index/shop/").sent_by("server-1");
    let hold = rig.store().hold(attach).await.unwrap();
    let store = rig.store();
    tokio::select! {
        () = rig.migrate(&shop, 1, false) => unreachable!("its attach is held"),
        held = store.wait_until_held(hold, 1) => held.map(drop).unwrap(),
    }
    rig.cluster.kill(Node::Controller).await;
    store.release(hold).await.unwrap();
    let entries = shop.compose(1);
    eventually("the old owner's end", async || {
        refusal(old.append(saved, &entries).await) == ErrorCode::Moved
    })
    .await;
    let tenant = shop.tenant.with_deadline(Duration::from_secs(4));
    tenant.read(saved.lsn, &[PageNo(0)]).await.map(drop).expect("the library finds the target");
}
