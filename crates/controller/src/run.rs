//! Starts the controller's three activities (saving, converging, answering) and stops them together.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::ListenerExt;
use tidewell_protocol::serving::listen;
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::api::{Api, router};
use crate::census::take_census;
use crate::config::{Config, Timing};
use crate::converge::Converger;
use crate::embedded::Embedded;
use crate::ledger::Ledger;
use crate::lifecycle::Lifecycle;
use crate::metrics::Metrics;
use crate::placement::Placement;
use crate::probe::keep_probing;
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
    /// Its address cannot be had.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// It cannot call servers.
    #[error("cannot make an HTTP client: {0}")]
    Http(reqwest::Error),
}

/// Runs a controller on its embedded database until `shutdown`. `on_ready` gets its base URL.
pub async fn run(
    config: Config,
    on_ready: impl FnOnce(&str),
    shutdown: CancellationToken,
) -> Result<(), RunError> {
    let storage = Embedded::open(&config.dir)?;
    let (listener, address) =
        listen(config.listen).map_err(|why| RunError::Listen(config.listen, why))?;
    on_ready(&config.advertise_url.unwrap_or_else(|| format!("http://{address}")));
    serve(storage, listener, config.timing, shutdown).await
}

/// Runs a controller on any storage until `shutdown`, or until the storage fails.
pub async fn serve(
    mut storage: impl Storage,
    listener: TcpListener,
    timing: Timing,
    shutdown: CancellationToken,
) -> Result<(), RunError> {
    let closed = shutdown.child_token();
    let placement = Placement::new(storage.load().await?, timing, Instant::now());
    let ledger = Arc::new(Ledger::new(placement, closed.clone()));
    let servers = Servers::new().map_err(RunError::Http)?;
    let metrics = Arc::<Metrics>::default();

    let converger =
        Converger { ledger: ledger.clone(), servers: servers.clone(), metrics: metrics.clone() };
    let lifecycle = Lifecycle { ledger: ledger.clone(), servers: servers.clone(), timing };
    let listener = listener.tap_io(|stream| _ = stream.set_nodelay(true));
    let http = axum::serve(listener, router(Api { lifecycle, metrics }))
        .with_graceful_shutdown(closed.clone().cancelled_owned());
    let answering = async {
        tokio::select! {
            _ = http => {}
            () = async { closed.cancelled().await; sleep(FAREWELL).await } => {}
        }
    };
    let converging = closed.run_until_cancelled(async {
        tokio::join!(
            converger.run(),
            keep_probing(&ledger, &servers, timing.silence),
            take_census(&ledger, &servers, timing.silence)
        )
    });
    let (saving, ..) = tokio::join!(ledger.keep_saving(storage), converging, answering);
    Ok(saving?)
}
