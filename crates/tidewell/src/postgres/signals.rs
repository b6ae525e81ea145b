//! What signals mean to the command. A stop drops whatever is under way, which removes its temporary
//! files, unless that work has asked to end in its own time. `SIGHUP` is a reload, as to PostgreSQL.

use std::sync::Arc;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio_util::sync::CancellationToken;

use crate::signals::shutdown_token;

/// A signal has stopped the command before its work was done.
#[derive(Debug, thiserror::Error)]
#[error("stopped by a signal")]
pub struct Interrupted;

pub struct Signals {
    pub shutdown: CancellationToken,
    reload: Arc<Notify>,
    stop_is_deferred: Mutex<()>,
}

impl Signals {
    /// Only a server takes over `SIGHUP`, so that `nohup` works for the rest.
    pub fn listen(is_server: bool) -> Result<Signals> {
        let reload = Arc::new(Notify::new());
        if is_server {
            let (mut hangups, reload) = (signal(SignalKind::hangup())?, reload.clone());
            tokio::spawn(async move {
                while hangups.recv().await.is_some() {
                    reload.notify_one();
                }
            });
        }
        Ok(Signals { shutdown: shutdown_token()?, reload, stop_is_deferred: Mutex::new(()) })
    }

    /// Waits for a `SIGHUP`, unless one has come since the last call.
    pub async fn reload(&self) {
        self.reload.notified().await;
    }

    /// While the guard lives, [`Signals::unless_stopped`] lets the work go on.
    pub async fn defer_stop(&self) -> MutexGuard<'_, ()> {
        self.stop_is_deferred.lock().await
    }

    /// Fails with [`Interrupted`] once a stop has been asked for, and is not deferred.
    pub async fn unless_stopped(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let stop = async {
            self.shutdown.cancelled().await;
            self.defer_stop().await
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            _ = stop => Err(Interrupted.into()),
        }
    }
}
