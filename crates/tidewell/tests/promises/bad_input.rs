//! Bad input gets a clear error, changes nothing, and harms no other tenant.

use std::process::Stdio;

use bytes::{BufMut, BytesMut};
use tidewell_emulator::Faults;
use tidewell_local::Node;
use tidewell_protocol::wire::{
    Flush, Frame, GREETING, Header, MAX_BODY_BYTES, Operation, Response,
};
use tidewell_types::{Digest, ErrorCode, Lsn, Mark};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::time::timeout;

use crate::rig::{PATIENCE, Rig, Subject, TIDEWELL, ingested, refusal};

const PING: u8 = 1;
const READ: u8 = 2;

/// A cluster with a tenant to aim at and a bystander, both with log that a crash would lose.
async fn scene() -> (Rig, [Subject; 2]) {
    let rig = Rig::start(1).await;
    let mut subjects = [rig.create("shop", 0).await, rig.create("bystander", 0).await];
    for subject in &mut subjects {
        subject.save(10).await;
        subject.append(10).await;
    }
    (rig, subjects)
}

async fn assert_unharmed(subjects: [Subject; 2]) {
    for mut subject in subjects {
        assert_eq!(ingested(&subject.state().await), subject.tip);
        subject.save(10).await;
        subject.assert_exact().await;
    }
}

struct Socket {
    stream: TcpStream,
    received: BytesMut,
}

impl Socket {
    async fn open(rig: &Rig, greeting: &[u8]) -> Socket {
        let address = rig.cluster.address_of(Node::Server(0)).unwrap();
        let mut stream = TcpStream::connect(address).await.unwrap();
        let mut theirs = [0; GREETING.len()];
        stream.write_all(greeting).await.unwrap();
        stream.read_exact(&mut theirs).await.unwrap();
        assert_eq!(theirs, GREETING);
        Socket { stream, received: BytesMut::new() }
    }

    async fn ask(&mut self, kind: u8, body: &[u8]) -> Response {
        let frame = Frame { kind, flags: 0, id: 7, body: body.to_vec().into() }.encode();
        self.stream.write_all(&frame).await.unwrap();
        let (id, response) = self.next().await.expect("the server closed the connection");
        assert_eq!(id, 7);
        response
    }

    /// The next response, or `None` once the server has closed the connection.
    async fn next(&mut self) -> Option<(u64, Response)> {
        loop {
            if let Some(frame) = Frame::split_from(&mut self.received).unwrap() {
                return Some((frame.id, Response::decode(&frame).unwrap()));
            }
            let read = timeout(PATIENCE, self.stream.read_buf(&mut self.received)).await.unwrap();
            read.ok().filter(|&bytes| bytes > 0)?;
        }
    }
}

fn is_invalid(response: &Response) -> bool {
    let Response::Refused { error, .. } = response else { return false };
    error.code == ErrorCode::Invalid && !error.message.is_empty()
}

fn read_body(name: &[u8], pages: usize) -> Vec<u8> {
    let mut body = [&[name.len() as u8], name].concat();
    body.put_u64_le(1);
    body.put_u64_le(1);
    body.put_bytes(0, 4 + 8 + 8 * pages);
    body
}

#[tokio::test]
async fn a_malformed_frame_or_a_bad_name_is_invalid_and_the_connection_goes_on() {
    let (rig, subjects) = scene().await;
    let mut socket = Socket::open(&rig, &GREETING).await;
    let good = read_body(b"shop", 1);
    let mut bad: Vec<_> = (0..good.len()).map(|cut| (READ, good[..cut].to_vec())).collect();
    bad.extend([0, 6, 0x82, 0xff, PING].map(|kind| (kind, good.clone())));
    bad.push((READ, read_body(b"shop", 257)));
    let names: [&[u8]; 6] = [b"", b"Shop", b"../shop", b"-a", b"\xff", &[b'a'; 64]];
    bad.extend(names.map(|name| (READ, read_body(name, 1))));
    for (kind, body) in bad {
        assert!(is_invalid(&socket.ask(kind, &body).await), "kind {kind}, body {body:?}");
    }
    assert!(matches!(socket.ask(READ, &good).await, Response::Pages(_)));
    assert_unharmed(subjects).await;
}

#[tokio::test]
async fn a_frame_of_an_impossible_length_is_told_so_and_ends_only_its_connection() {
    let (rig, subjects) = scene().await;
    let mut other = Socket::open(&rig, &GREETING).await;
    for body_bytes in [MAX_BODY_BYTES as u32 + 1, u32::MAX] {
        let mut socket = Socket::open(&rig, &GREETING).await;
        socket
            .stream
            .write_all(&Header { body_bytes, ..Header::default() }.encode())
            .await
            .unwrap();
        let (id, response) = socket.next().await.expect("it was closed without a reason");
        assert!(id == 0 && is_invalid(&response), "{response:?}");
        assert_eq!(socket.next().await, None);
    }
    let mut stranger = Socket::open(&rig, b"TIDEWELL\x01\0\0\0").await;
    while let Some((id, response)) = stranger.next().await {
        assert!(id == 0 && is_invalid(&response), "{response:?}");
    }
    assert_eq!(other.ask(PING, &[]).await, Response::Pong);
    assert_unharmed(subjects).await;
}

#[tokio::test]
async fn frames_that_are_begun_and_never_finished_hold_up_nobody() {
    let (rig, subjects) = scene().await;
    let mut stalled = Vec::new();
    for _ in 0..16 {
        let mut socket = Socket::open(&rig, &GREETING).await;
        let header = Header { body_bytes: MAX_BODY_BYTES as u32, kind: 3, ..Header::default() };
        let start = [&header.encode()[..], &[3; 100]].concat();
        socket.stream.write_all(&start).await.unwrap();
        stalled.push(socket);
    }
    assert_unharmed(subjects).await;
}

#[tokio::test]
async fn one_bad_change_or_entry_makes_its_whole_append_invalid() {
    let (_rig, mut subjects) = scene().await;
    let shop = &mut subjects[0];
    let (owner, good) = (shop.owner().await, shop.author.entries(shop.tip.lsn, 1).remove(0));
    let entry = |lsn: u64, count: u32, record: &[u8]| {
        let length = (record.len() as u16).to_le_bytes();
        [&lsn.to_le_bytes()[..], &count.to_le_bytes(), &[0; 8], &length, record].concat()
    };
    let record = |kind: u8, offset: u16, bytes: usize| {
        [&[kind], &offset.to_le_bytes()[..], &vec![1; bytes]].concat()
    };
    let (next, fits) = (good.lsn.0 + 1, record(1, 0, 1));
    let unfit = [[0; 8192].to_vec(), [0; 8194].to_vec(), record(1, 8191, 2), record(2, 8185, 8)];
    let unfit = unfit.into_iter().chain([record(3, 8192, 1), record(4, 0, 1), vec![]]);
    let misshapen = [entry(good.lsn.0, 1, &fits), entry(next, 0, &fits), entry(next, 2, &fits)];
    for bad in unfit.map(|record| entry(next, 1, &record)).chain(misshapen) {
        let mut entries = Vec::new();
        good.encode(&mut entries).unwrap();
        entries.extend(bad);
        let append = Operation::Append {
            previous: shop.tip,
            end_digest: Digest(0),
            part: None,
            flush: Flush::Later,
            entries: entries.into(),
        };
        assert_eq!(refusal(owner.ask_for_marks(append).await), ErrorCode::Invalid);
    }
    assert_unharmed(subjects).await;
}

#[tokio::test]
async fn an_append_that_was_damaged_before_its_crc_is_refused_and_can_be_sent_again() {
    let (_rig, mut subjects) = scene().await;
    let shop = &mut subjects[0];
    let (owner, previous, mut sound) = (shop.owner().await, shop.tip, Vec::new());
    shop.compose(3).iter().for_each(|entry| entry.encode(&mut sound).unwrap());
    let end_digest = shop.tip.digest;
    let append = |entries: &[u8]| {
        let entries = entries.to_vec().into();
        owner.ask_for_marks(Operation::Append {
            previous,
            end_digest,
            part: None,
            flush: Flush::Later,
            entries,
        })
    };

    // The first change's page number follows its entry's position and count. Any number is valid.
    let mut garbled = sound.clone();
    garbled[12] ^= 1;
    assert_eq!(refusal(append(&garbled).await), ErrorCode::Unavailable);
    assert_eq!(owner.marks().await.unwrap().ingested, previous);

    assert_eq!(append(&sound).await.unwrap().ingested, shop.tip);
    assert_unharmed(subjects).await;
}

#[tokio::test]
async fn a_gap_a_repeat_or_another_history_is_a_conflict() {
    let (_rig, mut subjects) = scene().await;
    let shop = &mut subjects[0];
    let (owner, tip) = (shop.owner().await, shop.tip);
    let gap = Mark { lsn: Lsn(tip.lsn.0 + 1), ..tip };
    let other = Mark { digest: Digest(!tip.digest.0), ..tip };
    for previous in [gap, other, shop.model.cut(tip, Lsn(tip.lsn.0 - 1)), Mark::default()] {
        let entries = shop.author.entries(gap.lsn, 2);
        assert_eq!(refusal(owner.append(previous, &entries).await), ErrorCode::Conflict);
    }
    assert_eq!(refusal(owner.flush(other).await), ErrorCode::Conflict);
    assert_unharmed(subjects).await;
}

/// Runs a process that must refuse to start, and returns what it says.
async fn refused_start(rig: &Rig, arguments: &[&str], dir: &std::path::Path) -> String {
    let mut command = Command::new(TIDEWELL);
    command.args(arguments).arg("--dir").arg(dir).args(["--listen", "127.0.0.1:0"]);
    if arguments[0] == "server" {
        command.args(["--controller", &rig.cluster.url(), "--store", &rig.cluster.store_url()]);
    }
    command.env("TIDEWELL_CLUSTER_ID", rig.cluster.id().to_string());
    command.envs(rig.cluster.store_env("intruder")).stdin(Stdio::null()).kill_on_drop(true);
    let output = timeout(PATIENCE, command.output()).await.expect("it started").unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn a_second_process_on_a_data_directory_refuses_to_start() {
    let (rig, subjects) = scene().await;
    let before = subjects[0].state().await.generation;
    let intruders: [(&[&str], _); 4] = [
        (&["server", "--id", "0"], Node::Server(0)),
        (&["server", "--id", "5"], Node::Server(0)),
        (&["controller"], Node::Controller),
        (&["emulator"], Node::Emulator),
    ];
    for (arguments, node) in intruders {
        let dir = rig.cluster.dir_of(node);
        let said = refused_start(&rig, arguments, &dir).await;
        assert!(said.contains(dir.to_str().unwrap()), "it does not name the directory: {said}");
    }
    assert_eq!(rig.client.servers().await.unwrap().len(), 1);
    assert_eq!(subjects[0].state().await.generation, before);
    assert_unharmed(subjects).await;
}

#[tokio::test]
async fn a_server_refuses_a_store_that_ignores_conditions() {
    let (rig, subjects) = scene().await;
    let careless = Faults { ignore_conditions: true, ..Faults::default() };
    rig.store().set_faults_for("intruder", &careless).await.unwrap();
    let said = refused_start(&rig, &["server", "--id", "0"], &rig.dir.path().join("new")).await;
    assert!(said.contains("condition"), "{said}");
    assert_unharmed(subjects).await;
}
