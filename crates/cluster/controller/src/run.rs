//! Starts a controller and stops it.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tidewell_auth::serving::{
    AccessConfig, AccessError, AuthMiddleware, Budget, ConnectionLimiter, HTTP_CONNECTION_BYTES,
    ServerKeys,
};
use tidewell_net::{HttpError, Listener, Network, acquire_when_released};
use tidewell_protocol::serving::VERSION;
use tidewell_resources::Clocks;
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::candidate::Candidate;
use crate::claimant::Claimant;
use crate::config::{Config, Policy};
use crate::embedded::Embedded;
use crate::etcd::Etcd;
use crate::front::{Front, Role, router};
use crate::metrics::Metrics;
use crate::servers::Servers;
use crate::storage::{Storage, StorageError};
use crate::succession::LeadershipTransfer;

/// How long a stopping controller waits for its last answers to be taken.
const FAREWELL: Duration = Duration::from_secs(1);
/// A controller has 1 GB, of which its records need little.
const MOST_CONNECTIONS: u64 = (800 << 20) / HTTP_CONNECTION_BYTES;
/// Memory for bodies. Half of it passes the largest append, which is read before it is redirected.
const ARRIVING_BYTES: u64 = 256 << 20;

/// Why the controller could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// Its keys are wrong, or too few.
    #[error(transparent)]
    Access(#[from] AccessError),
    /// Its records cannot be kept.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// It was given no place for its records, or two.
    #[error("give the controller either --dir or --etcd")]
    NoStorage,
    /// Its address cannot be had.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// Its threads cannot be made.
    #[error("cannot start threads: {0}")]
    Threads(io::Error),
    /// It cannot call servers.
    #[error("cannot make an HTTP client: {0}")]
    Http(HttpError),
}

/// Runs a controller until `shutdown`. `on_ready` gets its base URL.
pub async fn run(
    config: Config,
    on_ready: impl FnOnce(&str),
    shutdown: CancellationToken,
) -> Result<(), RunError> {
    let (keys, network) =
        ServerKeys::open(&config.access, &[(config.listen, config.advertise_url.as_deref())])?;
    keys.check_urls(&config.advertise_url)?;
    let storage: Box<dyn Storage> = match (config.etcd, &config.dir) {
        (Some(members), None) => {
            let AccessConfig { tls_cert, tls_key, tls_ca, .. } = config.access;
            let network = Etcd::network(&members, tls_cert.zip(tls_key), tls_ca);
            let network = network.map_err(AccessError::from)?;
            let etcd = Etcd::new(&network, members, &config.etcd_prefix, config.lease_seconds);
            Box::new(etcd.map_err(RunError::Http)?.with_clocks(Clocks::SYSTEM))
        }
        (None, Some(dir)) => {
            let is_in_use = |why: &_| matches!(why, StorageError::InUse(_));
            Box::new(acquire_when_released(|| async { Embedded::open(dir) }, is_in_use).await?)
        }
        _ => return Err(RunError::NoStorage),
    };
    let listener = network.listen_when_released(config.listen, &Handle::current()).await;
    let listener = listener.map_err(|why| RunError::Listen(config.listen, why))?;
    let url = config.advertise_url.unwrap_or_else(|| keys.url_of(listener.address()));
    on_ready(&url);
    tracing::info!(version = VERSION, "the controller has started");
    let policy = Policy {
        timing: config.timing,
        store: config.store,
        cluster_id: config.cluster_id,
        seed: RandomState::new().hash_one(&url),
        clock: Arc::new(|| tidewell_auth::system_clock().as_millis() as u64),
        machine_clocks: Clocks::SYSTEM,
    };
    let clients = Builder::new_multi_thread().thread_name("clients").enable_all().build();
    let clients = clients.map_err(RunError::Threads)?;
    let port = Port { listener, url, clients: clients.handle().clone() };
    let served = serve(storage, network, keys, port, policy, shutdown).await;
    clients.shutdown_background();
    served
}

/// Where a controller is reached.
pub struct Port {
    /// Its one port, for servers and clients alike.
    pub listener: Listener,
    /// The base URL at which they reach that.
    pub url: String,
    /// The runtime that serves clients. Heartbeats and the leader's own work stay on the caller's.
    pub clients: Handle,
}

/// Runs a controller until `shutdown` or until the storage fails.
pub async fn serve(
    mut storage: Box<dyn Storage>,
    network: Network,
    keys: ServerKeys,
    Port { listener, url, clients }: Port,
    policy: Policy,
    shutdown: CancellationToken,
) -> Result<(), RunError> {
    let role = watch::Sender::new(Role::Undecided("it is starting".into()));
    let metrics = Arc::new(Metrics { keys: keys.clone(), ..Metrics::default() });
    let is_alone = storage.offer_board().is_none();
    let claimant =
        Arc::new(Mutex::new(Claimant::new(policy.cluster_id, is_alone, storage.identity())));
    let front = Front {
        claimant: claimant.clone(),
        role: role.subscribe(),
        metrics: Arc::clone(&metrics),
        cluster: policy.cluster_id,
        revocations: storage.revocation_reader(),
    };
    let servers = Servers::new(&network, keys.credentials.clone()).map_err(RunError::Http)?;
    let stopped = shutdown.child_token();
    let url = url.trim_end_matches('/').to_owned();
    // The other half is for its calls to servers, and for its records.
    let open_files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let connections = MOST_CONNECTIONS.min(open_files / 2) as usize;
    let most_held_lookups = connections / 2;
    let succession = LeadershipTransfer {
        board: storage.offer_board(),
        servers: servers.clone(),
        keys: keys.clone(),
        timing: policy.timing,
    };
    let answering_offers = succession.clone().keep_answering_offers(role.subscribe());
    let _answering_offers = AbortOnDropHandle::new(tokio::spawn(answering_offers));
    let candidate = Candidate {
        succession,
        claimant,
        url,
        policy,
        servers,
        metrics,
        role,
        stopped: stopped.clone(),
        most_held_lookups,
    };

    let limiter = ConnectionLimiter::new(connections);
    let _renewing = AbortOnDropHandle::new(tokio::spawn(keys.clone().keep_renewing()));
    let middleware = AuthMiddleware {
        router: router(front),
        keys,
        limiter,
        arriving: Budget::new(ARRIVING_BYTES),
        keeps_large_bodies_of_tenants: false,
    };
    // It has a task of its own, so that the leader's work keeps no heartbeat from being accepted.
    let http = middleware.serve_apart(clients, listener, stopped.clone());
    let http = AbortOnDropHandle::new(tokio::spawn(http));
    let answering = async {
        tokio::select! {
            _ = http => {}
            () = async { stopped.cancelled().await; sleep(FAREWELL).await } => {}
        }
    };
    let (standing, ()) = tokio::join!(candidate.keep_standing(&mut *storage), answering);
    Ok(standing?)
}
