//! A network in memory with no delays and no faults, so that time can be paused.

use std::collections::HashMap;
use std::error::Error;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::HOST;
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use reqwest::{Body, ResponseBuilderExt};
use tidewell_net::simulated::{Exchange, Interface, Port, Socket};
use tidewell_net::{HttpError, HttpOptions};
use tidewell_protocol::control::Heartbeat;
use tokio::io::{DuplexStream, duplex};
use tokio::sync::mpsc;
use tokio::time::timeout;

const WINDOW_BYTES: usize = 64 << 10;
const BACKLOG: usize = 64;

type Failure = Box<dyn Error + Send + Sync>;

#[derive(Clone, Debug, Default)]
pub struct Loopback {
    ports: Arc<Mutex<HashMap<String, mpsc::Sender<DuplexStream>>>>,
    /// The session of the last heartbeat that the server sent.
    pub session: Arc<Mutex<u64>>,
}

struct Backlog(mpsc::Receiver<DuplexStream>, SocketAddr);

impl Loopback {
    pub fn dial(&self, address: &str) -> io::Result<DuplexStream> {
        let (ours, theirs) = duplex(WINDOW_BYTES);
        let is_queued =
            self.ports.lock().get(address).is_some_and(|it| it.try_send(theirs).is_ok());
        if is_queued { Ok(ours) } else { Err(ErrorKind::ConnectionRefused.into()) }
    }

    /// Sends one request, on a connection of its own.
    pub async fn call(
        &self,
        address: &str,
        mut request: http::Request<Body>,
    ) -> Result<http::Response<Bytes>, Failure> {
        request.headers_mut().insert(HOST, address.parse()?);
        let socket = TokioIo::new(self.dial(address)?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(socket).await?;
        tokio::spawn(connection);
        let (head, body) = sender.send_request(request).await?.into_parts();
        Ok(http::Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}

impl Interface for Loopback {
    fn listen(&self, address: SocketAddr) -> io::Result<(Box<dyn Port>, SocketAddr)> {
        let (sender, receiver) = mpsc::channel(BACKLOG);
        self.ports.lock().insert(address.to_string(), sender);
        Ok((Box::new(Backlog(receiver, address)), address))
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        std::future::ready(self.dial(address).map(|it| Box::new(it) as Box<dyn Socket>)).boxed()
    }

    fn http(&self, _: &HttpOptions) -> Arc<dyn Exchange> {
        Arc::new(self.clone())
    }
}

impl Port for Backlog {
    fn accept(&mut self) -> BoxFuture<'_, (Box<dyn Socket>, SocketAddr)> {
        Box::pin(async {
            let Some(socket) = self.0.recv().await else { return std::future::pending().await };
            (Box::new(socket) as Box<dyn Socket>, self.1)
        })
    }
}

impl Exchange for Loopback {
    fn send(
        &self,
        request: reqwest::Request,
    ) -> BoxFuture<'_, Result<reqwest::Response, HttpError>> {
        let body = request.body().and_then(Body::as_bytes).unwrap_or_default();
        if let Ok(heartbeat) = serde_json::from_slice::<Heartbeat>(body) {
            *self.session.lock() = heartbeat.session.0;
        }
        let limit = request.timeout().copied().unwrap_or(Duration::MAX);
        let exchange = async {
            let url = request.url().clone();
            let (head, body) = self.call(url.authority(), request.try_into()?).await?.into_parts();
            let mut response = http::Response::builder().status(head.status).url(url).body(body)?;
            *response.headers_mut() = head.headers;
            Ok::<_, Failure>(response.into())
        };
        Box::pin(async move {
            let answer = timeout(limit, exchange).await;
            answer.unwrap_or_else(|late| Err(late.into())).map_err(HttpError::Simulated)
        })
    }
}
