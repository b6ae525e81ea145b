//! Appends that are garbled on their way to the server.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::BytesMut;
use tidewell_local::{Detour, Node};
use tidewell_protocol::wire::{Frame, GREETING};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{Rig, eventually};

const APPEND: u8 = 3;

#[derive(Clone, Copy, Debug)]
enum Damage {
    /// An append's last byte changes in transit, so the server closes the connection.
    InTransit,
    /// It loses its last byte before its CRC is computed, so the server refuses it as `invalid`.
    BeforeCrc,
}

impl Damage {
    fn to(self, append: Frame) -> Vec<u8> {
        match self {
            Damage::InTransit => {
                let mut sent = append.encode();
                *sent.last_mut().unwrap() ^= 1;
                sent
            }
            Damage::BeforeCrc => {
                Frame { body: append.body.slice(..append.body.len() - 1), ..append }.encode()
            }
        }
    }
}

/// While it is set, it damages each append.
#[derive(Debug)]
struct Garbler(AtomicBool, Damage);

impl Detour for Garbler {
    fn front(self: Arc<Self>, node: Node, back: SocketAddr) -> io::Result<SocketAddr> {
        if node != Node::Server(0) {
            return Ok(back);
        }
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let (front, listener) = (listener.local_addr()?, TcpListener::from_std(listener)?);
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(self.clone().relay(near, back));
            }
        });
        Ok(front)
    }
}

impl Garbler {
    fn new(damage: Damage) -> Arc<Garbler> {
        Arc::new(Garbler(false.into(), damage))
    }

    async fn relay(self: Arc<Self>, mut near: TcpStream, back: SocketAddr) -> io::Result<u64> {
        let mut far = TcpStream::connect(back).await?;
        let ((mut requests, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
        let send = async {
            let mut start = [0; GREETING.len()];
            requests.read_exact(&mut start).await?;
            to_far.write_all(&start).await?;
            if start != GREETING {
                return copy(&mut requests, &mut to_far).await;
            }
            let mut received = BytesMut::new();
            while requests.read_buf(&mut received).await? > 0 {
                while let Some(frame) = Frame::split_from(&mut received).unwrap() {
                    if frame.kind == APPEND && self.0.load(SeqCst) {
                        to_far.write_all(&self.1.to(frame)).await?;
                    } else {
                        to_far.write_all(&frame.encode()).await?;
                    }
                }
            }
            Ok(0)
        };
        tokio::select! {
            ended = send => ended,
            ended = copy(&mut answers, &mut to_near) => ended,
        }
    }
}

#[tokio::test]
async fn a_confirmed_commit_outlasts_a_crash_and_a_spell_of_garbled_appends() {
    let garbler = Garbler::new(Damage::BeforeCrc);
    let rig = Rig::start_with(1, |options| {
        options.detour = Some(garbler.clone());
        options.servers[0].args.push("--max-undurable-seconds=1000000".into());
    });
    let rig = rig.await;
    let mut shell = rig.open("shop").await;
    shell.ok("CREATE TABLE t AS SELECT 0 AS n;").await;
    shell.ok("PRAGMA synchronous=NORMAL; UPDATE t SET n = 1;").await;

    garbler.0.store(true, SeqCst);
    rig.restart(Node::Server(0)).await;
    for _ in 0..2 {
        assert!(shell.run("INSERT INTO t VALUES (100);").await.is_err());
        let why = shell.ok("PRAGMA tidewell_error;").await;
        assert!(why.contains("invalid"), "{why}");
    }
    garbler.0.store(false, SeqCst);
    // The refusal of the last append that was garbled may still be on its way.
    eventually("a write works", async || shell.run("INSERT INTO t VALUES (2);").await.is_ok())
        .await;
    assert_eq!(shell.ok("SELECT n FROM t WHERE rowid = 1;").await, "1");
}

#[tokio::test]
async fn a_connection_that_closes_loses_no_confirmed_commit_in_a_spell_of_garbled_appends() {
    for damage in [Damage::InTransit, Damage::BeforeCrc] {
        close_during_a_spell_of(damage).await;
    }
}

async fn close_during_a_spell_of(damage: Damage) {
    let garbler = Garbler::new(damage);
    let rig = Rig::start_with(1, |options| {
        options.detour = Some(garbler.clone());
        options.servers[0].args.push("--max-undurable-seconds=1000000".into());
    });
    let rig = rig.await;
    let mut shell = rig.open("shop").await;
    shell.ok("CREATE TABLE t AS SELECT 0 AS n;").await;
    shell.ok("PRAGMA synchronous=NORMAL; UPDATE t SET n = 1;").await;

    garbler.0.store(true, SeqCst);
    rig.restart(Node::Server(0)).await;
    shell.quit().await;
    garbler.0.store(false, SeqCst);
    assert_eq!(rig.open("shop").await.ok("SELECT n FROM t;").await, "1");
}
