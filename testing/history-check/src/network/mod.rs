//! A network on loopback that can be cut, one way or both, between any two parties.
//!
//! Every address that a process advertises is a relay. A cut holds bytes back and closes nothing,
//! as a real one does. When it heals they arrive late, or else their connection is reset. A relay
//! refuses connections while its process does. Where there is no TLS, it also delays some of the
//! calls that tell an owner of its replacement, so that clients often meet one that does not know.

mod callers;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use tidewell_local::{Cluster, Detour, Node, Port};
use tidewell_protocol::control::DETACH_PATH;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OnceCell, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use callers::Callers;

const POLL: Duration = Duration::from_millis(10);
const DETACH_DELAY: Duration = Duration::from_secs(3);

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Party {
    /// Whoever is not part of the cluster.
    Clients,
    Node(Node),
    Etcd,
}

/// What one party cannot exchange with others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Cut {
    pub party: Party,
    pub peers: Vec<Party>,
    pub inwards: bool,
    pub outwards: bool,
}

impl Cut {
    fn stops(&self, from: Party, to: Party) -> bool {
        self.outwards && from == self.party && self.peers.contains(&to)
            || self.inwards && to == self.party && self.peers.contains(&from)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Network {
    cuts: watch::Sender<Vec<Cut>>,
    cluster: OnceLock<Weak<Cluster>>,
    callers: Callers,
    closed: CancellationToken,
}

impl Detour for Network {
    fn front(self: Arc<Self>, node: Node, listen: SocketAddr) -> io::Result<SocketAddr> {
        self.relay(Party::Node(node), listen)
    }
}

impl Network {
    /// From now on, connections that this cluster's processes make are known as theirs.
    pub fn serve(&self, cluster: &Arc<Cluster>) {
        self.cluster.get_or_init(|| Arc::downgrade(cluster));
    }

    pub fn cut(&self, cut: Cut) {
        self.cuts.send_modify(|cuts| cuts.push(cut));
    }

    pub fn heal(&self, cut: &Cut) {
        self.cuts.send_modify(|cuts| cuts.retain(|it| it != cut));
    }

    /// Ends every relay and connection.
    pub fn close(&self) {
        self.closed.cancel();
    }

    /// Starts a relay to what `callee` serves at `back`, and returns its address.
    pub fn relay(self: &Arc<Self>, callee: Party, back: SocketAddr) -> io::Result<SocketAddr> {
        let (port, network) = (Port::reserve(0)?, self.clone());
        let front = port.address;
        tokio::spawn(self.closed.clone().run_until_cancelled_owned(async move {
            loop {
                _ = network.accept_all(callee, &port, back).await;
                sleep(POLL).await;
            }
        }));
        Ok(front)
    }

    /// Listens for as long as the callee does.
    async fn accept_all(
        self: &Arc<Self>,
        callee: Party,
        port: &Port,
        back: SocketAddr,
    ) -> io::Result<()> {
        TcpStream::connect(back).await?;
        let (listener, gone) = (TcpListener::bind(port.address).await?, CancellationToken::new());
        while let Some(accepted) = gone.run_until_cancelled(listener.accept()).await {
            let ((near, peer), gone) = (accepted?, gone.clone());
            let (network, front, caller) = (self.clone(), port.address, OnceCell::new());
            let link = Link { network, front, peer, caller, callee };
            tokio::spawn(self.closed.clone().run_until_cancelled_owned(async move {
                match TcpStream::connect(back).await {
                    Ok(far) => _ = link.carry(near, far).await,
                    Err(_) => gone.cancel(),
                }
            }));
        }
        Ok(())
    }
}

/// One connection through a relay.
struct Link {
    network: Arc<Network>,
    front: SocketAddr,
    peer: SocketAddr,
    /// Found out only when some cut makes it matter.
    caller: OnceCell<Party>,
    callee: Party,
}

impl Link {
    async fn carry(&self, mut near: TcpStream, mut far: TcpStream) -> io::Result<()> {
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_caller, to_caller), (from_callee, to_callee)) = (near.split(), far.split());
        let (there, back) =
            (self.pump(from_caller, to_callee, true), self.pump(from_callee, to_caller, false));
        tokio::try_join!(there, back).map(drop)
    }

    async fn pump(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        is_call: bool,
    ) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(32 << 10);
        loop {
            let received = from.read_buf(&mut bytes).await;
            self.wait_for_passage(is_call).await?;
            if received? == 0 {
                return to.shutdown().await;
            }
            if is_late_detach(&bytes, self.peer) {
                sleep(DETACH_DELAY).await;
            }
            to.write_all(&bytes).await?;
            bytes.clear();
        }
    }

    async fn wait_for_passage(&self, is_call: bool) -> io::Result<()> {
        if self.network.cuts.borrow().is_empty() {
            return Ok(());
        }
        let caller = *self.caller.get_or_init(|| self.identify()).await;
        let (from, to) = if is_call { (caller, self.callee) } else { (self.callee, caller) };
        let is_open = |cuts: &Vec<Cut>| !cuts.iter().any(|cut| cut.stops(from, to));
        if is_open(&self.network.cuts.borrow()) {
            return Ok(());
        }
        _ = self.network.cuts.subscribe().wait_for(is_open).await;
        if resets(self.peer) { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }

    async fn identify(&self) -> Party {
        let Some(cluster) = self.network.cluster.get().and_then(Weak::upgrade) else {
            return Party::Clients;
        };
        // Only clients speak the binary protocol, and they make most of the connections.
        if cluster.nodes().any(|node| cluster.address_of(node) == Some(self.front.to_string())) {
            return Party::Clients;
        }
        let processes = cluster.nodes().filter_map(|it| Some((it, cluster.pid(it)?))).collect();
        drop(cluster);
        let caller = self.network.callers.find(self.peer, self.front, processes).await;
        caller.map_or(Party::Clients, Party::Node)
    }
}

/// A third of connections do not outlive a cut. The kernel chose their ports at random.
fn resets(peer: SocketAddr) -> bool {
    peer.port().is_multiple_of(3)
}

/// Those on two connections in five are late.
fn is_late_detach(bytes: &[u8], peer: SocketAddr) -> bool {
    let is_detach = |path: &[u8]| path.starts_with(DETACH_PATH.as_bytes());
    bytes.strip_prefix(b"POST ").is_some_and(is_detach) && peer.port() % 5 < 2
}
