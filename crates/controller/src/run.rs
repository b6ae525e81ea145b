//! Starts a controller and stops it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidewell_net::{HttpError, Listener, Network};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::candidate::Candidate;
use crate::config::{Config, Timing};
use crate::embedded::Embedded;
use crate::etcd::Etcd;
use crate::front::{Front, Role, router};
use crate::servers::Servers;
use crate::storage::{Storage, StorageError};

/// How long a stopping controller waits for its last answers to be taken.
const FAREWELL: Duration = Duration::from_secs(1);

/// Why the controller could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// Its records cannot be kept.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// It was given no place for its records, or two.
    #[error("give the controller either --dir or --etcd")]
    NoStorage,
    /// Its address cannot be had.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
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
    let network = Network::default();
    let storage: Box<dyn Storage> = match (config.etcd, &config.dir) {
        (Some(members), None) => {
            let etcd = Etcd::new(&network, members, &config.etcd_prefix, config.lease_seconds);
            Box::new(etcd.map_err(RunError::Http)?)
        }
        (None, Some(dir)) => Box::new(Embedded::open(dir)?),
        _ => return Err(RunError::NoStorage),
    };
    let listener =
        network.listen(config.listen).map_err(|why| RunError::Listen(config.listen, why))?;
    let url = config.advertise_url.unwrap_or_else(|| format!("http://{}", listener.address()));
    on_ready(&url);
    serve(storage, network, listener, url, config.timing, shutdown).await
}

/// Runs a controller, which others reach at `url`, until `shutdown` or until the storage fails.
pub async fn serve(
    mut storage: Box<dyn Storage>,
    network: Network,
    listener: Listener,
    url: String,
    timing: Timing,
    shutdown: CancellationToken,
) -> Result<(), RunError> {
    let (role, metrics) =
        (watch::Sender::new(Role::Undecided("it is starting".into())), Arc::default());
    let front = Front { role: role.subscribe(), metrics: Arc::clone(&metrics) };
    let (servers, stopped) =
        (Servers::new(&network).map_err(RunError::Http)?, shutdown.child_token());
    let url = url.trim_end_matches('/').to_owned();
    let candidate = Candidate { url, timing, servers, metrics, role, stopped: stopped.clone() };

    let http = axum::serve(listener, router(front))
        .with_graceful_shutdown(stopped.clone().cancelled_owned());
    let answering = async {
        tokio::select! {
            _ = http => {}
            () = async { stopped.cancelled().await; sleep(FAREWELL).await } => {}
        }
    };
    let (standing, ()) = tokio::join!(candidate.keep_standing(&mut *storage), answering);
    Ok(standing?)
}
