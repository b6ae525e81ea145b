//! Tells which user of this machine has the other end of a TCP connection.
//!
//! TCP has no `SO_PEERCRED`, so this looks the peer's socket up as `ss` does; see `sock_diag(7)`. A
//! secret in every request would do too, but every tool that steers the emulator would then need it.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream};

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const TCP_LISTEN: u8 = 10;
/// A `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// Where an answer has its type, and the fields of its `inet_diag_msg`.
const TYPE_AT: usize = 4;
const STATE_AT: usize = 17;
const USER_AT: usize = 80;
const INODE_AT: usize = 84;

/// The user whose open socket at `peer` is connected to `local`. The kernel answers at once.
pub fn user_of_peer(local: SocketAddr, peer: SocketAddr) -> io::Result<u32> {
    let (kind, protocol) = (SocketType::DGRAM, Some(netlink::SOCK_DIAG));
    let kernel = socket_with(AddressFamily::NETLINK, kind, SocketFlags::CLOEXEC, protocol)?;
    send(&kernel, &request(local, peer), SendFlags::empty())?;
    let mut answer = [0; 512];
    recv(&kernel, &mut answer, RecvFlags::DONTWAIT)?;
    let word = |at: usize| u32::from_ne_bytes(std::array::from_fn(|byte| answer[at + byte]));
    // A socket that has been closed has no inode, and passes for root's. For one that is gone, the
    // kernel gives whatever listens on its port.
    let is_open = answer[TYPE_AT..][..2] == SOCK_DIAG_BY_FAMILY.to_ne_bytes()
        && answer[STATE_AT] != TCP_LISTEN
        && word(INODE_AT) != 0;
    let unknown = || io::Error::new(ErrorKind::NotFound, "the kernel reports no such socket");
    is_open.then(|| word(USER_AT)).ok_or_else(unknown)
}

/// Fails if this kernel cannot tell.
pub fn try_out() -> io::Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let peer = TcpStream::connect(listener.local_addr()?)?;
    user_of_peer(listener.local_addr()?, peer.local_addr()?).map(drop)
}

fn request(local: SocketAddr, peer: SocketAddr) -> Vec<u8> {
    let family = if peer.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let octets = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let (sequence_and_port, any_state, any_interface, no_cookie) =
        ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_port,
        &[family.as_raw() as u8, IPPROTO_TCP, 0, 0],
        &any_state,
        &peer.port().to_be_bytes(),
        &local.port().to_be_bytes(),
        &octets(peer),
        &octets(local),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_known_until_it_closes_its_socket_and_does_not_then_pass_for_root() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let local = listener.local_addr().unwrap();
        let client = TcpStream::connect(local).unwrap();
        let (_accepted, peer) = listener.accept().unwrap();
        assert_eq!(user_of_peer(local, peer).unwrap(), rustix::process::geteuid().as_raw());
        drop(client);
        assert!(user_of_peer(local, peer).is_err());
        assert!(user_of_peer(peer, SocketAddr::from((Ipv4Addr::LOCALHOST, 1))).is_err());
        assert!(user_of_peer(SocketAddr::from((Ipv4Addr::LOCALHOST, 1)), local).is_err());
    }
}
