//! A server that hands each request to the test, and a controller whose routes the test sets.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, RawQuery};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Json, Router};
use bytes::{Bytes, BytesMut};
use tidewell_auth::serving::with_crcs;
use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_protocol::http::{ClusterQuery, ErrorBody, Route};
use tidewell_protocol::wire::{
    Frame, GREETING, Header, Marks, Operation, Pages, Request, Response, Target,
};
use tidewell_types::{
    ClusterId, Error, Generation, Incarnation, Lsn, Mark, PAGE_BYTES, ServerId, TenantName,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

/// Longer than any passing test takes.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// A [`Server`] rejects the tokens that end in this.
pub const FORGED: &str = "AAAAAAAA";

pub fn name(text: &str) -> TenantName {
    text.parse().unwrap()
}

pub fn marks(generation: u64, ingested: Mark, durable: Mark) -> Marks {
    Marks { generation: Generation(generation), ingested, durable, horizon: Lsn(0) }
}

/// Fails the test, where it would otherwise hang.
pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.expect("it never happened")
}

/// Lets the runtime's clock follow the real one, except while the process is not running.
#[expect(clippy::disallowed_methods, reason = "it drives Tokio's clock by the real one")]
pub fn stop_the_clock_during_stalls() -> AbortOnDropHandle<()> {
    const LONGEST_STEP: Duration = Duration::from_millis(5);
    tokio::time::pause();
    AbortOnDropHandle::new(tokio::spawn(async {
        let mut last = std::time::Instant::now();
        loop {
            let before = std::mem::replace(&mut last, std::time::Instant::now());
            tokio::time::advance((last - before).min(LONGEST_STEP)).await;
        }
    }))
}

/// A request that a [`Server`] has received.
pub struct Asked {
    pub target: Target,
    pub wait_ms: u32,
    pub operation: Operation,
    /// Which of the server's connections it came on.
    pub connection: usize,
    pub id: u64,
    /// An empty message closes the connection.
    socket: mpsc::UnboundedSender<Bytes>,
}

impl Asked {
    pub fn send_raw(&self, bytes: &[u8]) {
        self.socket.send(Bytes::copy_from_slice(bytes)).ok();
    }

    pub fn hang_up(&self) {
        self.send_raw(&[]);
    }

    pub fn answer(&self, response: Response) {
        self.send_raw(&frame(self.id, response));
    }

    /// Answers with `sent`, whose body the network turns into that of `received`.
    pub fn answer_garbled(&self, sent: Response, received: Response) {
        let [sent, received] = [sent, received].map(|response| frame(self.id, response));
        self.send_raw(&[&sent[..Header::BYTES], &received[Header::BYTES..]].concat());
    }

    pub fn refuse(&self, error: Error) {
        self.answer(Response::Refused { error, marks: None });
    }

    pub fn conflict(&self, marks: Marks) {
        self.answer(Response::Refused { error: Error::conflict("not here"), marks: Some(marks) });
    }

    /// Fills each page with the low byte of its number. Odd pages have waited on the store.
    pub fn serve(&self, generation: u64) {
        self.serve_with(generation, 0);
    }

    /// The same, with `flags` set for every page.
    pub fn serve_with(&self, generation: u64, flags: u8) {
        let Operation::Read { pages, .. } = &self.operation else { panic!("{:?}", self.operation) };
        let mut slots = Vec::new();
        for page in pages {
            slots.push(page.0 as u8 & Pages::WAITED_ON_STORE | flags);
            slots.extend([page.0 as u8; PAGE_BYTES]);
        }
        self.answer(Response::Pages(Pages::new(Generation(generation), slots.into()).unwrap()));
    }
}

pub fn frame(id: u64, response: Response) -> BytesMut {
    let mut frame = BytesMut::new();
    let rest = response.encode(id, &mut frame);
    frame.extend_from_slice(&rest);
    frame
}

/// Answers pings and checks of the owner by itself. Dropping it closes its sockets, as a crash would.
pub struct Server {
    pub address: String,
    asked: mpsc::UnboundedReceiver<Asked>,
    frozen: watch::Sender<bool>,
    /// What a head check would find.
    pub is_replaced: watch::Sender<bool>,
    pub pings: watch::Receiver<usize>,
    _listening: AbortOnDropHandle<()>,
}

#[derive(Clone)]
struct Wiring {
    asked: mpsc::UnboundedSender<Asked>,
    frozen: watch::Receiver<bool>,
    is_replaced: watch::Receiver<bool>,
    pings: watch::Sender<usize>,
}

impl Server {
    pub async fn start() -> Server {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (sender, asked) = mpsc::unbounded_channel();
        let (frozen, (counter, pings)) = (watch::Sender::new(false), watch::channel(0));
        let is_replaced = watch::Sender::new(false);
        let wiring = Wiring {
            asked: sender,
            is_replaced: is_replaced.subscribe(),
            frozen: frozen.subscribe(),
            pings: counter,
        };
        let listening = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((socket, _)) = listener.accept().await {
                connections.spawn(converse(socket, connections.len(), wiring.clone()));
            }
        });
        Server {
            address,
            asked,
            frozen,
            is_replaced,
            pings,
            _listening: AbortOnDropHandle::new(listening),
        }
    }

    pub async fn next(&mut self) -> Asked {
        soon(self.asked.recv()).await.unwrap()
    }

    pub fn has_requests(&self) -> bool {
        !self.asked.is_empty()
    }

    /// Like a stopped process, a frozen server accepts connections, but reads and writes nothing.
    pub fn freeze(&self, frozen: bool) {
        self.frozen.send_replace(frozen);
    }
}

async fn converse(mut socket: TcpStream, connection: usize, mut wiring: Wiring) -> Option<()> {
    let (sender, mut outgoing) = mpsc::unbounded_channel::<Bytes>();
    let (mut buffer, mut greeting) = (BytesMut::new(), GREETING.map(|_| 0));
    socket.set_nodelay(true).ok()?;
    wiring.frozen.wait_for(|frozen| !frozen).await.ok()?;
    socket.write_all(&GREETING).await.ok()?;
    socket.read_exact(&mut greeting).await.ok()?;
    assert_eq!(greeting, GREETING);
    loop {
        wiring.frozen.wait_for(|frozen| !frozen).await.ok()?;
        while let Some(received) = Frame::split_from(&mut buffer).unwrap() {
            let (id, socket) = (received.id, sender.clone());
            match Request::decode(&received).unwrap() {
                Request::Tenant { target, operation: Operation::CheckOwner { .. }, .. } => {
                    let answer = match *wiring.is_replaced.borrow() {
                        true => Response::Refused { error: Error::moved("replaced"), marks: None },
                        false => Response::Marks(Marks {
                            generation: target.generation,
                            ..Marks::default()
                        }),
                    };
                    socket.send(frame(id, answer).freeze()).ok()?;
                }
                Request::Tenant { target, wait_ms, operation } => {
                    let asked = Asked { target, wait_ms, operation, connection, id, socket };
                    wiring.asked.send(asked).ok()?;
                }
                Request::Token(token) if token.expose().ends_with(FORGED) => {
                    let error = Error::unauthorized("forged");
                    socket
                        .send(frame(id, Response::Refused { error, marks: None }).freeze())
                        .ok()?;
                }
                Request::Ping | Request::Token(_) | Request::Cluster(_) => {
                    socket.send(frame(id, Response::Pong).freeze()).ok()?;
                    wiring.pings.send_modify(|count| *count += 1);
                }
            }
        }
        buffer.reserve(64 << 10);
        tokio::select! {
            bytes = outgoing.recv() => {
                socket.write_all(&bytes.filter(|bytes| !bytes.is_empty())?).await.ok()?;
            }
            count = socket.read_buf(&mut buffer) => count.ok().filter(|&count| count > 0).map(drop)?,
        }
    }
}

/// Serves HTTP until the handle is dropped, and returns its base URL.
pub async fn serve_http(router: Router) -> (String, AbortOnDropHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let serving = tokio::spawn(async { axum::serve(listener, with_crcs(router)).await.unwrap() });
    (url, AbortOnDropHandle::new(serving))
}

#[derive(Default)]
pub struct Directory {
    pub routes: HashMap<TenantName, Route>,
    pub is_down: bool,
    pub cluster: Option<ClusterId>,
    /// The answer to every lookup, if it is set.
    pub refusal: Option<Error>,
    pub lookups: usize,
    /// The query of the last lookup.
    pub query: String,
}

pub struct Controller {
    pub url: String,
    pub directory: Arc<watch::Sender<Directory>>,
    _serving: AbortOnDropHandle<()>,
}

impl Controller {
    /// Starts one that answers lookups, and whatever `more` answers.
    pub async fn start(more: Router) -> Controller {
        let directory = Arc::new(watch::Sender::new(Directory::default()));
        let shared = directory.clone();
        let look_up = async move |RawQuery(query),
                                  Query(named): Query<ClusterQuery>,
                                  Json(names): Json<Vec<TenantName>>| {
            shared.send_modify(|directory| {
                directory.lookups += 1;
                directory.query = query.unwrap_or_default();
            });
            let directory = shared.borrow();
            let foreign = directory.cluster.and_then(|own| named.check(own).err());
            if let Some(refusal) = directory.refusal.clone().or(foreign) {
                return Err(
                    (StatusCode::BAD_REQUEST, Json(ErrorBody::from(refusal))).into_response()
                );
            }
            let routes = names.iter().filter_map(|name| directory.routes.get(name).cloned());
            let routes = Json(routes.collect::<Vec<_>>());
            if directory.is_down {
                Err(StatusCode::BAD_GATEWAY.into_response())
            } else {
                Ok(routes)
            }
        };
        let (url, _serving) = serve_http(more.route("/v1/routes", post(look_up))).await;
        Controller { url, directory, _serving }
    }

    pub fn set(&self, route: Route) {
        self.directory.send_modify(|directory| {
            directory.routes.insert(route.tenant.clone(), route);
        });
    }

    pub fn client(&self, options: ClientOptions) -> Client {
        Client::new(&self.url, options).unwrap().with_deadline(PATIENCE)
    }
}

pub fn route(tenant: &str, address: &str, generation: u64) -> Route {
    Route {
        cluster: ClusterId(1),
        tenant: name(tenant),
        incarnation: Incarnation(1),
        generation: Generation(generation),
        server: ServerId(0),
        address: address.to_owned(),
        url: address.to_owned(),
    }
}

/// The tenant `t` in generation 1 on one server.
pub struct Scene {
    pub controller: Controller,
    pub server: Server,
    pub client: Client,
    pub tenant: Tenant,
}

impl Scene {
    pub async fn new() -> Scene {
        Scene::with(ClientOptions::default()).await
    }

    pub async fn with(options: ClientOptions) -> Scene {
        let (controller, server) = (Controller::start(Router::new()).await, Server::start().await);
        controller.set(route("t", &server.address, 1));
        let client = controller.client(options);
        Scene { tenant: client.tenant(&name("t")), controller, server, client }
    }

    /// Gives `t` to a new server, tells only the controller, and returns the old server.
    pub async fn replace_server(&mut self, generation: u64) -> Server {
        let new = Server::start().await;
        self.controller.set(route("t", &new.address, generation));
        std::mem::replace(&mut self.server, new)
    }
}
