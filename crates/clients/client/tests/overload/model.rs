//! A server of limited speed and a controller, on a network in memory and a paused clock.
//!
//! The server takes requests off its connections as they come, and refuses a read as `overloaded`
//! if too many wait. It answers a fixed number each millisecond, newest first.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewell_client::{Client, ClientOptions};
use tidewell_net::http_crc::RequestCrcs;
use tidewell_net::simulated::{Exchange, Interface, Port, Socket};
use tidewell_net::{HttpError, HttpOptions, Network};
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::{Frame, GREETING, Operation, Pages, Request, Response};
use tidewell_types::{Error, Generation, Incarnation, Lsn, PageNo, ServerId, TenantName};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

/// Reads that the server answers in a millisecond.
pub const SPEED: usize = 20;
/// How many reads may wait for their turn.
const QUEUE_READS: usize = 500;
/// A read at this position waits for ever, for log or for the store, and takes no turn.
pub const WAITS: Lsn = Lsn(2);
/// A read at this position is always refused.
pub const IS_REFUSED: Lsn = Lsn(3);

type Answers = mpsc::UnboundedSender<(u64, Response)>;

#[derive(Debug, Default)]
pub struct State {
    queue: Vec<(u64, Answers)>,
    /// How many reads have come, and how many of them were refused.
    pub arrived: usize,
    pub refused: usize,
    /// When each page was first asked for.
    pub first_arrivals: HashMap<PageNo, Instant>,
    /// How many reads to refuse next, whatever the load.
    pub to_refuse: usize,
}

#[derive(Clone, Debug)]
pub struct Cluster {
    pub state: Arc<Mutex<State>>,
    is_frozen: watch::Sender<bool>,
}

impl Cluster {
    pub fn start() -> Cluster {
        let cluster = Cluster { state: Arc::default(), is_frozen: watch::Sender::new(false) };
        tokio::spawn(cluster.clone().answer_reads());
        cluster
    }

    pub fn client(&self) -> Client {
        let network = Network::simulated(Arc::new(self.clone()));
        Client::new("http://controller", ClientOptions { network, ..Default::default() }).unwrap()
    }

    pub async fn freeze_for(&self, time: Duration) {
        self.is_frozen.send_replace(true);
        sleep(time).await;
        self.is_frozen.send_replace(false);
    }

    async fn until_awake(&self) {
        self.is_frozen.subscribe().wait_for(|is_frozen| !is_frozen).await.unwrap();
    }

    async fn answer_reads(self) {
        let page = Pages::new(Generation(1), Bytes::from(vec![0; Pages::SLOT_BYTES])).unwrap();
        loop {
            sleep(Duration::from_millis(1)).await;
            self.until_awake().await;
            let mut state = self.state.lock();
            for (id, answers) in std::iter::from_fn(|| state.queue.pop()).take(SPEED) {
                _ = answers.send((id, Response::Pages(page.clone())));
            }
        }
    }

    async fn converse(self, mut socket: DuplexStream) -> io::Result<()> {
        let (answers, mut ready) = mpsc::unbounded_channel();
        self.until_awake().await;
        socket.write_all(&GREETING).await?;
        socket.read_exact(&mut GREETING.map(|_| 0)).await?;
        let mut received = BytesMut::new();
        loop {
            received.reserve(64 << 10);
            tokio::select! {
                biased;
                Some((id, response)) = ready.recv() => {
                    let mut head = BytesMut::new();
                    let rest = Response::encode(response, id, &mut head);
                    socket.write_all(&head).await?;
                    socket.write_all(&rest).await?;
                }
                count = socket.read_buf(&mut received) => if count? == 0 { return Ok(()) },
            }
            self.until_awake().await;
            while let Some(frame) = Frame::split_from(&mut received).unwrap() {
                self.take(&frame, &answers);
            }
        }
    }

    fn take(&self, frame: &Frame, answers: &Answers) {
        let request = Request::decode(frame).unwrap();
        let Request::Tenant { operation: Operation::Read { lsn, pages }, .. } = request else {
            return drop(answers.send((frame.id, Response::Pong)));
        };
        let mut state = self.state.lock();
        state.arrived += 1;
        state.first_arrivals.entry(pages[0]).or_insert_with(Instant::now);
        if lsn == IS_REFUSED || state.queue.len() >= QUEUE_READS || state.to_refuse > 0 {
            state.refused += 1;
            state.to_refuse = state.to_refuse.saturating_sub(1);
            let error = Error::overloaded("too many reads are waiting");
            _ = answers.send((frame.id, Response::Refused { error, marks: None }));
        } else if lsn != WAITS {
            state.queue.push((frame.id, answers.clone()));
        }
    }
}

impl Interface for Cluster {
    fn listen(&self, _: SocketAddr) -> io::Result<(Box<dyn Port>, SocketAddr)> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn connect(&self, _: &str) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        let (ours, theirs) = tokio::io::duplex(1 << 20);
        tokio::spawn(self.clone().converse(ours));
        Box::pin(async { Ok(Box::new(theirs) as Box<dyn Socket>) })
    }

    fn http(&self, _: &HttpOptions) -> Arc<dyn Exchange> {
        Arc::new(self.clone())
    }
}

/// The controller, which has every tenant on the one server.
impl Exchange for Cluster {
    fn send(
        &self,
        request: reqwest::Request,
    ) -> BoxFuture<'_, Result<reqwest::Response, HttpError>> {
        let names = request.body().and_then(reqwest::Body::as_bytes).unwrap();
        let names: Vec<TenantName> = serde_json::from_slice(names).unwrap();
        let route = |tenant| Route {
            cluster: tidewell_types::ClusterId(1),
            tenant,
            incarnation: Incarnation(1),
            generation: Generation(1),
            server: ServerId(0),
            address: "server:1".into(),
            url: "http://server:2".into(),
        };
        let routes = serde_json::to_vec(&Vec::from_iter(names.into_iter().map(route))).unwrap();
        let (mut head, routes) = axum::http::Response::new(routes).into_parts();
        let crcs = RequestCrcs::stated(request.headers()).unwrap();
        crcs.add_to_answer(head.status, &mut head.headers, Some(&routes));
        Box::pin(async { Ok(axum::http::Response::from_parts(head, routes).into()) })
    }
}
