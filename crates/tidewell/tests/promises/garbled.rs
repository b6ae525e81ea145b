//! Without TLS, each byte between a client and a real server is garbled in turn, on both protocols.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use reqwest::StatusCode;
use reqwest::header::{CONNECTION, HeaderValue, LOCATION};
use serde_json::json;
use tidewell_check::Direct;
use tidewell_net::{Http, HttpError, HttpOptions, Network};
use tidewell_protocol::http::Route;
use tidewell_types::{Change, Entry, Error, ErrorCode, Lsn, Mark, PAGE_BYTES, PageNo};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{PATIENCE, Rig, Subject, ingested};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Direction {
    Requests,
    Answers,
}

/// Flips a bit in chosen bytes of one direction of one connection.
#[derive(Clone, Default)]
struct Garbler {
    offsets: Vec<usize>,
    /// What has passed, as it was sent.
    sent: Arc<Mutex<Vec<u8>>>,
}

impl Garbler {
    async fn copy(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut offsets = self.offsets.iter().peekable();
        let mut bytes = Vec::with_capacity(64 << 10);
        while from.read_buf(&mut bytes).await? > 0 {
            let start = self.passed().end;
            self.sent.lock().unwrap().extend(&bytes);
            while let Some(offset) = offsets.next_if(|&&offset| offset < start + bytes.len()) {
                bytes[offset - start] ^= 1;
            }
            to.write_all(&bytes).await?;
            bytes.clear();
        }
        Ok(())
    }

    /// The offset of every byte that has passed.
    fn passed(&self) -> Range<usize> {
        0..self.sent.lock().unwrap().len()
    }
}

/// Stands in front of one port.
struct Relay {
    address: String,
    /// For the requests and the answers of the next connection.
    garblers: Arc<Mutex<[Garbler; 2]>>,
}

impl Relay {
    async fn to(behind: &str) -> Relay {
        let behind = behind.replace("http://", "");
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let relay = Relay { address, garblers: Arc::default() };
        let garblers = relay.garblers.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let garblers = std::mem::take(&mut *garblers.lock().unwrap());
                tokio::spawn(Relay::pass(near, behind.clone(), garblers));
            }
        });
        relay
    }

    async fn pass(mut near: TcpStream, behind: String, garblers: [Garbler; 2]) -> io::Result<()> {
        let mut far = TcpStream::connect(behind).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let (requests, to_near) = near.split();
        let (answers, to_far) = far.split();
        tokio::select! {
            ended = garblers[Direction::Requests as usize].copy(requests, to_far) => ended,
            ended = garblers[Direction::Answers as usize].copy(answers, to_near) => ended,
        }
    }

    /// Garbles these ascending offsets of the next connection.
    fn garble(&self, direction: Direction, offsets: impl IntoIterator<Item = usize>) -> Garbler {
        let garbler = Garbler { offsets: Vec::from_iter(offsets), sent: Arc::default() };
        self.garblers.lock().unwrap()[direction as usize] = garbler.clone();
        garbler
    }

    fn line(&self, route: &Route) -> Direct {
        let line = Direct::new(Route { address: self.address.clone(), ..route.clone() });
        line.accept_packed_pages();
        line
    }
}

/// The connection must have been ended for its garbling, and not have hung.
fn assert_detected<T>(outcome: Result<T, Error>, direction: Direction, offset: usize) {
    let Err(error) = outcome else { panic!("{direction:?} garbled at {offset} were believed") };
    let is_named = ["garbled", "version 2"].iter().any(|clue| error.message.contains(clue));
    assert!(error.code == ErrorCode::Unavailable && is_named, "{direction:?}, {offset}: {error}");
}

/// Two tenants on one server whose names differ in one bit, and which would take the same append.
async fn twins() -> (Rig, Subject, Subject) {
    let rig = Rig::start(1).await;
    let shop = rig.create("shop0", 0).await;
    let neighbour = rig.create("shop1", 0).await;
    assert_eq!(shop.state().await.incarnation, neighbour.state().await.incarnation);
    (rig, shop, neighbour)
}

#[tokio::test]
async fn no_garbled_byte_of_a_read_a_flush_a_watch_or_their_answers_is_believed() {
    let (_rig, mut shop, _neighbour) = twins().await;
    let tip = shop.save(8).await;
    let route = shop.tenant.route().await.unwrap();
    let relay = Relay::to(&route.address).await;
    let converse = async || {
        let line = relay.line(&route);
        line.read(tip.lsn, &[PageNo(12_345), PageNo(12_346)]).await?;
        line.flush(tip).await?;
        line.marks().await
    };
    for direction in [Direction::Requests, Direction::Answers] {
        let sound = relay.garble(direction, []);
        assert_eq!(converse().await.unwrap().durable, tip);
        for offset in sound.passed() {
            relay.garble(direction, [offset]);
            assert_detected(converse().await, direction, offset);
        }
    }

    // Each attempt costs a connection, so a long answer is sampled. The protocol's own tests flip
    // every bit of one. Its pages are plain, since the length of packed ones depends on the cache.
    let pages = shop.author.pages();
    let relayed = Route { address: relay.address.clone(), ..route };
    let read = async || Direct::new(relayed.clone()).read(tip.lsn, &pages).await;
    let sound = relay.garble(Direction::Answers, []);
    shop.assert_answer(tip.lsn, &read().await.unwrap());
    for offset in sound.passed().rev().step_by(251) {
        relay.garble(Direction::Answers, [offset]);
        assert_detected(read().await, Direction::Answers, offset);
    }
}

#[tokio::test]
async fn no_tenant_ingests_an_append_whichever_of_its_bytes_is_garbled() {
    let (_rig, mut shop, neighbour) = twins().await;
    let route = shop.tenant.route().await.unwrap();
    let relay = Relay::to(&route.address).await;
    let empty = ingested(&shop.state().await);
    let change: Change = Change::Add { offset: 0, value: 1 };
    let entry = Entry { lsn: Lsn(2), changes: vec![(PageNo(0), change)] };
    let entries = [entry];

    // An append to another history has the same length, and changes nothing.
    let sound = relay.garble(Direction::Requests, []);
    let elsewhere = Mark { lsn: Lsn(1), ..empty };
    let refusal = relay.line(&route).append(elsewhere, &entries).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Conflict);
    for offset in sound.passed() {
        relay.garble(Direction::Requests, [offset]);
        let outcome = relay.line(&route).append(empty, &entries).await;
        assert_detected(outcome, Direction::Requests, offset);
    }
    assert_eq!(ingested(&shop.state().await), empty);
    assert_eq!(ingested(&neighbour.state().await), empty);
    shop.append_at(&relay.line(&route), 1).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn no_garbled_request_leaves_the_answers_of_its_connection_unchecked() {
    let (_rig, mut shop, _neighbour) = twins().await;
    let tip = shop.save(1).await;
    let route = shop.tenant.route().await.unwrap();
    let relay = Relay::to(&route.address).await;
    let relayed = Route { address: relay.address.clone(), ..route };
    let read = async || Direct::new(relayed.clone()).read(tip.lsn, &[PageNo(0)]).await;
    let sound = relay.garble(Direction::Requests, []);
    read().await.unwrap();
    for offset in sound.passed() {
        relay.garble(Direction::Requests, [offset]);
        relay.garble(Direction::Answers, [PAGE_BYTES]);
        assert_detected(read().await, Direction::Requests, offset);
    }
}

/// The HTTP client of every role and library. Each one makes a connection of its own.
fn http() -> Http {
    Network::default().http(&HttpOptions::default()).unwrap()
}

/// All that a client uses of an answer.
type Answer = (StatusCode, Option<HeaderValue>, Bytes);

async fn get(http: &Http, url: &str, connection: &str) -> Result<Answer, HttpError> {
    let answer = http.send(http.get(url).header(CONNECTION, connection).timeout(PATIENCE)).await?;
    Ok((answer.status(), answer.headers().get(LOCATION).cloned(), answer.bytes().await?))
}

#[tokio::test]
async fn no_garbled_byte_of_a_page_a_redirect_or_a_refusal_over_http_is_believed() {
    let (rig, mut shop, _neighbour) = twins().await;
    let tip = shop.save(8).await;
    let server = Relay::to(&shop.tenant.route().await.unwrap().url).await;
    let controller = Relay::to(&rig.cluster.url()).await;
    let page = format!("/v1/tenants/shop0/pages/0?lsn={}", tip.lsn);
    for (relay, path, status) in [
        (&server, &*page, 200),
        (&controller, &page, 307),
        (&server, "/v1/tenants/shop0/pages/none", 400),
    ] {
        let url = format!("http://{}{path}", relay.address);
        let measure = async |connection| {
            let recorded = relay.garble(Direction::Answers, []);
            let sound = get(&http(), &url, connection).await.unwrap();
            assert_eq!(sound.0, status);
            (recorded.passed().end - sound.2.len(), sound)
        };

        // Some bytes of the head, such as those of its date, mean nothing to a client. The server
        // closes each connection, or an answer whose `Content-Length` is hit would never end.
        let (head_bytes, sound) = measure("close").await;
        for offset in 0..head_bytes {
            relay.garble(Direction::Answers, [offset]);
            if let Ok(answer) = get(&http(), &url, "close").await {
                assert!(answer == sound, "{path} garbled at {offset} was believed");
            }
        }

        // One connection carries all of these. Answer N has byte N of its body garbled.
        let (head_bytes, sound) = measure("keep-alive").await;
        let answer_bytes = head_bytes + sound.2.len();
        let offsets = (0..sound.2.len()).map(|number| number * answer_bytes + head_bytes + number);
        relay.garble(Direction::Answers, offsets.clone());
        let http = http();
        for offset in offsets {
            let outcome = get(&http, &url, "keep-alive").await;
            assert!(matches!(outcome, Err(HttpError::Crc(_))), "{path} garbled at {offset}");
        }
    }
}

/// Appends the entry `lsn` with no digest at all, so that only the CRCs protect it.
async fn append(base: &str, tenant: &str, after: u64, lsn: u64) -> Result<u16, HttpError> {
    let change = json!({"page": 0, "kind": "add", "offset": 0, "value": 1});
    let body = json!({"prev_lsn": after, "entries": [{"lsn": lsn, "changes": [change]}]});
    let http = http();
    let request = http.post(format!("{base}/v1/tenants/{tenant}/log?wait_ms=60000")).json(&body);
    Ok(http.send(request.timeout(PATIENCE)).await?.status().as_u16())
}

#[tokio::test]
async fn no_tenant_ingests_a_garbled_append_over_http_even_if_it_has_no_digest() {
    /// From here on, every append has the same length.
    const FIRST_LSN: u64 = 1000;
    let (_rig, shop, neighbour) = twins().await;
    let direct = shop.tenant.route().await.unwrap().url;
    let relay = Relay::to(&direct).await;
    let relayed = format!("http://{}", relay.address);
    for tenant in ["shop0", "shop1"] {
        assert_eq!(append(&direct, tenant, 0, FIRST_LSN).await.unwrap(), 200);
    }
    let sound = relay.garble(Direction::Requests, []);
    assert_eq!(append(&relayed, "shop0", 9998, 9999).await.unwrap(), 409);
    let request = String::from_utf8(sound.sent.lock().unwrap().clone()).unwrap();
    let host_start = request.find("host:").unwrap() + "host:".len();
    let host = host_start..host_start + " ".len() + relay.address.len();

    for (offset, after) in sound.passed().zip(FIRST_LSN..) {
        relay.garble(Direction::Requests, [offset]);
        let was_taken = match append(&relayed, "shop0", after, after + 1).await {
            // The byte meant nothing to the server, as the digests below show.
            Ok(200) => true,
            Ok(503) | Err(_) => false,
            // Proxies rewrite `Host`, so no CRC covers it.
            Ok(403) if host.contains(&offset) => false,
            Ok(status) => panic!("garbled at {offset}, it got the final answer {status}"),
        };
        let repeat = append(&direct, "shop0", after, after + 1).await.unwrap();
        assert_eq!(repeat, if was_taken { 409 } else { 200 }, "garbled at {offset}");
        let for_neighbour = append(&direct, "shop1", after, after + 1).await.unwrap();
        assert_eq!(for_neighbour, 200, "another tenant ingested it, garbled at {offset}");
    }
    assert_eq!(ingested(&shop.state().await), ingested(&neighbour.state().await));
}
