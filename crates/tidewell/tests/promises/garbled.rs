//! Without TLS, one bit is flipped between a client and a real server.

use tidewell_check::Direct;
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::GREETING;
use tidewell_types::{ErrorCode, PAGE_BYTES, PageNo};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Rig, refusal};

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
