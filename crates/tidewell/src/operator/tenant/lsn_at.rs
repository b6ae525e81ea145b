//! `tidewell tenant lsn-at`.

use std::time::SystemTime;

use anyhow::{Context, Result};
use tidewell_client::Client;
use tidewell_protocol::http::LsnAt;
use tidewell_types::{TenantName, unix_seconds};

use crate::output::Format;

#[derive(clap::Args)]
pub struct Args {
    /// The tenant
    tenant: TenantName,
    /// "now", "10m ago", 2030-01-31T12:00:00Z, or seconds since 1970
    time: String,
}

pub async fn run(client: &Client, Args { tenant, time }: Args, format: Format) -> Result<()> {
    let seconds = unix_seconds(&time, SystemTime::now()).with_context(|| {
        format!("{time:?} is not a time; try \"10m ago\" or 2030-01-31T12:00:00Z")
    })?;
    let lsn = client.tenant(&tenant).lsn_at(seconds).await?;
    format.print(&LsnAt { lsn }, lsn)
}
