//! Appends that are garbled on their way to the server.

use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidewell_local::{Detour, Node};
use tidewell_protocol::wire::GREETING;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::rig::{Rig, eventually};

const CHECKED_APPEND: u8 = 7;

/// While it is set, each append loses its last byte. It counts those appends.
#[derive(Debug, Default)]
struct Garbler(AtomicBool, watch::Sender<usize>);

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
            loop {
                let mut frame = vec![0; requests.read_u32_le().await? as usize];
                requests.read_exact(&mut frame).await?;
                if frame[0] == CHECKED_APPEND && self.0.load(SeqCst) {
                    frame.pop();
                    self.1.send_modify(|count| *count += 1);
                }
                let length = (frame.len() as u32).to_le_bytes();
                to_far.write_all(&[&length, &frame[..]].concat()).await?;
            }
        };
        tokio::select! {
            ended = send => ended,
            ended = copy(&mut answers, &mut to_near) => ended,
        }
    }
}

#[tokio::test]
async fn a_confirmed_commit_that_its_server_lost_outlasts_a_spell_of_garbled_appends() {
    let garbler = Arc::new(Garbler::default());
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
        assert!(shell.run("UPDATE t SET n = 100;").await.is_err());
        let why = shell.ok("PRAGMA tidewell_error;").await;
        assert!(why.contains("invalid"), "{why}");
    }
    garbler.0.store(false, SeqCst);
    // The refusal of the last append that was garbled may still be on its way.
    eventually("a read works", async || shell.run("SELECT n FROM t;").await.is_ok()).await;
    assert_eq!(shell.ok("SELECT n FROM t;").await, "1");
}

#[tokio::test]
async fn a_connection_that_closes_saves_its_confirmed_commit_after_a_spell_of_garbled_appends() {
    let garbler = Arc::new(Garbler::default());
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
    let mut garbled = garbler.1.subscribe();
    let enough = *garbled.borrow() + 5;
    let mend = async {
        garbled.wait_for(|&count| count >= enough).await.unwrap();
        garbler.0.store(false, SeqCst);
        pending().await
    };
    tokio::select! { () = shell.quit() => {} () = mend => {} }
    garbler.0.store(false, SeqCst);
    assert_eq!(rig.open("shop").await.ok("SELECT n FROM t;").await, "1");
}
