//! A connection of the binary protocol that does only what a test says, and never retries.

use std::collections::VecDeque;

use bytes::BytesMut;
use tidewell_protocol::wire::{Frame, GREETING, Request, Response};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::rig::{PATIENCE, Rig, SERVER};

pub struct Wire {
    pub stream: TcpStream,
    received: BytesMut,
    /// Answers that came before the end of a barrier.
    pub early: VecDeque<(u64, Response)>,
}

impl Wire {
    /// Its buffer is small, so that answers which are not taken stay in the server.
    pub async fn open(rig: &Rig) -> Wire {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(256 << 10).unwrap();
        let address = rig.cluster.address_of(SERVER).unwrap().parse().unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        stream.write_all(&GREETING).await.unwrap();
        let mut greeting = [0; GREETING.len()];
        timeout(PATIENCE, stream.read_exact(&mut greeting)).await.unwrap().unwrap();
        Wire { stream, received: BytesMut::new(), early: VecDeque::new() }
    }

    pub async fn send(&mut self, requests: impl IntoIterator<Item = (u64, Request)>) {
        let mut frames = BytesMut::new();
        requests.into_iter().for_each(|(id, request)| request.encode(id, &mut frames));
        timeout(PATIENCE, self.stream.write_all(&frames)).await.unwrap().unwrap();
    }

    /// Returns once the server has answered, refused or queued every request so far. A read that
    /// it has queued may not have begun.
    pub async fn barrier(&mut self) {
        self.send([(u64::MAX, Request::Ping)]).await;
        loop {
            match self.next_from_socket().await {
                (_, Response::Pong) => return,
                answer => self.early.push_back(answer),
            }
        }
    }

    pub async fn next(&mut self) -> (u64, Response) {
        match self.early.pop_front() {
            Some(answer) => answer,
            None => self.next_from_socket().await,
        }
    }

    async fn next_from_socket(&mut self) -> (u64, Response) {
        loop {
            if let Some(frame) = Frame::split_from(&mut self.received).unwrap() {
                return (frame.id, Response::decode(&frame).unwrap());
            }
            self.received.reserve(64 << 10);
            let read = timeout(PATIENCE, self.stream.read_buf(&mut self.received)).await;
            assert!(read.unwrap().unwrap() > 0, "the server closed the connection");
        }
    }
}
