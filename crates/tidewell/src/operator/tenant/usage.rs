//! `tidewell tenant usage`.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_client::Client;
use tidewell_protocol::http::TenantUsage;
use tidewell_types::{Error, TenantName};

use crate::output::{Format, size, table};

const SAVES_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// The tenant [default: all of them]
    tenant: Option<TenantName>,
    /// Save the counts first, which takes a PUT for each tenant that has been used since its last one
    #[arg(long)]
    save: bool,
}

pub async fn run(client: &Client, Args { tenant, save }: Args, format: Format) -> Result<()> {
    if let Some(name) = tenant {
        let tenant = client.tenant(&name);
        let usage = if save { tenant.save_usage().await? } else { tenant.usage().await? };
        return format.print(&usage, describe(std::slice::from_ref(&usage)));
    }
    let mut all = client.usage().await?;
    let is_due = |it: &&mut TenantUsage| save && it.unsaved.is_worth_saving();
    let saves = all.tenants.iter_mut().filter(is_due).map(async |usage| {
        client.tenant(&usage.tenant).save_usage().await.map(|saved| *usage = saved)
    });
    stream::iter(saves).buffer_unordered(SAVES_AT_ONCE).try_collect::<()>().await?;
    format.print(&all, describe(&all.tenants))?;
    let Some(first) = all.unavailable.first() else { return Ok(()) };
    let count = all.unavailable.len();
    Err(Error::unavailable(format!("the list lacks {count} of the tenants, such as {first}"))
        .into())
}

fn describe(tenants: &[TenantUsage]) -> String {
    let rows = tenants.iter().map(|usage @ TenantUsage { saved, unsaved, .. }| {
        [
            usage.tenant.to_string(),
            saved.reads.to_string(),
            size(saved.log_bytes),
            saved.store_requests.to_string(),
            usage.logical_bytes.map_or("-".into(), size),
            size(usage.stored_bytes),
            unsaved.reads.to_string(),
            size(unsaved.log_bytes),
        ]
    });
    table(
        [
            "TENANT",
            "READS",
            "LOG",
            "STORE REQUESTS",
            "LOGICAL",
            "STORED",
            "UNSAVED READS",
            "UNSAVED LOG",
        ],
        rows,
    )
}
