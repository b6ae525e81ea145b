//! `tidewell tenant retention`.

use std::time::Duration;

use anyhow::Result;
use tidewell_client::Client;
use tidewell_protocol::http::TenantState;
use tidewell_types::{Error, Retention, TenantName, TenantSettings};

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
pub struct Keep {
    /// Keep this much history, such as 7d; a new tenant keeps 30d
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    keep: Option<Duration>,
    /// Keep this many positions behind the durable one, and at least --keep [default: 7d]
    #[arg(long, value_name = "COUNT")]
    keep_positions: Option<u64>,
}

impl Keep {
    pub fn retention(&self) -> Option<Retention> {
        match (self.keep_positions, self.keep.map(|time| time.as_secs())) {
            (Some(positions), Some(min_seconds)) => {
                Some(Retention::Positions { positions, min_seconds })
            }
            (Some(positions), None) => Some(Retention::positions(positions)),
            (None, seconds) => seconds.map(Retention::Seconds),
        }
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
    let update = |present: TenantSettings| {
        // The user has agreed to give up only the history of the retention that was read.
        if present.retention != state.settings.retention
            && !keeps_as_much(retention, present.retention)
        {
            let kept = describe(present.retention);
            return Err(Error::conflict(format!("the retention has just been set to {kept}")));
        }
        Ok(TenantSettings { retention, ..present })
    };
    Ok(tenant.update_settings(update).await?)
}

fn keeps_as_much(new: Retention, old: Retention) -> bool {
    let positions = |retention| match retention {
        Retention::Seconds(_) => 0,
        Retention::Positions { positions, .. } => positions,
    };
    new.min_seconds() >= old.min_seconds() && positions(new) >= positions(old)
}

pub fn describe(retention: Retention) -> String {
    const DAY: u64 = 24 * 60 * 60;
    let period = match retention.min_seconds() {
        seconds if seconds % DAY == 0 => format!("{}d", seconds / DAY),
        seconds => humantime::Duration::from(Duration::from_secs(seconds)).to_string(),
    };
    match retention {
        Retention::Seconds(_) => period,
        Retention::Positions { positions, min_seconds: 0 } => format!("{positions} positions"),
        Retention::Positions { positions, .. } => {
            format!("{positions} positions, and at least {period}")
        }
    }
}
