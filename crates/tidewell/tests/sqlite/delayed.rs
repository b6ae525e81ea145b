//! A commit whose append the network delays, while the server refuses the copies that are sent again.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::BytesMut;
use tidewell_local::{Detour, Node};
use tidewell_types::Lsn;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;

use crate::full::{FULL, limit};
use crate::rig::Rig;

const INVOICE: &str = "invoice-17";
const LOOK: &str = "SELECT count(*) FROM payments;";

/// Keeps the first request that names the invoice, and breaks the client's end of its connection.
#[derive(Debug, Default)]
struct Delayer(Mutex<Option<(TcpStream, BytesMut)>>);

impl Detour for Delayer {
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

impl Delayer {
    async fn relay(self: Arc<Self>, mut near: TcpStream, back: SocketAddr) -> io::Result<()> {
        let mut far = TcpStream::connect(back).await?;
        let (mut request, mut answer) = (BytesMut::with_capacity(1 << 20), BytesMut::new());
        loop {
            let length = tokio::select! {
                length = near.read_buf(&mut request) => length?,
                length = far.read_buf(&mut answer) => length?,
            };
            if length == 0 {
                return Ok(());
            }
            let mut kept = self.0.lock().await;
            if kept.is_none() && request.windows(INVOICE.len()).any(|it| it == INVOICE.as_bytes()) {
                *kept = Some((far, request));
                return Ok(());
            }
            drop(kept);
            far.write_all_buf(&mut request).await?;
            near.write_all_buf(&mut answer).await?;
        }
    }

    /// Returns once the server has answered the request that was kept.
    async fn deliver(&self) {
        let mut kept = self.0.lock().await;
        let (far, request) = kept.as_mut().expect("no append was delayed");
        far.write_all(request).await.unwrap();
        far.read_u8().await.unwrap();
    }
}

#[tokio::test]
async fn a_full_tenant_can_be_read_beside_a_commit_in_doubt() {
    let delayer = Arc::new(Delayer::default());
    let rig = Rig::start_with(1, |options| options.detour = Some(delayer.clone())).await;
    let (mut shell, mut other) = (rig.open("shop").await, rig.open("shop").await);
    other.ok("CREATE TABLE payments(invoice); CREATE TABLE t AS SELECT randomblob(900000);").await;
    limit(&rig, "shop", 100_000).await;
    let pay = format!("INSERT INTO payments VALUES ('{INVOICE}');");
    shell.fails(&pay, "disk I/O error").await;
    assert_eq!(shell.ok(LOOK).await, "0");
    shell.fails(&pay, FULL).await;

    // The log ends with the fence, which has no stamp of its own.
    limit(&rig, "shop", 0).await;
    delayer.deliver().await;
    assert_eq!(rig.tenant("shop").state().await.unwrap().ingested_lsn, Lsn(300));
    rig.tenant("shop").raise_horizon(Lsn(300)).await.unwrap();
    rig.tenant("shop").compact().await.unwrap();
    assert_eq!(rig.open("shop").await.ok(&format!("{pay} {LOOK}")).await, "1");
    assert_eq!(other.ok(&format!("{pay} {LOOK}")).await, "2");
    assert_eq!(shell.ok(&format!("{pay} {LOOK}")).await, "3");
    assert_eq!(shell.checked_contents().await, other.checked_contents().await);
}

#[tokio::test]
async fn a_look_does_not_miss_a_commit_that_can_still_arrive_at_a_tenant_that_was_full() {
    let delayer = Arc::new(Delayer::default());
    let rig = Rig::start_with(1, |options| options.detour = Some(delayer.clone())).await;
    let mut shell = rig.open("shop").await;
    shell.ok("CREATE TABLE payments(invoice); CREATE TABLE t AS SELECT randomblob(900000);").await;
    limit(&rig, "shop", 100_000).await;
    shell.fails(&format!("INSERT INTO payments VALUES ('{INVOICE}');"), "disk I/O error").await;
    let look = shell.run(LOOK).await;

    limit(&rig, "shop", 0).await;
    delayer.deliver().await;
    let end = rig
        .open("shop")
        .await
        .ok(&format!(".timeout 60000\nBEGIN IMMEDIATE; {LOOK} COMMIT;"))
        .await;
    match look {
        Ok(rows) => assert_eq!(rows, end, "the commit arrived after the look"),
        Err(text) => assert!(text.contains("disk I/O error"), "{text}"),
    }
    assert_eq!(shell.ok(LOOK).await, end);
}
