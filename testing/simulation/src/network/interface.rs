//! The simulated network in the shape that a process uses.

use std::io::{self, IoSlice};
use std::net::{SocketAddr, SocketAddrV4};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use tidewell_net::simulated::{Exchange, Interface, Port, Socket};
use tidewell_net::{HttpOptions, Network};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::http::Pool;
use super::with;
use crate::dice;
use crate::world::{self, Host, Life};

/// How long an unanswered attempt to connect waits to be made again.
const RECONNECT: u64 = 1000;

pub fn network_of(life: &Life) -> Network {
    Network::simulated(Arc::new(Card(life.clone())))
}

#[derive(Debug)]
struct Card(Life);

impl Interface for Card {
    fn listen(&self, mut address: SocketAddr) -> io::Result<(Box<dyn Port>, SocketAddr)> {
        while address.port() == 0
            || with(|wires| wires.ports.contains_key(&(self.0.host, address.port())))
        {
            // There are few, so that a process often gets a port that its last run used otherwise.
            address.set_port(dice::number(40_000..40_004) as u16);
        }
        let (backlog, accepted) = mpsc::unbounded();
        with(|wires| wires.ports.insert((self.0.host, address.port()), (self.0.clone(), backlog)));
        Ok((Box::new(Backlog(accepted)), address))
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        connect(self.0.clone(), address.to_owned()).map(|end| Ok(Box::new(end?) as _)).boxed()
    }

    fn http(&self, options: &HttpOptions) -> Arc<dyn Exchange> {
        Arc::new(Pool::new(self.0.clone(), options))
    }
}

pub(super) async fn connect(from: Life, address: String) -> io::Result<Plug> {
    let address: SocketAddrV4 = address.parse().map_err(io::Error::other)?;
    let host = Host::at(address.ip().octets());
    world::wait(from.host, with(|wires| wires.delay())).await;
    loop {
        match with(|wires| wires.connect(&from, host, address.port())) {
            Some(end) => return end.map(Plug),
            None => world::wait(from.host, RECONNECT).await,
        }
    }
}

struct Backlog(mpsc::UnboundedReceiver<usize>);

impl Port for Backlog {
    fn accept(&mut self) -> BoxFuture<'_, (Box<dyn Socket>, SocketAddr)> {
        Box::pin(async {
            let Some(end) = self.0.next().await else { return std::future::pending().await };
            let peer = with(|wires| wires.ends[end ^ 1].life.host.ip());
            (Box::new(Plug(end)) as _, (peer, end as u16).into())
        })
    }
}

/// The number of one end of a connection.
#[derive(Debug)]
pub(super) struct Plug(usize);

impl Socket for Plug {}

impl Drop for Plug {
    fn drop(&mut self) {
        with(|wires| {
            // What becomes of a dead process's connections depends on how it died.
            if !wires.ends[self.0].life.is_over() {
                wires.close(self.0);
            }
        });
    }
}

impl AsyncRead for Plug {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let bytes = ready!(with(|wires| wires.read(self.0, buffer.remaining(), context.waker())))?;
        buffer.put_slice(&bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Plug {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        with(|wires| wires.write(self.0, bytes, context.waker()))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll_write(context, &slices.iter().map(|slice| &**slice).collect::<Vec<_>>().concat())
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        with(|wires| wires.finish(self.0));
        Poll::Ready(Ok(()))
    }
}
