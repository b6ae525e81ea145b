//! Runs one role until it is told to stop. Each prints `ready URL` once it listens.

use anyhow::Result;
use tidewell_emulator::Emulator;

use crate::output::announce_ready;
use crate::panics::abort_on_panic;
use crate::signals::shutdown_token;

pub fn server(config: tidewell_server::Config) -> Result<()> {
    abort_on_panic();
    crate::allocator::fit_to(config.memory_mb);
    Ok(tidewell_server::run(config, announce_ready, shutdown_token()?)?)
}

pub async fn controller(config: tidewell_controller::Config) -> Result<()> {
    abort_on_panic();
    Ok(tidewell_controller::run(config, announce_ready, shutdown_token()?).await?)
}

pub async fn emulator(config: tidewell_emulator::Config) -> Result<()> {
    abort_on_panic();
    let shutdown = shutdown_token()?;
    let emulator = Emulator::bind(config).await?;
    announce_ready(emulator.url());
    emulator.serve(shutdown).await;
    Ok(())
}
