//! `tidewell status`: the whole cluster, as of each server's last heartbeat.

use anyhow::Result;
use serde_json::json;
use tidewell_protocol::http::ServerInfo;

use super::connect::Connect;
use super::node::state;
use crate::output::{size, table};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: Connect,
}

pub async fn run(Args { connect }: Args) -> Result<()> {
    let servers = connect.client().await?.servers().await?;
    let live = || servers.iter().filter(|server| server.alive);
    let tenants: u64 = servers.iter().map(|server| server.tenants).sum();
    let undurable_bytes: u64 = live().map(|server| server.status.undurable_bytes).sum();

    let row = |server: &ServerInfo| {
        let status = &server.status;
        [
            server.server.to_string(),
            state(server),
            server.tenants.to_string(),
            status.attached_tenants.to_string(),
            size(status.undurable_bytes),
            size(status.log_memory_bytes),
            size(status.cache_memory_bytes),
            size(status.disk_bytes),
            size(status.disk_budget_bytes),
        ]
    };
    let headings = [
        "SERVER",
        "STATE",
        "TENANTS",
        "ATTACHED",
        "UNDURABLE",
        "LOG MEMORY",
        "CACHE MEMORY",
        "DISK",
        "DISK BUDGET",
    ];
    let text = format!(
        "{}: servers alive {}/{}, tenants {tenants}, log not yet durable {}\n\n{}",
        connect.url,
        live().count(),
        servers.len(),
        size(undurable_bytes),
        table(headings, servers.iter().map(row)),
    );
    let answer =
        json!({"tenants": tenants, "undurable_bytes": undurable_bytes, "servers": servers});
    connect.format.print(&answer, text)
}
