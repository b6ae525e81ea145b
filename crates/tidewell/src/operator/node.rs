//! `tidewell node`: servers.

use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish};
use serde_json::json;
use tidewell_client::Client;
use tidewell_protocol::http::{Duty, Health, ServerInfo};
use tidewell_types::ServerId;
use tokio::time::sleep;

use super::connect::Connect;
use crate::output::table;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Lists every server that has registered
    List,
    /// Moves its tenants to the others, and ends once it can be stopped unnoticed
    Drain { server: ServerId },
    /// Ends a drain, and gives it its share of the load and the tenants that are pinned to it
    Fill { server: ServerId },
    /// Drains it, dead or alive, and forgets it until it is started again
    Remove { server: ServerId },
}

pub async fn run(Args { action, connect }: Args) -> Result<()> {
    let client = connect.client().await?;
    let changed = match action {
        Action::List => {
            let servers = client.servers().await?;
            return connect.format.print(&servers, describe(&servers));
        }
        Action::Drain { server } => watching(&client, server, client.drain(server)).await?,
        Action::Fill { server } => watching(&client, server, client.fill(server)).await?,
        Action::Remove { server } => {
            watching(&client, server, client.remove_server(server)).await?;
            let answer = json!({"server": server, "removed": true});
            return connect.format.print(&answer, format!("removed server {server}"));
        }
    };
    connect.format.print(&changed, describe(std::slice::from_ref(&changed)))
}

/// Shows how many tenants the server has while `work` runs, if standard error is a terminal.
async fn watching<T>(client: &Client, server: ServerId, work: impl Future<Output = T>) -> T {
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    let show = async {
        loop {
            let servers = client.servers().await.unwrap_or_default();
            if let Some(info) = servers.iter().find(|info| info.server == server) {
                spinner.set_message(format!("server {server} has {} tenants", info.tenants));
            }
            spinner.tick();
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! { done = work => done, never = show => never }
}

fn describe(servers: &[ServerInfo]) -> String {
    let rows = servers.iter().map(|info| {
        let ServerInfo { server, address, url, tenants, weight, .. } = info;
        [
            server.to_string(),
            state(info),
            tenants.to_string(),
            weight.to_string(),
            address.clone(),
            url.clone(),
        ]
    });
    table(["SERVER", "STATE", "TENANTS", "WEIGHT", "ADDRESS", "URL"], rows)
}

pub(super) fn state(server: &ServerInfo) -> String {
    let health = match server.health {
        Health::Well => "alive",
        Health::Silent => "silent",
        Health::Unreachable => "unreachable",
        Health::Storeless => "storeless",
    };
    match server.duty {
        Duty::Draining if server.tenants == 0 => format!("{health}, drained"),
        Duty::Draining => format!("{health}, draining"),
        Duty::Filling => format!("{health}, filling"),
        Duty::Serving | Duty::Removed => health.into(),
    }
}
