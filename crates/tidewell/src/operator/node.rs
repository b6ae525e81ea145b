//! `tidewell node`: servers.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tidewell_client::Client;
use tidewell_protocol::http::{Capacity, Duty, Health, ServerInfo};
use tidewell_types::ServerId;
use tokio::time::sleep;

use super::confirm::Confirm;
use super::connect::Connect;
use crate::output::{bar, size, spinner, table};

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
    Drain {
        /// The server's number
        #[arg(value_parser = number)]
        server: ServerId,
    },
    /// Ends a drain, and gives it its share of the load and the tenants that are pinned to it
    Fill {
        /// The server's number
        #[arg(value_parser = number)]
        server: ServerId,
    },
    /// Drains it, dead or alive, and forgets it until it is started again
    Remove {
        /// The server's number
        #[arg(value_parser = number)]
        server: ServerId,
        #[command(flatten)]
        confirm: Confirm,
    },
}

/// Also takes a server as `tidewell up` names it: `server-1`.
pub(super) fn number(text: &str) -> Result<ServerId, &'static str> {
    let number = text.strip_prefix("server-").unwrap_or(text).parse();
    number.map_err(|_| "give a number from `tidewell node list`")
}

pub async fn run(Args { action, connect }: Args) -> Result<()> {
    let client = connect.client().await?;
    let changed = match action {
        Action::List => {
            let servers = client.servers().await?;
            let version = client.cluster().await?.version;
            let text = format!("{}\nthe leading controller runs {version}", describe(&servers));
            return connect.format.print(&servers, text);
        }
        Action::Drain { server } => {
            let client = connect.for_work_on(&client, |all| can_be_emptied(all, server)).await;
            emptying(&client, server, client.drain(server)).await?
        }
        Action::Fill { server } => filling(&client, server, client.fill(server)).await?,
        Action::Remove { server, confirm } => {
            let consequence = format!("Server {server} will lose its tenants, and be forgotten.");
            confirm.ask(&consequence, "yes")?;
            let client = connect.for_work_on(&client, |all| can_be_emptied(all, server)).await;
            emptying(&client, server, client.remove_server(server)).await?;
            let answer = json!({"server": server, "removed": true});
            return connect.format.print(&answer, format!("removed server {server}"));
        }
    };
    connect.format.print(&changed, describe(std::slice::from_ref(&changed)))
}

pub(super) fn is_listed(servers: &[ServerInfo], server: ServerId) -> bool {
    servers.iter().any(|info| info.server == server)
}

fn can_be_emptied(servers: &[ServerInfo], server: ServerId) -> bool {
    let could_take_over =
        |other: &ServerInfo| other.server != server && other.duty != Duty::Draining;
    is_listed(servers, server) && servers.iter().any(could_take_over)
}

/// Shows how many of the server's tenants have left it, while `work` runs.
async fn emptying<T>(client: &Client, server: ServerId, work: impl Future<Output = T>) -> T {
    let bar = bar(format!("draining server {server}"), "tenants");
    let show = |left: u64| {
        let most = bar.length().unwrap_or(0).max(left);
        bar.set_length(most);
        bar.set_position(most - left);
    };
    watching(client, server, show, work).await
}

/// Nobody knows beforehand how many tenants make the server's share.
async fn filling<T>(client: &Client, server: ServerId, work: impl Future<Output = T>) -> T {
    let spinner = spinner("filling");
    let show = |count| spinner.set_message(format!("filling server {server}: {count} tenants"));
    watching(client, server, show, work).await
}

async fn watching<T>(
    client: &Client,
    server: ServerId,
    show_tenants: impl Fn(u64),
    work: impl Future<Output = T>,
) -> T {
    let show = async {
        loop {
            let servers = client.servers().await.unwrap_or_default();
            if let Some(info) = servers.iter().find(|info| info.server == server) {
                show_tenants(info.tenants);
            }
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! { biased; never = show => never, done = work => done }
}

fn describe(servers: &[ServerInfo]) -> String {
    let rows = servers.iter().map(|info| {
        let ServerInfo { server, address, url, tenants, weight, profile, .. } = info;
        let Capacity { cores, memory_mb, disk_mb } = profile.capacity;
        let [memory, disk] = [memory_mb, disk_mb].map(|mb| size(u64::from(mb) * 1_000_000));
        [
            server.to_string(),
            state(info),
            tenants.to_string(),
            weight.to_string(),
            address.clone(),
            url.clone(),
            profile.zone.clone().unwrap_or("-".into()),
            format!("{}%", info.load_percent),
            format!("{cores} cores, {memory}, {disk}"),
            info.standbys.to_string(),
            profile.version.clone(),
        ]
    });
    let headings = [
        "SERVER", "STATE", "TENANTS", "WEIGHT", "ADDRESS", "URL", "ZONE", "LOAD", "CAPACITY",
        "STANDBYS", "VERSION",
    ];
    table(headings, rows)
}

pub(super) fn state(server: &ServerInfo) -> String {
    let health = match server.health {
        Health::Well if server.status.disk_stalled => "disk stalled",
        Health::Well => "alive",
        Health::Silent => "silent",
        Health::Unreachable => "unreachable",
        Health::Storeless => "storeless",
        Health::Clientless => "clientless",
    };
    match server.duty {
        Duty::Draining if server.tenants == 0 => format!("{health}, drained"),
        Duty::Draining => format!("{health}, draining"),
        Duty::Filling => format!("{health}, filling"),
        Duty::Serving | Duty::Removed => health.into(),
    }
}
