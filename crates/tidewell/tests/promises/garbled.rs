//! Without TLS, one bit is flipped between a client and a real server.

use tidewell_check::Direct;
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::GREETING;
use tidewell_types::{ErrorCode, Lsn, PAGE_BYTES, PageNo};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Rig, Subject, refusal};

const NOWHERE: usize = usize::MAX;
const HEADER_BYTES: usize = 13;
const CHECKSUM_BYTES: usize = 29;

/// Relays one connection, and garbles the byte at one offset in each direction. Returns its address.
async fn relay(server: &str, request_offset: usize, answer_offset: usize) -> String {
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = door.local_addr().unwrap().to_string();
    let mut far = TcpStream::connect(server).await.unwrap();
    tokio::spawn(async move {
        let (mut near, _) = door.accept().await?;
        let ((requests, to_near), (answers, to_far)) = (near.split(), far.split());
        tokio::select! {
            ended = copy(requests, to_far, request_offset) => ended,
            ended = copy(answers, to_near, answer_offset) => ended,
        }
    });
    address
}

async fn copy(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut offset: usize,
) -> io::Result<()> {
    let mut bytes = Vec::with_capacity(64 << 10);
    while from.read_buf(&mut bytes).await? > 0 {
        bytes.get_mut(offset).into_iter().for_each(|byte| *byte ^= 1);
        offset = offset.checked_sub(bytes.len()).unwrap_or(NOWHERE);
        to.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}

async fn line(route: &Route, request_offset: usize, answer_offset: usize) -> Direct {
    let address = relay(&route.address, request_offset, answer_offset).await;
    Direct::new(Route { address, ..route.clone() })
}

/// The offsets cover the answer to the request for checksums, and every length.
#[tokio::test]
async fn a_garbled_answer_breaks_its_connection_whichever_byte_is_hit() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let (tip, route) = (shop.save(8).await, shop.tenant.route().await.unwrap());
    let pages = shop.author.pages();
    let sound = line(&route, NOWHERE, NOWHERE).await.read(tip.lsn, &pages).await.unwrap();
    shop.assert_answer(tip.lsn, &sound);
    for offset in (0..GREETING.len() + 2 * CHECKSUM_BYTES + 64).chain([sound.frame_bytes()]) {
        let outcome = line(&route, NOWHERE, offset).await.read(tip.lsn, &pages).await;
        let Err(error) = outcome else { panic!("the answer was believed, garbled at {offset}") };
        assert!(error.message.contains("broke the protocol"), "at {offset}: {error}");
    }
}

/// The offsets cover all that follows the length of the request.
#[tokio::test]
async fn the_answer_to_a_garbled_read_or_watch_is_not_believed() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let (tip, route) = (shop.save(8).await, shop.tenant.route().await.unwrap());
    let kind_offset = GREETING.len() + HEADER_BYTES + 4;
    let (watch_bytes, read_bytes) = (9 + 25 + 8, 9 + 25 + 16);
    for offset in kind_offset..kind_offset + read_bytes {
        let mut line = line(&route, offset, NOWHERE).await;
        // A garbled position is not waited for.
        line.wait = std::time::Duration::ZERO;
        let outcome = line.read(tip.lsn, &[PageNo(0)]).await;
        let Err(error) = outcome else { panic!("the read was answered, garbled at {offset}") };
        assert!(error.message.contains("garbled"), "at {offset}: {error}");
    }
    // The last twelve bytes only say how long the watch waits.
    for offset in kind_offset..kind_offset + watch_bytes - 12 {
        let outcome = line(&route, offset, NOWHERE).await.marks().await;
        assert_eq!(refusal(outcome), ErrorCode::Unavailable, "at {offset}");
    }
}

/// Where the first request about a tenant starts, after the request for checksums.
const FIRST_OFFSET: usize = GREETING.len() + HEADER_BYTES;
/// Where an append for `shop0` starts, after its announcement.
const APPEND_OFFSET: usize = FIRST_OFFSET + HEADER_BYTES + 1 + "shop0".len() + 16;
/// Where a frame has the last byte of that name.
const DIGIT_OFFSET: usize = HEADER_BYTES + 1 + "shop".len();

/// A line to `shop0`, on which the request at `offset` arrives as one for `shop1`.
async fn line_to_the_neighbour(shop0: &Subject, offset: usize) -> Direct {
    line(&shop0.tenant.route().await.unwrap(), offset + DIGIT_OFFSET, NOWHERE).await
}

#[tokio::test]
async fn another_tenants_answer_to_a_garbled_append_or_flush_is_not_believed() {
    let rig = Rig::start(1).await;
    let (mut shop, mut neighbour) = (rig.create("shop0", 0).await, rig.create("shop1", 0).await);
    let tip = shop.save(2).await;
    neighbour.save(8).await;
    let entries = shop.compose(1);
    let appended = line_to_the_neighbour(&shop, APPEND_OFFSET).await.append(tip, &entries).await;
    let flushed = line_to_the_neighbour(&shop, FIRST_OFFSET).await.flush(tip).await;
    for outcome in [appended, flushed] {
        let why = "broke the protocol: a request was garbled";
        assert!(outcome.as_ref().is_err_and(|it| it.message.contains(why)), "{outcome:?}");
    }
}

/// Sends an append for a new `shop0` with a bit flipped at each of `offsets`. Its neighbour is new too.
async fn assert_neighbour_is_spared(offsets: &[usize]) {
    let rig = Rig::start(1).await;
    let (mut shop, neighbour) = (rig.create("shop0", 0).await, rig.create("shop1", 0).await);
    let (owner, mut route) = (neighbour.owner().await, shop.tenant.route().await.unwrap());
    let (before, entries) = (owner.marks().await.unwrap().ingested, shop.compose(1));
    for &offset in offsets {
        route.address = relay(&route.address, offset, NOWHERE).await;
    }
    Direct::new(route).append(before, &entries).await.unwrap_err();
    let after = owner.marks().await.unwrap().ingested;
    assert_eq!(after, before, "another tenant ingested the append");
}

#[tokio::test]
async fn an_append_whose_name_is_garbled_changes_no_other_tenant() {
    assert_neighbour_is_spared(&[APPEND_OFFSET + DIGIT_OFFSET]).await;
}

/// The offsets cover all that follows the length of the announcement.
#[tokio::test]
async fn a_garbled_announcement_costs_its_append_one_retry_at_most() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop0", 0).await;
    let (mut tip, route) = (shop.save(1).await, shop.tenant.route().await.unwrap());
    for offset in FIRST_OFFSET + 4..APPEND_OFFSET {
        let (line, entries) = (line(&route, offset, NOWHERE).await, shop.compose(1));
        let mut outcome = line.append(tip, &entries).await;
        if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable) {
            outcome = line.append(tip, &entries).await;
        }
        tip = outcome.unwrap_or_else(|error| panic!("at {offset}: {error}")).ingested;
    }
    shop.assert_exact().await;
}

/// Given up: there is nothing to check the name against. With its kind garbled, the announcement is
/// refused, as it is by an earlier server.
#[tokio::test]
#[should_panic(expected = "another tenant ingested the append")]
async fn an_unannounced_append_whose_name_is_garbled_changes_no_other_tenant() {
    assert_neighbour_is_spared(&[FIRST_OFFSET + 4, APPEND_OFFSET + DIGIT_OFFSET]).await;
}

/// Given up: the refusal of that request looks like an earlier server's.
#[tokio::test]
#[should_panic(expected = "a garbled page was believed")]
async fn a_garbled_request_for_checksums_does_not_leave_its_connection_unchecked() {
    let rig = Rig::start(1).await;
    let shop = rig.create("shop", 0).await;
    shop.state().await;
    let route = shop.tenant.route().await.unwrap();
    let line = line(&route, GREETING.len() + 4, PAGE_BYTES).await;
    if let Ok(pages) = line.read(Lsn(0), &[PageNo(0)]).await {
        let is_blank = pages.iter().all(|(page, _)| page.iter().all(|&byte| byte == 0));
        assert!(is_blank, "a garbled page was believed");
    }
}

/// Given up: a program such as `curl` checks nothing but TLS.
#[tokio::test]
#[should_panic(expected = "a garbled page was believed")]
async fn a_page_that_is_garbled_over_http_is_not_believed() {
    let rig = Rig::start(1).await;
    let shop = rig.create("shop", 0).await;
    shop.state().await;
    let server = shop.tenant.route().await.unwrap().url.replace("http://", "");
    let address = relay(&server, NOWHERE, PAGE_BYTES).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = format!("http://{address}/v1/tenants/shop/pages/0?lsn=0");
    let page = http.get(url).send().await.unwrap().bytes().await.unwrap();
    assert_eq!(page.len(), PAGE_BYTES);
    assert!(page.iter().all(|&byte| byte == 0), "a garbled page was believed");
}
