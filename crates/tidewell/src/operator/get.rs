//! `tidewell get`: one page.

mod explain;

use std::io::{self, IsTerminal};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use tidewell_client::Position;
use tidewell_types::{Error, Lsn, PageNo, TenantName};

use super::connect::Connect;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// The tenant
    tenant: TenantName,
    /// The page's number
    page: PageNo,
    /// The position to read at [default: the newest]
    #[arg(long)]
    lsn: Option<Lsn>,
    /// Print a hex dump, as on a terminal, and not the 8,192 bytes
    #[arg(long, conflicts_with = "json")]
    hex: bool,
    /// Show which layers the read used, where each was, and where the time went
    #[arg(long, conflicts_with = "hex")]
    explain: bool,
    #[command(flatten)]
    connect: Connect,
}

pub async fn run(Args { tenant: name, page, lsn, hex, explain, connect }: Args) -> Result<()> {
    let tenant = connect.client().await?.tenant(&name);
    let at = match lsn {
        Some(lsn) => Position::from(lsn),
        None => {
            let state = tenant.state().await?;
            Position { lsn: state.ingested_lsn, generation: state.generation }
        }
    };
    if explain {
        let answer = tenant.explain(at.lsn, page).await?;
        let heading = format!("page {page} of {name} at position {}", at.lsn);
        return connect.format.print(&answer, explain::describe(&heading, &answer));
    }
    let bytes = tenant.read_page(at, page).await.map_err(Error::from)?.bytes;
    if !(connect.format.json || hex || io::stdout().is_terminal()) {
        return output::write(&bytes);
    }
    let data = BASE64_STANDARD.encode(&bytes);
    let answer = json!({"tenant": name, "page": page, "lsn": at.lsn, "data": data});
    connect.format.print(&answer, hex_dump(&bytes))
}

/// Sixteen bytes a line, with a `*` for lines that repeat the one before, and then the length.
fn hex_dump(bytes: &[u8]) -> String {
    let (mut dump, mut previous) = (String::new(), None);
    for (row, offset) in bytes.chunks(16).zip((0..).step_by(16)) {
        if previous.replace(row) != Some(row) {
            let hex: String = row.iter().map(|byte| format!("{byte:02x} ")).collect();
            let shown = |&byte| if (b' '..=b'~').contains(&byte) { byte as char } else { '.' };
            dump +=
                &format!("{offset:04x}  {hex} |{}|\n", String::from_iter(row.iter().map(shown)));
        } else if !dump.ends_with("*\n") {
            dump += "*\n";
        }
    }
    format!("{dump}{:04x}", bytes.len())
}
