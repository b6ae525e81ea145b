//! A connection of the binary protocol that does only what a test says.

use bytes::BytesMut;
use tidewell_auth::Token;
use tidewell_net::Stream;
use tidewell_protocol::wire::{Frame, GREETING, Request, Response};
use tidewell_types::ErrorCode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::rig::{PATIENCE, Rig, SERVER};

pub struct Wire {
    pub stream: Stream,
    received: BytesMut,
}

pub fn encoded(request: &Request) -> BytesMut {
    let mut frame = BytesMut::new();
    request.encode(1, &mut frame);
    frame
}

pub fn code(response: &Response) -> Option<ErrorCode> {
    if let Response::Refused { error, .. } = response { Some(error.code) } else { None }
}

impl Wire {
    pub async fn open(rig: &Rig) -> Wire {
        let (network, address) = (rig.cluster.network(), rig.cluster.address_of(SERVER).unwrap());
        let stream = timeout(PATIENCE, network.connect(&address)).await.unwrap().unwrap();
        let mut wire = Wire { stream, received: BytesMut::new() };
        wire.send(&GREETING).await;
        timeout(PATIENCE, wire.stream.read_exact(&mut [0; GREETING.len()])).await.unwrap().unwrap();
        wire
    }

    pub async fn with(rig: &Rig, token: &Token) -> Wire {
        let mut wire = Wire::open(rig).await;
        assert_eq!(wire.present(token).await, None);
        wire
    }

    /// Tells why the token was refused, if it was.
    pub async fn present(&mut self, token: &Token) -> Option<ErrorCode> {
        code(&self.ask(&Request::Token(token.clone())).await)
    }

    pub async fn ask(&mut self, request: &Request) -> Response {
        self.send(&encoded(request)).await;
        self.next().await
    }

    pub async fn send(&mut self, bytes: &[u8]) {
        timeout(PATIENCE, self.stream.write_all(bytes)).await.unwrap().unwrap();
        timeout(PATIENCE, self.stream.flush()).await.unwrap().unwrap();
    }

    /// Sends `bytes` again and again, and takes no answer, until the server closes the connection.
    pub async fn flood_until_closed(&mut self, bytes: &[u8]) {
        let flood = async { while self.stream.write_all(bytes).await.is_ok() {} };
        timeout(PATIENCE, flood).await.expect("the server kept a client that takes no answers");
    }

    pub async fn next(&mut self) -> Response {
        self.try_next().await.expect("the server closed the connection")
    }

    /// `None` once the server has closed the connection.
    pub async fn try_next(&mut self) -> Option<Response> {
        loop {
            if let Some(frame) = Frame::split_from(&mut self.received).unwrap() {
                return Some(Response::decode(&frame).unwrap());
            }
            self.received.reserve(64 << 10);
            let read = timeout(PATIENCE, self.stream.read_buf(&mut self.received)).await;
            read.unwrap().ok().filter(|&bytes| bytes > 0)?;
        }
    }
}
