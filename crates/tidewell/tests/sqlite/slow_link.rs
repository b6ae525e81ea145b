//! A commit that is on its way for longer than a lock lasts.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tidewell_local::{Detour, Node};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::rig::Rig;
use crate::shell::BUSY;

const FREE_BYTES: u64 = 1 << 20;

/// Holds whatever a connection sends to the server beyond [`FREE_BYTES`], until it is opened.
#[derive(Debug, Default)]
struct Gate {
    reached: CancellationToken,
    opened: CancellationToken,
}

impl Detour for Gate {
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

impl Gate {
    async fn relay(self: Arc<Self>, mut near: TcpStream, back: SocketAddr) -> io::Result<u64> {
        let mut far = TcpStream::connect(back).await?;
        let ((mut requests, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
        let send = async {
            if copy(&mut (&mut requests).take(FREE_BYTES), &mut to_far).await? == FREE_BYTES {
                self.reached.cancel();
                self.opened.cancelled().await;
            }
            copy(&mut requests, &mut to_far).await
        };
        tokio::select! {
            ended = send => ended,
            ended = copy(&mut answers, &mut to_near) => ended,
        }
    }
}

#[tokio::test]
async fn a_writer_keeps_its_lock_while_a_large_commit_is_on_its_way() {
    let gate = Arc::new(Gate::default());
    let rig = Rig::start_with(1, |options| {
        options.memory_mb = Some(1024);
        options.detour = Some(gate.clone());
    });
    let rig = rig.await;
    let (mut large, mut small) = (rig.open("shop").await, rig.open("shop").await);
    large.ok("CREATE TABLE t(x);").await;
    large.send("INSERT INTO t VALUES (randomblob(16000000));").await;
    gate.reached.cancelled().await;
    small.ok(".timeout 8000").await;
    small.fails("INSERT INTO t VALUES (1);", BUSY).await;
    gate.opened.cancel();
    assert_eq!(large.answer().await, Ok(String::new()));
    assert_eq!(small.ok("INSERT INTO t VALUES (1); SELECT count(*) FROM t;").await, "2");
}
