//! `tidewell tenant moves`.

use anyhow::Result;
use tidewell_client::Client;
use tidewell_protocol::http::{MoveInfo, MovesQuery};
use tidewell_types::{ServerId, TenantName};

use crate::operator::node;
use crate::output::{Format, json_name, table, utc_time};

#[derive(clap::Args)]
pub struct Args {
    /// The tenant [default: all of them]
    tenant: Option<TenantName>,
    /// Only those from or to this server
    #[arg(long, value_parser = node::number)]
    server: Option<ServerId>,
    /// How many to list
    #[arg(long, value_name = "COUNT", default_value_t = 50)]
    limit: usize,
}

pub async fn run(
    client: &Client,
    Args { tenant, server, limit }: Args,
    format: Format,
) -> Result<()> {
    let found = client.moves(&MovesQuery { tenant, server, limit: Some(limit) }).await?;
    let rows = found.moves.iter().map(|MoveInfo { unix_ms, tenant, from, to, reason, .. }| {
        [
            utc_time(*unix_ms),
            tenant.to_string(),
            from.to_string(),
            to.to_string(),
            json_name(reason),
        ]
    });
    let table = table(["TIME", "TENANT", "FROM", "TO", "REASON"], rows);
    let since = utc_time(found.since_unix_ms);
    format.print(&found, format!("{table}\nthe leader remembers the moves since {since}"))
}
