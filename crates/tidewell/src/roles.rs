//! Runs one role until it is told to stop. Each prints `ready URL` once it listens.

use std::io::ErrorKind;

use anyhow::Result;
use tidewell_emulator::{Emulator, StartError};
use tidewell_net::acquire_when_released;

use crate::output::announce_ready;
use crate::panics::abort_on_panic;
use crate::signals::shutdown_token;

pub fn server(config: tidewell_server::Config) -> Result<()> {
    abort_on_panic();
    crate::allocator::fit_to(config.memory_mb());
    Ok(tidewell_server::run(config, crate::allocator::HEAP, announce_ready, shutdown_token()?)?)
}

pub async fn controller(config: tidewell_controller::Config) -> Result<()> {
    abort_on_panic();
    crate::allocator::do_without_huge_pages();
    Ok(tidewell_controller::run(config, announce_ready, shutdown_token()?).await?)
}

pub async fn emulator(config: tidewell_emulator::Config) -> Result<()> {
    abort_on_panic();
    let shutdown = shutdown_token()?;
    let is_in_use = |why: &StartError| match why {
        StartError::Listen(_, why) => why.kind() == ErrorKind::AddrInUse,
        other => matches!(other, StartError::DirectoryInUse(_)),
    };
    let emulator = acquire_when_released(|| Emulator::bind(config.clone()), is_in_use).await?;
    announce_ready(emulator.url());
    emulator.serve(shutdown).await;
    Ok(())
}
