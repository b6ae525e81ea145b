//! Turns `SIGTERM` and `SIGINT` into a request to stop.

use std::{process, thread};

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// A token that the first signal cancels. A second signal ends the process at once.
///
/// It has a thread of its own, so that it works however busy the caller's runtimes are.
pub fn shutdown_token() -> Result<CancellationToken> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut terminate, mut interrupt) = {
        let _inside = runtime.enter();
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    let mut next_signal = async move || {
        tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
    };
    let token = CancellationToken::new();
    let shutdown = token.clone();
    let listen = move || {
        runtime.block_on(next_signal());
        shutdown.cancel();
        runtime.block_on(next_signal());
        process::exit(1);
    };
    thread::Builder::new().name("signals".into()).spawn(listen).context("cannot start a thread")?;
    Ok(token)
}
