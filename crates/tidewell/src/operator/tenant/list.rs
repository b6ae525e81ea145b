//! `tidewell tenant list`. It asks only the controller, so it is quick however many there are.

use anyhow::Result;
use tidewell_client::Client;
use tidewell_protocol::http::Route;

use crate::output::{Format, table};

pub async fn run(client: &Client, format: Format) -> Result<()> {
    let routes = client.list_tenants().await?;
    let rows = routes.iter().map(|Route { tenant, server, generation, address, .. }| {
        [tenant.to_string(), server.to_string(), generation.to_string(), address.clone()]
    });
    format.print(&routes, table(["TENANT", "SERVER", "GENERATION", "ADDRESS"], rows))
}
