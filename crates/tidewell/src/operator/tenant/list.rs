//! `tidewell tenant list`. It asks only the controller, so it is quick however many there are.

use anyhow::Result;
use tidewell_client::Client;
use tidewell_protocol::http::Route;
use tidewell_types::ServerId;

use crate::operator::node;
use crate::output::{Format, table};

#[derive(clap::Args)]
pub struct Args {
    /// Only those with this in their names
    text: Option<String>,
    /// Only those of this server
    #[arg(long, value_parser = node::number)]
    server: Option<ServerId>,
}

pub async fn run(client: &Client, Args { text, server }: Args, format: Format) -> Result<()> {
    let (mut routes, text) = (client.list_tenants().await?, text.unwrap_or_default());
    routes.retain(|it| it.tenant.as_str().contains(&text) && server.is_none_or(|n| n == it.server));
    let rows = routes.iter().map(|Route { tenant, server, generation, address, .. }| {
        [tenant.to_string(), server.to_string(), generation.to_string(), address.clone()]
    });
    format.print(&routes, table(["TENANT", "SERVER", "GENERATION", "ADDRESS"], rows))
}
