//! Owns the directory and the socket, and gives each S3 request a task of its own.
//!
//! That task outlives the connection, so a request runs even if its sender is gone. Only shutdown
//! cancels it, and when [`Emulator::serve`] returns, nothing touches the directory any more.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::response::IntoResponse;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use s3s::service::S3Service;
use tidewell_protocol::serving::{check_host, check_same_origin};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tracing::instrument::WithSubscriber;

use crate::clock::Clock;
use crate::config::Config;
use crate::faults::InvalidFault;
use crate::peer::user_of_peer;
use crate::routes;
use crate::s3::Backend;
use crate::store::{Durability, FileError, Store, Synced, Unsynced};
use crate::traffic::{CallSlot, ConnectionCut, Traffic, deliver};

/// Thousands of clients may connect at once, and one that does not fit retries only after a second.
const LISTEN_BACKLOG: u32 = 16_384;
/// Connections and open requests together. Past this, a request loses its connection.
const MAX_TASKS: usize = 200_000;
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Why an emulator did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A fault setting is out of range.
    #[error(transparent)]
    Fault(#[from] InvalidFault),
    /// S3 does not allow the bucket's name.
    #[error("`{0}` is not a valid bucket name")]
    BucketName(String),
    /// Another emulator has the directory.
    #[error("another emulator is using {}; stop it, or choose another directory", .0.display())]
    DirectoryInUse(PathBuf),
    /// The directory, or a file in it, cannot be used.
    #[error(transparent)]
    File(#[from] FileError),
    /// It would be open to the network.
    #[error("{0} is beyond loopback, and nothing protects an emulator; that takes --insecure")]
    Exposed(SocketAddr),
    /// The kernel lacks socket diagnostics, so no connection could be let in.
    #[error("cannot tell which user a connection is from: {0}")]
    Users(io::Error),
    /// The address cannot be used.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
}

/// An emulator that has loaded its directory and is listening. Connections wait for [`Self::serve`].
pub struct Emulator {
    listener: TcpListener,
    address: SocketAddr,
    url: String,
    bucket: String,
    only_user: Option<u32>,
    lock: File,
    clock: Clock,
    store: Arc<Store>,
    traffic: Arc<Traffic>,
}

impl Emulator {
    /// Takes the directory and the address. Also raises the process's limit on open files as far
    /// as it may, since every open request needs one or two.
    pub async fn bind(config: Config) -> Result<Self, StartError> {
        let Config {
            dir,
            listen,
            insecure,
            only_user,
            sync,
            bucket,
            seed,
            clock_skew_file,
            faults,
        } = config;
        if !insecure && !listen.ip().to_canonical().is_loopback() {
            return Err(StartError::Exposed(listen));
        }
        faults.validate()?;
        if !s3s::path::check_bucket_name(&bucket) {
            return Err(StartError::BucketName(bucket));
        }
        raise_open_file_limit();
        let lock = lock_directory(&dir)?;
        if only_user.is_some() {
            crate::peer::try_out().map_err(StartError::Users)?;
            let private = Permissions::from_mode(0o700);
            fs::set_permissions(&dir, private).map_err(FileError::at(&dir))?;
        }
        let store = tokio::task::spawn_blocking({
            let dir = dir.clone();
            let durability: Arc<dyn Durability> =
                if sync { Arc::new(Synced) } else { Arc::new(Unsynced) };
            move || Store::open(&dir, durability)
        });
        let store = Arc::new(store.await.map_err(|error| FileError::at(&dir)(error.into()))??);
        let (listener, address) =
            bind(listen).map_err(|error| StartError::Listen(listen, error))?;
        let (url, traffic) = (format!("http://{address}"), Arc::new(Traffic::new(seed, faults)));
        Ok(Self {
            listener,
            address,
            url,
            bucket,
            only_user,
            lock,
            clock: Clock(clock_skew_file),
            store,
            traffic,
        })
    }

    /// The address that it listens on.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Its base URL, for S3 and for [`Control`](crate::Control) alike.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Serves until `shutdown` fires. Requests that are open then, held ones too, are dropped.
    pub async fn serve(self, shutdown: CancellationToken) {
        let Self { listener, address, bucket, only_user, lock, clock, store, traffic, .. } = self;
        let tasks = TaskTracker::new();
        let front = Arc::new(Front {
            routes: TowerToHyperService::new(routes::router(store.clone(), traffic.clone())),
            s3: Backend { clock: clock.clone(), bucket, store, traffic, tasks: tasks.clone() }
                .into_service(),
            tasks: tasks.clone(),
            clock,
            is_on_loopback: address.ip().to_canonical().is_loopback(),
        });
        while let Some(accepted) = shutdown.run_until_cancelled(listener.accept()).await {
            match accepted {
                Ok((socket, peer)) => {
                    let user = || user_of_peer(socket.local_addr()?, peer);
                    if only_user.is_some_and(|only| user().ok() != Some(only)) {
                        tracing::debug!(%peer, "closing a connection of another user");
                        continue;
                    }
                    // A token for each connection, so that requests do not all contend for one.
                    tasks.spawn(front.clone().converse(socket, shutdown.child_token()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY).await;
                }
            }
        }
        drop(listener);
        tasks.close();
        tasks.wait().await;
        // Closing is not enough while a child that is being spawned still shares the descriptor.
        if let Err(error) = lock.unlock() {
            tracing::warn!(%error, "cannot unlock the directory");
        }
    }
}

struct Front {
    routes: TowerToHyperService<axum::Router>,
    s3: S3Service,
    clock: Clock,
    tasks: TaskTracker,
    /// Elsewhere it may go by any name, and its operator has accepted that nothing protects it.
    is_on_loopback: bool,
}

impl Front {
    async fn converse(self: Arc<Self>, socket: TcpStream, shutdown: CancellationToken) {
        if let Err(error) = socket.set_nodelay(true) {
            tracing::debug!(%error, "cannot set TCP_NODELAY");
        }
        let service = service_fn(|request| self.clone().answer(request, shutdown.clone()));
        let connection = hyper::server::conn::http1::Builder::new()
            .serve_connection(TokioIo::new(socket), service);
        if let Some(Err(error)) = shutdown.run_until_cancelled(connection).await {
            tracing::debug!(%error, "a connection ended early");
        }
    }

    async fn answer(
        self: Arc<Self>,
        request: Request<Incoming>,
        shutdown: CancellationToken,
    ) -> Result<Response<Body>, ConnectionCut> {
        let host = if self.is_on_loopback { check_host(request.headers(), &[]) } else { Ok(()) };
        if let Err(refusal) = host.and_then(|()| check_same_origin(request.headers())) {
            return Ok((StatusCode::FORBIDDEN, refusal.message).into_response());
        }
        if routes::claims(&request) {
            let Ok(response) = self.routes.call(request).await;
            return Ok(response);
        }
        if self.tasks.len() >= MAX_TASKS {
            return Err(ConnectionCut);
        }
        let task =
            self.tasks.spawn(shutdown.run_until_cancelled_owned(run(self.s3.clone(), request)));
        let mut reply = task.await.ok().flatten().unwrap_or(Err(ConnectionCut))?;
        // The `Date` that `hyper` would add is cached, and does not follow a clock that is set back.
        if let Ok(date) = self.clock.date().try_into() {
            reply.headers_mut().insert(hyper::header::DATE, date);
        }
        Ok(reply)
    }
}

async fn run(
    s3: S3Service,
    mut request: Request<Incoming>,
) -> Result<Response<Body>, ConnectionCut> {
    let slot = CallSlot::default();
    request.extensions_mut().insert(slot.clone());
    // `s3s` logs every 404, 412 and injected failure as an error, and here they are routine.
    let reply = Service::call(&s3, request).with_subscriber(tracing::Dispatch::none()).await;
    let call = slot.get().cloned();
    match (reply, call) {
        (Ok(reply), Some(call)) => deliver(call, reply).await,
        (Ok(reply), None) => Ok(reply.map(Body::new)),
        (Err(error), _) => {
            tracing::error!(?error, "cannot encode a reply");
            Err(ConnectionCut)
        }
    }
}

fn lock_directory(dir: &Path) -> Result<File, StartError> {
    fs::create_dir_all(dir).map_err(FileError::at(dir))?;
    let path = dir.join("lock");
    let file = File::create(&path).map_err(FileError::at(&path))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(StartError::DirectoryInUse(dir.to_owned())),
        Err(TryLockError::Error(error)) => Err(FileError::at(&path)(error).into()),
    }
}

fn bind(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let address = socket.local_addr()?;
    Ok((socket.listen(LISTEN_BACKLOG)?, address))
}

fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
