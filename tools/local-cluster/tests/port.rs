//! These tests have a process to themselves. If another test started a child, that child would keep
//! a closed listener open until its `exec`.

use std::net::{TcpListener, TcpStream};

use tidewell_local::Port;

#[test]
fn a_reserved_port_refuses_connections_unless_its_process_listens() {
    let port = Port::reserve(0).unwrap();
    for _ in 0..2 {
        assert!(TcpStream::connect(port.address).is_err());
        let _listener = TcpListener::bind(port.address).unwrap();
        assert!(TcpStream::connect(port.address).is_ok());
        assert!(Port::reserve(port.address.port()).is_err());
    }
}

#[test]
fn a_reserved_port_is_not_handed_out_as_a_free_one() {
    let reserved: Vec<Port> = (0..100).map(|_| Port::reserve(0).unwrap()).collect();
    for _ in 0..2000 {
        let free = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        assert!(reserved.iter().all(|port| port.address != free));
    }
}
