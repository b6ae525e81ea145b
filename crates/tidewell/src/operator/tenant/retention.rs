//! `tidewell tenant retention`.

use std::time::Duration;

use anyhow::Result;
use tidewell_client::Client;
use tidewell_protocol::http::TenantState;
use tidewell_types::{Retention, TenantName, TenantSettings};

use crate::operator::confirm::Confirm;

#[derive(clap::Args)]
pub struct Args {
    /// The tenant
    tenant: TenantName,
    #[command(flatten)]
    keep: Keep,
    #[command(flatten)]
    confirm: Confirm,
}

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct Keep {
    /// Keep this much history, such as 7d; a new tenant keeps 30d
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    keep: Option<Duration>,
    /// Keep this many positions behind the durable one
    #[arg(long, value_name = "COUNT")]
    keep_positions: Option<u64>,
}

impl Keep {
    pub fn retention(&self) -> Option<Retention> {
        let by_time = self.keep.map(|time| Retention::Seconds(time.as_secs()));
        by_time.or(self.keep_positions.map(Retention::Positions))
    }
}

pub async fn run(client: &Client, Args { tenant, keep, confirm }: Args) -> Result<TenantState> {
    let tenant = client.tenant(&tenant);
    let state = tenant.state().await?;
    let Some(retention) = keep.retention() else { return Ok(state) };
    if !keeps_as_much(retention, state.settings.retention) {
        let (name, kept) = (&state.tenant, describe(retention));
        confirm.ask(&format!("{name} will lose its history beyond {kept}, for good."), "yes")?;
    }
    Ok(tenant.set_settings(TenantSettings { retention, ..state.settings }).await?)
}

fn keeps_as_much(new: Retention, old: Retention) -> bool {
    match (new, old) {
        (Retention::Seconds(new), Retention::Seconds(old))
        | (Retention::Positions(new), Retention::Positions(old)) => new >= old,
        _ => false,
    }
}

pub fn describe(retention: Retention) -> String {
    const DAY: u64 = 24 * 60 * 60;
    match retention {
        Retention::Seconds(seconds) if seconds % DAY == 0 => format!("{}d", seconds / DAY),
        Retention::Seconds(seconds) => {
            humantime::Duration::from(Duration::from_secs(seconds)).to_string()
        }
        Retention::Positions(count) => format!("{count} positions"),
    }
}
