//! A writer behind a proxy that takes a long append at once, and passes it on slowly.

use std::time::Duration;

use tidewell_client::{LogWriter, WriterOptions};
use tidewell_protocol::wire::{Operation, Response};
use tidewell_types::{Change, Entry, Lsn, Mark, PAGE_BYTES, PageNo};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::peers::{PATIENCE, Scene, Server, marks, route, soon};

const LONG_BYTES: usize = 64 << 10;

/// Holds back what follows the first `LONG_BYTES` for `delay`, and drops it if the client leaves.
async fn relay(
    mut client: TcpStream,
    server: String,
    delay: Duration,
    held: watch::Sender<usize>,
) -> io::Result<()> {
    let mut server = TcpStream::connect(server).await?;
    let ((mut requests, mut to_client), (mut answers, mut to_server)) =
        (client.split(), server.split());
    let pass_requests = async {
        if io::copy(&mut (&mut requests).take(LONG_BYTES as u64), &mut to_server).await?
            == LONG_BYTES as u64
        {
            held.send_modify(|count| *count += 1);
        }
        let mut buffered = Vec::new();
        if timeout(delay, io::copy(&mut requests, &mut buffered)).await.is_err() {
            to_server.write_all(&buffered).await?;
            io::copy(&mut requests, &mut to_server).await?;
        }
        Ok(())
    };
    tokio::select! {
        passed = pass_requests => passed,
        passed = io::copy(&mut answers, &mut to_client) => passed.map(drop),
    }
}

/// Answers as an owner with an empty log, until an append has arrived.
async fn await_append(server: &mut Server, generation: u64) {
    loop {
        let asked = server.next().await;
        if matches!(asked.operation, Operation::Append { .. }) {
            return;
        }
        asked.answer(Response::Marks(marks(generation, Mark::default(), Mark::default())));
    }
}

/// A writer that has been given 4 MB, and the count of the connections that have been held back.
async fn write_slowly(scene: &mut Scene, delay: Duration) -> (LogWriter, watch::Receiver<usize>) {
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    scene.controller.set(route("t", &door.local_addr().unwrap().to_string(), 1));
    let (server, (counter, held)) = (scene.server.address.clone(), watch::channel(0));
    tokio::spawn(async move {
        while let Ok((client, _)) = door.accept().await {
            tokio::spawn(relay(client, server.clone(), delay, counter.clone()));
        }
    });
    let writer = tokio::select! {
        writer = scene.tenant.open_writer(WriterOptions::default()) => writer.unwrap(),
        () = await_append(&mut scene.server, 1) => unreachable!(),
    };
    let image = |page| (PageNo(page), Change::Image { data: [1; PAGE_BYTES] });
    writer.append(&Entry { lsn: Lsn(1), changes: (0..500).map(image).collect() }).await.unwrap();
    (writer, held)
}

#[tokio::test]
async fn a_long_append_gets_through_a_path_that_holds_up_its_ping() {
    let mut scene = Scene::new().await;
    let _writing = write_slowly(&mut scene, Duration::from_secs(4)).await;
    soon(await_append(&mut scene.server, 1)).await;
}

#[tokio::test]
async fn a_writer_that_waits_for_a_slow_path_still_leaves_for_a_new_owner() {
    let mut scene = Scene::new().await;
    let (_writer, mut held) = write_slowly(&mut scene, 10 * PATIENCE).await;
    tokio::select! {
        second = soon(held.wait_for(|&count| count >= 2)) => drop(second.unwrap()),
        () = await_append(&mut scene.server, 1) => unreachable!(),
    }
    let _old = scene.replace_server(2).await;
    soon(await_append(&mut scene.server, 2)).await;
}
