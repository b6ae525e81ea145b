//! A server whose path to the store carries only small messages.

use std::io;
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use futures::future::join_all;
use tidewell_client::Tenant;
use tidewell_emulator::{Faults, Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::http::{CreateTenant, Health, Located, Migrate};
use tidewell_types::{Change, Entry, Lsn, PAGE_BYTES, PageNo, ServerId, TenantSettings};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::rig::{PATIENCE, Rig, eventually};

/// Ends the connection once `most_bytes` have gone one way, up or down, with nothing going the other.
async fn relay(
    mut outer: TcpStream,
    store: String,
    (cuts_uploads, most_bytes): (bool, usize),
) -> io::Result<()> {
    let mut inner = TcpStream::connect(store).await?;
    let (mut up, mut down, mut run_bytes) = ([0; 4096], [0; 4096], 0);
    loop {
        let (is_upload, piece, to) = tokio::select! {
            bytes = outer.read(&mut up) => (true, &up[..bytes?], &mut inner),
            bytes = inner.read(&mut down) => (false, &down[..bytes?], &mut outer),
        };
        run_bytes = if is_upload == cuts_uploads { run_bytes + piece.len() } else { 0 };
        if piece.is_empty() || run_bytes > most_bytes {
            return Ok(());
        }
        to.write_all(piece).await?;
    }
}

async fn create(rig: &Rig, name: &str, server: u32, layer_bytes: usize) -> Tenant {
    let settings = TenantSettings { layer_bytes: Some(layer_bytes as u64), ..Default::default() };
    let create = CreateTenant { server: Some(ServerId(server)), settings };
    rig.client.create_tenant(&name.parse().unwrap(), &create).await.unwrap()
}

/// Has a tenant of the first server commit half a megabyte twice a second.
async fn keep_a_neighbour_writing(rig: &Rig) -> ! {
    let tenant = create(rig, "neighbour", 0, 400_000).await;
    let writer = tenant.open_writer(Default::default()).await.unwrap();
    let (mut random, mut lsn) = (fastrand::Rng::with_seed(2), Lsn(0));
    loop {
        lsn.0 += 1;
        let mut image = || Vec::from_iter((0..PAGE_BYTES).map(|_| random.u8(..)));
        let changes = (0..60).map(|page| (PageNo(page), Change::Image { data: image() }));
        writer.append(&Entry { lsn, changes: changes.collect() }).await.unwrap();
        writer.flush().await.unwrap();
        sleep(Duration::from_millis(500)).await;
    }
}

async fn assert_failed_over(limit: (bool, usize), patience: Duration) {
    assert_failed_over_in(&Rig::start(1).await, limit, patience).await;
}

async fn assert_failed_over_in(rig: &Rig, limit: (bool, usize), patience: Duration) {
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", door.local_addr().unwrap());
    let store = rig.cluster.url_of(Node::Emulator).replace("http://", "");
    tokio::spawn(async move {
        while let Ok((outer, _)) = door.accept().await {
            tokio::spawn(relay(outer, store.clone(), limit));
        }
    });
    rig.cluster.add_endpoint(&endpoint).await.unwrap();
    let _narrow = rig.add_server_at(1, rig, &endpoint, &[]).await;
    let tenant = create(rig, "shop", 1, (4 * limit.1).max(64 << 10)).await;

    let mut random = fastrand::Rng::with_seed(1);
    let image = Vec::from_iter((0..PAGE_BYTES).map(|_| random.u8(..)));
    let pages = Vec::from_iter((0..50).map(PageNo));
    let image_of = |page: &PageNo| {
        let mut data = image.clone();
        data.iter_mut().for_each(|byte| *byte = byte.wrapping_add(page.0 as u8));
        data
    };
    let changes = pages.iter().map(|page| (*page, Change::Image { data: image_of(page) }));
    let writer = tenant.open_writer(Default::default()).await.unwrap();
    writer.append(&Entry { lsn: Lsn(1), changes: changes.collect() }).await.unwrap();
    let work = async {
        writer.flush().await.unwrap();
        loop {
            _ = tenant.evict().await;
            _ = tenant.read(Lsn(1), &pages).await;
        }
    };
    let has_moved = async || {
        let located = rig.client.locate(&[tenant.name()]).await.unwrap();
        matches!(&located[..], [Located::At(it)] if it.route.server == ServerId(0))
    };
    tokio::select! {
        () = work => {}
        () = eventually("it was failed over", has_moved) => {}
        () = sleep(patience) => panic!("it kept its tenant"),
    }
    eventually("its log is saved", async || writer.flush().await.is_ok()).await;
    let read = tenant.read(Lsn(1), &pages).await.unwrap().pages;
    assert!(pages.iter().zip(read).all(|(page, read)| read.bytes == image_of(page)));
}

#[tokio::test]
async fn a_server_that_can_upload_nothing_large_is_failed_over() {
    assert_failed_over((true, 16_000), PATIENCE).await;
}

#[tokio::test]
async fn a_server_that_can_download_nothing_large_is_failed_over() {
    assert_failed_over((false, 16_000), PATIENCE).await;
}

#[tokio::test]
async fn a_server_that_passes_its_trial_is_failed_over_if_only_others_can_upload_more() {
    let rig = Rig::start(1).await;
    tokio::select! {
        never = keep_a_neighbour_writing(&rig) => never,
        () = assert_failed_over_in(&rig, (true, 100_000), PATIENCE) => {}
    }
}

#[tokio::test]
async fn a_server_on_which_only_the_writes_of_indexes_hang_is_failed_over() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 1).await;
    rig.store().hold(Hold::before(Method::Put, "index/").sent_by("server-1")).await.unwrap();
    let writer = shop.tenant.open_writer(Default::default()).await.unwrap();
    writer.append_all(&shop.compose(1)).await.unwrap();
    tokio::select! {
        never = keep_a_neighbour_writing(&rig) => never,
        saved = timeout(PATIENCE, writer.flush()) => {
            saved.expect("it kept its tenant").unwrap();
        }
    }
    assert_eq!(shop.tenant.state().await.unwrap().server, ServerId(0));
}

/// The small trial of the store passes, and no other server writes anything.
#[tokio::test]
async fn a_server_that_can_upload_only_a_little_more_than_its_trial_is_failed_over() {
    assert_failed_over((true, 100_000), Duration::from_secs(15)).await;
}

#[tokio::test]
async fn a_server_on_which_only_deletions_hang_is_out_until_they_work_again() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 1).await;
    shop.save_layered().await;
    shop.tenant.compact().await.unwrap();
    let tip = shop.save(60).await;
    let hold = Hold::before(Method::Delete, "objects/").sent_by("server-1");
    let hold = rig.store().hold(hold).await.unwrap();
    let server = async || rig.client.servers().await.unwrap().remove(1);
    let compacting = async {
        _ = shop.tenant.raise_horizon(tip.lsn).await;
        _ = shop.tenant.compact().await;
        std::future::pending().await
    };
    tokio::select! {
        () = compacting => {}
        () = eventually("it was failed over", async || server().await.tenants == 0) => {}
    }
    assert_eq!(server().await.health, Health::Storeless);
    rig.store().release(hold).await.unwrap();
    eventually("it is well again", async || server().await.health == Health::Well).await;
    shop.assert_exact_from(tip.lsn).await;
}

#[tokio::test]
async fn a_server_whose_listings_hang_is_failed_over() {
    let rig = Rig::start(2).await;
    let shop = rig.create("shop", 0).await;
    let hold = Hold { access_key: Some("server-1".into()), ..Hold::before(Method::List, "") };
    rig.store().hold(hold).await.unwrap();
    let (name, migrate) = (shop.tenant.name(), Migrate { server: ServerId(1), force: true });
    let is_given = async || rig.client.servers().await.unwrap()[1].tenants == 1;
    tokio::select! {
        _ = rig.client.migrate(name, &migrate) => {}
        () = eventually("it was given the tenant", is_given) => {}
    }
    let state = rig.new_client().tenant(name).with_deadline(Duration::from_secs(15)).state().await;
    state.expect("it kept its tenant");
}

#[tokio::test]
async fn a_busy_server_keeps_its_tenants_when_the_store_throttles_all_servers_alike() {
    let rig = Rig::start(3).await;
    let mut tenants = Vec::new();
    for number in 0..24 {
        tenants.push(rig.create(&format!("t{number}"), 0).await);
    }
    rig.store().set_faults(&Faults { max_rps: 5.0, ..Faults::default() }).await.unwrap();
    let writers = tenants.into_iter().map(async |mut subject| {
        let writer = subject.tenant.open_writer(Default::default()).await.unwrap();
        while writer.append_all(&subject.compose(1)).await.is_ok() {
            _ = writer.flush().await;
        }
    });
    timeout(Duration::from_secs(25), join_all(writers)).await.expect_err("the writers go on");
    let metrics = rig.cluster.get(Node::Controller, "/metrics").await.unwrap();
    assert!(metrics.lines().any(|it| it == "tidewell_controller_failed_over_tenants_total 0"));
}

#[tokio::test]
async fn a_server_that_gets_nothing_but_slow_down_is_failed_over() {
    let rig = Rig::start(1).await;
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", door.local_addr().unwrap());
    let store = rig.cluster.url_of(Node::Emulator).replace("http://", "");
    let relaying = async {
        let mut relays = JoinSet::new();
        loop {
            relays.spawn(relay(door.accept().await.unwrap().0, store.clone(), (true, usize::MAX)));
        }
    };
    let setting_up = async {
        rig.cluster.add_endpoint(&endpoint).await.unwrap();
        (rig.add_server_at(1, &rig, &endpoint, &[]).await, rig.create("shop", 1).await)
    };
    let (_throttled, mut shop) = tokio::select! { it = relaying => it, it = setting_up => it };
    let slow_down =
        async |_: Bytes| (StatusCode::SERVICE_UNAVAILABLE, "<Error><Code>SlowDown</Code></Error>");
    tokio::spawn(axum::serve(door, axum::Router::new().fallback(slow_down)).into_future());

    let writer = shop.tenant.open_writer(Default::default()).await.unwrap();
    writer.append_all(&shop.compose(1)).await.unwrap();
    eventually("its log is saved", async || writer.flush().await.is_ok()).await;
    assert_eq!(shop.tenant.state().await.unwrap().server, ServerId(0));
}
