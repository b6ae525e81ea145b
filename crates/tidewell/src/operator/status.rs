//! `tidewell status`: the whole cluster, as of each server's last heartbeat.

use anyhow::Result;
use serde_json::json;
use tidewell_protocol::http::{Loss, ServerInfo, ThrottledTenant};

use super::connect::Connect;
use super::node::state;
use crate::output::{size, table};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: Connect,
}

pub async fn run(Args { connect }: Args) -> Result<()> {
    let client = connect.client().await?;
    let (servers, cluster) = (client.servers().await?, client.cluster().await?);
    let live = || servers.iter().filter(|server| server.alive);
    let tenants: u64 = servers.iter().map(|server| server.tenants).sum();
    let undurable_bytes: u64 = live().map(|server| server.status.undurable_bytes).sum();

    let headings = [
        "SERVER",
        "STATE",
        "TENANTS",
        "NOT DURABLE",
        "LAG",
        "MEMORY",
        "DISK",
        "READS",
        "CACHED",
        "P99",
        "COMMIT P99",
    ];
    let mut text = format!(
        "{}: servers alive {}/{}, tenants {tenants}, log not yet durable {}\n\n{}",
        connect.url(),
        live().count(),
        servers.len(),
        size(undurable_bytes),
        table(headings, servers.iter().map(row)),
    );
    text.extend(
        cluster.load_percent.map(|percent| format!("\nthe load is {percent}% of capacity")),
    );
    let losses = cluster.server_loss.iter().chain(&cluster.zone_loss);
    text.extend(losses.filter(|loss| !loss.absorbed).map(warning));
    text.extend(live().flat_map(throttled));
    let answer = json!({
        "tenants": tenants,
        "undurable_bytes": undurable_bytes,
        "cluster": cluster,
        "servers": servers,
    });
    connect.format.print(&answer, text)
}

fn warning(Loss { of, load_percent, .. }: &Loss) -> String {
    let consequence = match load_percent {
        Some(percent) => format!("the other servers would be at {percent}%"),
        None => "no other server could take over".into(),
    };
    format!("\nthe cluster could not absorb the loss of {of}: {consequence}")
}

/// A line for each tenant that the server names as throttled, and one for the others.
fn throttled(ServerInfo { server, status, .. }: &ServerInfo) -> Vec<String> {
    let named = status.throttled.iter().map(|it: &ThrottledTenant| {
        format!("\nserver {server} is throttling {}: {}", it.tenant, it.cause)
    });
    let others = status.throttled_tenants.saturating_sub(status.throttled.len() as u64);
    let others = (others > 0).then(|| format!("\nserver {server} is throttling {others} more"));
    named.chain(others).collect()
}

fn row(server: &ServerInfo) -> [String; 11] {
    let status = &server.status;
    let percent = |part: u64, whole: u64| 100.0 * part as f64 / whole.max(1) as f64;
    let used = |bytes, budget| format!("{} ({:.0}%)", size(bytes), percent(bytes, budget));
    let latency = |micros| match micros {
        0 => "-".into(),
        micros => format!("{} ms", micros as f64 / 1000.0),
    };
    let cached = status.memory_reads + status.disk_reads;
    let reads = cached + status.store_reads;
    let tenants = match status.attached_tenants {
        attached if server.alive && attached < server.tenants => {
            format!("{attached} of {}", server.tenants)
        }
        _ => server.tenants.to_string(),
    };
    // What a silent server last said may be long out of date.
    let known = |figure| if server.alive { figure } else { "-".into() };
    [
        server.server.to_string(),
        state(server),
        tenants,
        known(size(status.undurable_bytes)),
        known(format!("{} s", status.durable_lag_ms / 1000)),
        known(used(
            status.log_memory_bytes + status.cache_memory_bytes,
            status.memory_budget_bytes,
        )),
        known(used(status.disk_bytes, status.disk_budget_bytes)),
        known(reads.to_string()),
        known(if reads == 0 { "-".into() } else { format!("{:.1}%", percent(cached, reads)) }),
        known(latency(status.read_p99_us)),
        known(latency(status.commit_p99_us)),
    ]
}
