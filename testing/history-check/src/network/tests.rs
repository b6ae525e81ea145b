use tokio::time::timeout;

use super::*;

const SERVER: Party = Party::Node(Node::Server(0));
/// For what must not happen.
const A_MOMENT: Duration = Duration::from_millis(200);

async fn listen() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

/// The two ends of a connection through a relay, which will outlive a cut.
async fn connect(front: SocketAddr, back: &TcpListener) -> (TcpStream, TcpStream) {
    let mut client = loop {
        match TcpStream::connect(front).await {
            Ok(client) if !resets(client.local_addr().unwrap()) => break client,
            _ => sleep(POLL).await,
        }
    };
    client.write_u8(0).await.unwrap();
    loop {
        let (mut server, _) = back.accept().await.unwrap();
        if server.read_u8().await.is_ok() {
            return (client, server);
        }
    }
}

#[tokio::test]
async fn a_cut_holds_one_direction_back_until_it_heals() {
    let (network, back) = (Arc::new(Network::default()), listen().await);
    let front = network.relay(SERVER, back.local_addr().unwrap()).unwrap();
    let (mut client, mut server) = connect(front, &back).await;
    let cut = Cut { party: SERVER, peers: vec![Party::Clients], inwards: false, outwards: true };
    network.cut(cut.clone());

    server.write_u8(1).await.unwrap();
    client.write_u8(2).await.unwrap();
    assert_eq!(server.read_u8().await.unwrap(), 2);
    assert!(timeout(A_MOMENT, client.read_u8()).await.is_err());
    network.heal(&cut);
    assert_eq!(client.read_u8().await.unwrap(), 1);
}

#[tokio::test]
async fn a_connection_is_traced_to_the_process_that_has_it() {
    let (callers, listener) = (Callers::default(), listen().await);
    let to = listener.local_addr().unwrap();
    let stream = TcpStream::connect(to).await.unwrap();
    let (from, node) = (stream.local_addr().unwrap(), Node::Server(7));
    assert_eq!(callers.find(from, to, vec![(node, std::process::id())]).await, Some(node));
    assert_eq!(callers.find(from, to, Vec::new()).await, None);
}
