//! `tidewell node`: servers.

use anyhow::Result;
use tidewell_protocol::http::{Health, ServerInfo};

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
}

pub async fn run(Args { action: Action::List, connect }: Args) -> Result<()> {
    let servers = connect.client().await?.servers().await?;
    let rows = servers.iter().map(|info| {
        let ServerInfo { server, address, url, tenants, .. } = info;
        [server.to_string(), state(info), tenants.to_string(), address.clone(), url.clone()]
    });
    connect.format.print(&servers, table(["SERVER", "STATE", "TENANTS", "ADDRESS", "URL"], rows))
}

pub(super) fn state(server: &ServerInfo) -> String {
    match server.health {
        Health::Well => "alive",
        Health::Silent => "silent",
        Health::Unreachable => "unreachable",
        Health::Storeless => "storeless",
    }
    .into()
}
