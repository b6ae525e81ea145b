//! `tidewell tenant expiry`, and `--expires` on a branch.

use std::num::NonZeroU64;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use tidewell_client::{Client, Tenant};
use tidewell_protocol::http::TenantState;
use tidewell_types::{Error, TenantName, TenantSettings};

#[derive(clap::Args)]
pub struct Args {
    /// The branch
    tenant: TenantName,
    /// When to delete it: after a duration such as 2h, at 2030-01-31T12:00:00Z, or never
    #[arg(value_parser = parse)]
    when: Expiry,
}

/// A time in milliseconds since 1970, or `None` for never.
#[derive(Clone, Copy)]
pub struct Expiry(Option<NonZeroU64>);

pub fn parse(text: &str) -> Result<Expiry, &'static str> {
    if text == "never" {
        return Ok(Expiry(None));
    }
    let now = SystemTime::now();
    let after = humantime::parse_duration(text).ok().and_then(|after| now.checked_add(after));
    let time = after.or(humantime::parse_rfc3339(text).ok()).filter(|&time| time > now);
    let unix_ms =
        time.and_then(|it| it.duration_since(UNIX_EPOCH).ok()?.as_millis().try_into().ok());
    unix_ms
        .map(|unix_ms| Expiry(NonZeroU64::new(unix_ms)))
        .ok_or("give a duration such as 2h, a future time such as 2030-01-31T12:00:00Z, or `never`")
}

pub async fn run(client: &Client, Args { tenant, when }: Args) -> Result<TenantState> {
    Ok(set(&client.tenant(&tenant), when).await?)
}

pub async fn set(tenant: &Tenant, Expiry(expires_unix_ms): Expiry) -> Result<TenantState, Error> {
    tenant.update_settings(|it| Ok(TenantSettings { expires_unix_ms, ..it })).await
}
