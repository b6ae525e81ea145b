//! One connection, with no routing and no retries.

use std::time::Duration;

use tidewell_client::{Connection, ConnectionError};
use tidewell_protocol::wire::{CONNECTION_ID, Flush, Header, Operation, Request, Response, Target};
use tidewell_types::{Error, Generation, Incarnation, Mark};
use tokio::io::AsyncWriteExt;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::peers::{PATIENCE, Server, frame, marks, name, soon};

type Call = JoinHandle<Result<Response, ConnectionError>>;

fn call_within(connection: &Connection, bytes: usize, time: Duration) -> Call {
    let target =
        Target { tenant: name("t"), incarnation: Incarnation(1), generation: Generation(1) };
    let operation = Operation::Append {
        previous: Mark::default(),
        end_digest: Default::default(),
        part: None,
        flush: Flush::Later,
        entries: vec![1; bytes].into(),
    };
    let (connection, request) =
        (connection.clone(), Request::Tenant { target, wait_ms: 0, operation });
    tokio::spawn(async move { connection.call(&request, Instant::now() + time).await })
}

fn call(connection: &Connection) -> Call {
    call_within(connection, 0, PATIENCE)
}

fn answer(number: u64) -> Response {
    Response::Marks(marks(number, Mark::default(), Mark::default()))
}

async fn failure(call: Call) -> String {
    match call.await.unwrap() {
        Err(ConnectionError::Failed(why)) => why.to_string(),
        other => panic!("{other:?}"),
    }
}

fn connect(server: Server) -> (Server, Connection) {
    let connection = Connection::open(&server.address);
    (server, connection)
}

#[tokio::test]
async fn answers_find_their_calls_in_any_order_and_in_any_pieces() {
    let (mut server, connection) = connect(Server::start().await);
    let (first, first_asked) = (call(&connection), server.next().await);
    let (second, second_asked) = (call(&connection), server.next().await);
    for byte in [frame(second_asked.id, answer(2)), frame(first_asked.id, answer(1))].concat() {
        first_asked.send_raw(&[byte]);
        tokio::task::yield_now().await;
    }
    assert_eq!((first.await.unwrap(), second.await.unwrap()), (Ok(answer(1)), Ok(answer(2))));
}

#[tokio::test]
async fn the_late_answer_to_a_dropped_call_does_not_reach_the_next_one() {
    let (mut server, connection) = connect(Server::start().await);
    let (dropped, late) = (call(&connection), server.next().await);
    dropped.abort();
    assert!(dropped.await.unwrap_err().is_cancelled());
    let (next, asked) = (call(&connection), server.next().await);
    late.answer(answer(1));
    asked.answer(answer(2));
    assert_eq!(next.await.unwrap(), Ok(answer(2)));
}

#[tokio::test]
async fn a_deadline_fails_only_its_own_call() {
    let (mut server, connection) = connect(Server::start().await);
    let (patient, asked) = (call(&connection), server.next().await);
    let hurried = [10, 40].map(|ms| call_within(&connection, 0, Duration::from_millis(ms)));
    for call in hurried {
        assert_eq!(soon(call).await.unwrap(), Err(ConnectionError::TimedOut));
    }
    asked.answer(answer(1));
    assert_eq!(patient.await.unwrap(), Ok(answer(1)));
}

#[tokio::test]
async fn a_call_may_wait_for_as_long_as_pings_are_answered() {
    let (mut server, connection) = connect(Server::start().await);
    let (slow, asked) = (call(&connection), server.next().await);
    soon(server.pings.wait_for(|&count| count >= 5)).await.unwrap();
    asked.answer(answer(1));
    assert_eq!(slow.await.unwrap(), Ok(answer(1)));
}

#[tokio::test]
async fn a_frozen_server_fails_every_call_even_those_that_wait_for_room() {
    let (mut server, connection) = connect(Server::start().await);
    let (sent, _asked) = (call(&connection), server.next().await);
    server.freeze(true);
    let unsent: Vec<_> = (0..40).map(|_| call_within(&connection, 1 << 20, PATIENCE)).collect();
    for call in unsent.into_iter().chain([sent]) {
        assert!(failure(call).await.contains("silent"));
    }
    assert!(!connection.is_open());
}

#[tokio::test]
async fn more_than_the_outbox_holds_is_held_back_and_not_lost() {
    let (mut server, connection) = connect(Server::start().await);
    let calls: Vec<_> = (0..20).map(|_| call_within(&connection, 1 << 20, PATIENCE)).collect();
    for _ in &calls {
        server.next().await.answer(answer(1));
    }
    for call in calls {
        assert_eq!(call.await.unwrap(), Ok(answer(1)));
    }
}

#[tokio::test]
async fn nonsense_closes_the_connection_and_says_what_was_wrong() {
    let farewell = Response::Refused { error: Error::invalid("too long"), marks: None };
    for (bytes, clue) in [
        (&[0xff; Header::BYTES][..], "garbled"),
        (&Header { body_bytes: u32::MAX, ..Header::default() }.encode(), "length"),
        (&Header { kind: 0x42, id: 1, ..Header::default() }.encode(), "kind"),
        (&frame(CONNECTION_ID, farewell), "too long"),
        (&[], "closed"),
    ] {
        let (mut server, connection) = connect(Server::start().await);
        let waiting = call(&connection);
        server.next().await.send_raw(bytes);
        assert!(failure(waiting).await.contains(clue), "{clue}");
        assert!(failure(call(&connection)).await.contains(clue), "{clue}");
    }
}

#[tokio::test]
async fn a_peer_that_speaks_another_protocol_is_refused() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let waiting = call(&Connection::open(&listener.local_addr().unwrap().to_string()));
    let (mut socket, _) = listener.accept().await.unwrap();
    socket.write_all(b"HTTP/1.1").await.unwrap();
    assert!(failure(waiting).await.contains("greeting"));
}
