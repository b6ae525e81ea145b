//! Runs one role until it is told to stop. Each prints `ready URL` once it listens.

use std::io::ErrorKind;

use anyhow::Result;
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};
use tidewell_emulator::{Emulator, StartError};
use tidewell_net::acquire_when_released;

use crate::output::announce_ready;
use crate::panics::abort_on_panic;
use crate::signals::shutdown_token;

/// A table for this many takes half a megabyte.
const MOST_EXPECTED_DESCRIPTORS: u64 = 1 << 16;

pub fn server(config: tidewell_server::Config) -> Result<()> {
    abort_on_panic();
    make_room_for_descriptors();
    crate::allocator::fit_to(config.memory_mb());
    Ok(tidewell_server::run(config, crate::allocator::HEAP, announce_ready, shutdown_token()?)?)
}

pub async fn controller(config: tidewell_controller::Config) -> Result<()> {
    abort_on_panic();
    make_room_for_descriptors();
    crate::allocator::do_without_huge_pages();
    Ok(tidewell_controller::run(config, announce_ready, shutdown_token()?).await?)
}

pub async fn emulator(config: tidewell_emulator::Config) -> Result<()> {
    abort_on_panic();
    make_room_for_descriptors();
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

/// Linux doubles a process's table of descriptors as it fills, and each time stops every thread that
/// opens one for tens of milliseconds. That would be in the midst of a takeover, so it is done now.
fn make_room_for_descriptors() {
    let open_files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let highest = open_files.min(MOST_EXPECTED_DESCRIPTORS).saturating_sub(1);
    _ = fcntl_dupfd_cloexec(std::io::stderr(), highest as i32);
}
