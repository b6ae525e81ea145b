//! `tidewell tenant lsn-at`.

use std::time::SystemTime;

use anyhow::{Context, Result};
use tidewell_client::Client;
use tidewell_types::{TenantName, last_unix_ms};

use crate::output::Format;

#[derive(clap::Args)]
pub struct Args {
    /// The tenant
    tenant: TenantName,
    /// "now", "10m ago", 2030-01-31T12:00:00.250Z, or seconds since 1970
    time: String,
}

/// The last Unix millisecond that a time includes.
pub fn parse_time(time: &str) -> Result<u64> {
    last_unix_ms(time, SystemTime::now()).with_context(|| {
        format!("{time:?} is not a time, or lacks a zone; try \"10m ago\", 2030-01-31T12:00:00Z or Unix seconds")
    })
}

pub async fn run(client: &Client, Args { tenant, time }: Args, format: Format) -> Result<()> {
    let unix_ms = parse_time(&time)?;
    let found = client.tenant(&tenant).lsn_at_ms(unix_ms).await?;
    if !found.exact {
        eprintln!("tidewell: this position may be too old: its entries were stored without times");
    }
    format.print(&found, found.lsn)
}
