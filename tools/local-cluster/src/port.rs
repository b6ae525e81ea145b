//! Keeps a port for a process, also while that process is down.
//!
//! A socket that is bound with `SO_REUSEADDR` and never listens accepts nothing, and lets the
//! process listen on the same port; yet the kernel gives that port to nobody who asks for a free
//! one. So a restart always gets its address back, and a stale route never reaches another cluster.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::net::TcpSocket;

/// A port on loopback that nobody else is given.
#[derive(Debug)]
pub struct Port {
    /// Where to listen.
    pub address: SocketAddr,
    /// Where others call: the same, unless there is a detour.
    pub(crate) front: SocketAddr,
    _placeholder: TcpSocket,
}

impl Port {
    /// Reserves `port` on loopback, or any free one if it is 0.
    pub fn reserve(port: u16) -> io::Result<Port> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
        let address = socket.local_addr()?;
        Ok(Port { address, front: address, _placeholder: socket })
    }
}
