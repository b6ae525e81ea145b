//! `tidewell tenant changed-pages`.

use std::time::Duration;

use anyhow::{Result, bail};
use tidewell_client::{Client, Position};
use tidewell_protocol::http::JsonChangedPages;
use tidewell_types::{Generation, Lsn, TenantName};

use crate::output::{Format, table};

#[derive(clap::Args)]
pub struct Args {
    /// The tenant
    tenant: TenantName,
    /// Count the entries above this position
    #[arg(long, value_name = "POSITION")]
    after: Lsn,
    /// Fail unless the tenant still has this generation, and so the same log up to --after
    #[arg(long, value_name = "GENERATION")]
    after_generation: Option<u64>,
    /// Count them up to this position [default: the newest]
    #[arg(long, value_name = "POSITION")]
    through: Option<Lsn>,
    /// Wait this long for an entry above --after, such as 30s
    #[arg(long, value_name = "TIME", conflicts_with = "through", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
}

pub async fn run(client: &Client, args: Args, format: Format) -> Result<()> {
    let tenant = client.tenant(&args.tenant);
    let after =
        Position { lsn: args.after, generation: Generation(args.after_generation.unwrap_or(0)) };
    let changed = match args.through {
        Some(through) => tenant.changed_pages(after, through).await?,
        None => tenant.wait_for_changed_pages(after, args.wait.unwrap_or_default()).await?,
    };
    let text = match &changed.pages {
        Ok(pages) => table(["PAGE"], pages.iter().map(|page| [page.to_string()])),
        Err(unlisted) => bail!("the changed pages cannot be listed: {unlisted}"),
    };
    format.print(&JsonChangedPages::from(changed), text)
}
