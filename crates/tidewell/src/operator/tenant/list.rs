//! `tidewell tenant list`. It asks only the controller, so it is quick however many there are.

use anyhow::Result;
use tidewell_client::Client;
use tidewell_protocol::http::Route;
use tidewell_protocol::listing::Listing;
use tidewell_types::ServerId;

use crate::operator::node;
use crate::output::{Format, table, utc_time};

#[derive(clap::Args)]
pub struct Args {
    /// Only those with this in their names
    text: Option<String>,
    /// Only those of this server
    #[arg(long, value_parser = node::number)]
    server: Option<ServerId>,
    /// List the deleted tenants that can still be undeleted
    #[arg(long, conflicts_with = "server")]
    deleted: bool,
}

pub async fn run(client: &Client, args: Args, format: Format) -> Result<()> {
    let Args { text, server, deleted } = args;
    let text = text.unwrap_or_default();
    if deleted {
        return list_deleted(client, &text, format).await;
    }
    let Listing { listed: mut routes, gaps } = client.partial_tenants().await?;
    routes.retain(|it| it.tenant.as_str().contains(&text) && server.is_none_or(|n| n == it.server));
    let rows = routes.iter().map(|Route { tenant, server, generation, address, .. }| {
        [tenant.to_string(), server.to_string(), generation.to_string(), address.clone()]
    });
    format.print(&routes, table(["TENANT", "SERVER", "GENERATION", "ADDRESS"], rows))?;
    Ok(gaps.check_none()?)
}

async fn list_deleted(client: &Client, text: &str, format: Format) -> Result<()> {
    let Listing { listed: mut deleted, gaps } = client.partial_deleted_tenants().await?;
    deleted.retain(|it| it.tenant.as_str().contains(text));
    let rows = deleted.iter().flat_map(|name| {
        let states = name.retired.iter();
        states.map(|it| {
            [
                name.tenant.to_string(),
                it.index.to_string(),
                utc_time(it.expires_unix_ms),
                it.incarnation.to_string(),
            ]
        })
    });
    format.print(&deleted, table(["TENANT", "INDEX", "KEPT UNTIL", "INCARNATION"], rows))?;
    Ok(gaps.check_none()?)
}
