//! `tidewell tenant usage`.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, stream};
use tidewell_client::Client;
use tidewell_protocol::http::TenantUsage;
use tidewell_protocol::listing::Gaps;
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
    let mut all = client.partial_usage().await?;
    let unsaved = if save { save_all(client, &mut all.tenants).await } else { BTreeMap::new() };
    format.print(&all, describe(&all.tenants))?;
    let listed = Gaps { unavailable: all.unavailable, unscanned: all.unscanned }.check_none();
    let Some((first, why)) = unsaved.first_key_value() else { return Ok(listed?) };
    let mut message = format!(
        "the usage of {} of the tenants may not be saved, such as {first} ({why})",
        unsaved.len()
    );
    message.extend(listed.err().map(|gaps| format!("; {}", gaps.message)));
    Err(Error::unavailable(message).into())
}

/// Saves every tenant that has been used, whatever happens to the others. Returns the failures.
async fn save_all(client: &Client, tenants: &mut [TenantUsage]) -> BTreeMap<TenantName, Error> {
    let due = tenants.iter_mut().filter(|it| it.unsaved.is_worth_saving());
    let saves = due.map(async |usage| {
        let saved = client.tenant(&usage.tenant).save_usage().await;
        saved.map(|saved| *usage = saved).err().map(|why| (usage.tenant.clone(), why))
    });
    stream::iter(saves).buffer_unordered(SAVES_AT_ONCE).flat_map(stream::iter).collect().await
}

fn describe(tenants: &[TenantUsage]) -> String {
    let rows = tenants.iter().map(|usage @ TenantUsage { saved, unsaved, .. }| {
        [
            usage.tenant.to_string(),
            saved.reads.to_string(),
            saved.other_requests.to_string(),
            size(saved.log_bytes),
            saved.commits.to_string(),
            saved.store_requests.to_string(),
            usage.logical_bytes.map_or("-".into(), size),
            size(usage.stored_bytes),
            size(usage.own_bytes),
            unsaved.reads.to_string(),
            size(unsaved.log_bytes),
        ]
    });
    table(
        [
            "TENANT",
            "READS",
            "OTHER REQUESTS",
            "LOG",
            "COMMITS",
            "STORE REQUESTS",
            "LOGICAL",
            "STORED",
            "OWN",
            "UNSAVED READS",
            "UNSAVED LOG",
        ],
        rows,
    )
}
