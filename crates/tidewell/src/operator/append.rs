//! `tidewell append`: writes log entries.
//!
//! It ends only once they are durable: until then the writer must be there to send them again.

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::ArgGroup;
use tidewell_client::WriterOptions;
use tidewell_protocol::http::JsonEntry;
use tidewell_types::{Change, Entry, Lsn, PageNo, TenantName};

use super::connect::Connect;
use crate::output::doing;

#[derive(clap::Args)]
#[command(group = ArgGroup::new("what").required(true))]
pub struct Args {
    /// The tenant
    tenant: TenantName,
    /// Entries as JSON objects like those of the HTTP API, one after another; - for standard input
    #[arg(long, group = "what", conflicts_with_all = ["page", "offset", "lsn"])]
    file: Option<PathBuf>,
    /// Overwrite the bytes at --offset with this text
    #[arg(long, group = "what", value_name = "TEXT")]
    patch: Option<String>,
    /// Insert this text at --offset
    #[arg(long, group = "what", value_name = "TEXT")]
    shift: Option<String>,
    /// Add to the little-endian u64 at --offset
    #[arg(long, group = "what", value_name = "NUMBER")]
    add: Option<u64>,
    /// Replace the page with this file of 8,192 bytes; - for standard input
    #[arg(long, group = "what", value_name = "FILE", conflicts_with = "offset")]
    image: Option<PathBuf>,
    /// The page to change
    #[arg(long, required_unless_present = "file")]
    page: Option<PageNo>,
    /// Where in the page
    #[arg(long, default_value_t = 0)]
    offset: u16,
    /// The entry's position [default: one above the newest]
    #[arg(long)]
    lsn: Option<Lsn>,
    #[command(flatten)]
    connect: Connect,
}

pub async fn run(args: Args) -> Result<()> {
    let tenant = args.connect.client().await?.tenant(&args.tenant);
    let writer = tenant.open_writer(WriterOptions::default()).await?;
    let entries = args.entries(writer.progress().ingested.lsn)?;
    let saving = async {
        writer.append_all(&entries).await?;
        writer.flush().await
    };
    let saving = doing("appending", saving);
    let Ok(saved) = tokio::time::timeout(args.connect.patience(), saving).await else {
        let why = writer.trouble().map_or("no answer".into(), |why| why.to_string());
        bail!("the entries may or may not be saved ({why}); look at `tidewell tenant show`");
    };
    let text = format!("{} is durable up to position {}", args.tenant, saved?.lsn);
    args.connect.format.print(&tenant.state().await?, text)
}

impl Args {
    fn entries(&self, newest: Lsn) -> Result<Vec<Entry>> {
        let offset = self.offset;
        let change = match self {
            Args { file: Some(file), .. } => return read_entries(file),
            Args { patch: Some(text), .. } => Change::Patch { offset, data: text.clone().into() },
            Args { shift: Some(text), .. } => Change::Shift { offset, data: text.clone().into() },
            Args { add: Some(value), .. } => Change::Add { offset, value: *value },
            Args { image: Some(file), .. } => Change::Image { data: read(file)?.into() },
            _ => bail!("give one of --file, --patch, --shift, --add and --image"),
        };
        let lsn = self.lsn.unwrap_or(Lsn(newest.0.saturating_add(1)));
        Ok(vec![Entry { lsn, changes: vec![(self.page.context("give --page")?, change)] }])
    }
}

fn read_entries(path: &Path) -> Result<Vec<Entry>> {
    let text = read(path)?;
    let entries = serde_json::Deserializer::from_slice(&text).into_iter::<JsonEntry>();
    let shape = r#"entries must look like {"lsn": 10, "changes": [...]}"#;
    entries.map(|entry| Ok(entry.context(shape)?.try_into()?)).collect()
}

fn read(path: &Path) -> Result<Vec<u8>> {
    if path != "-" {
        return fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    }
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes).context("cannot read standard input")?;
    Ok(bytes)
}
