//! `tidewell append`: writes log entries.
//!
//! It ends only once they are durable: until then the writer must be there to send them again.

use std::fmt::Display;
use std::fs;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, bail};
use clap::ArgGroup;
use serde_json::json;
use tidewell_client::{LargeEntry, LogWriter, Tenant, WriterOptions};
use tidewell_protocol::http::JsonEntry;
use tidewell_protocol::wire::MAX_APPEND_BYTES;
use tidewell_types::{
    Change, DatedEntry, Entry, Error, ErrorCode, LogEntry, Lsn, Mark, PageNo, TenantName, unix_ms,
};

use super::connect::Connect;
use crate::output::{ReaderLeft, doing, say};

#[derive(clap::Args)]
#[command(group = ArgGroup::new("what").required(true))]
pub struct Args {
    /// The tenant
    tenant: TenantName,
    /// Entries as JSON objects like those of the HTTP API, one after another; - for standard input
    #[arg(long, group = "what", conflicts_with_all = ["page", "offset", "lsn", "time"])]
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
    /// Set the pages from --page up to this one to zeros; `end` for all of them
    #[arg(long, group = "what", value_name = "PAGE", conflicts_with = "offset", value_parser = parse_last_page)]
    drop_through: Option<PageNo>,
    /// The page to change
    #[arg(long, required_unless_present = "file")]
    page: Option<PageNo>,
    /// Where in the page
    #[arg(long, default_value_t = 0)]
    offset: u16,
    /// The entry's position [default: one above the newest]
    #[arg(long)]
    lsn: Option<Lsn>,
    /// The entry's time, as for `tenant lsn-at` [default: when the server takes it]
    #[arg(long, value_parser = parse_time)]
    time: Option<u64>,
    #[command(flatten)]
    connect: Connect,
}

fn parse_last_page(text: &str) -> Result<PageNo, &'static str> {
    if text == "end" { Ok(PageNo(u64::MAX)) } else { text.parse().or(Err("give a page or `end`")) }
}

fn parse_time(text: &str) -> Result<u64, &'static str> {
    unix_ms(text, SystemTime::now()).ok_or("try \"now\", 2030-01-31T12:00:00.250Z or Unix seconds")
}

pub async fn run(args: Args) -> Result<()> {
    let tenant = args.connect.client().await?.tenant(&args.tenant);
    let end = append(&args, &tenant).await?;
    // Whoever is told of a failure may append the entries again, so nothing fails from here on.
    if let Err(why) = report(&args, &tenant, end).await
        && !why.is::<ReaderLeft>()
    {
        // Standard error may be on the same full disk, where `eprintln!` would panic.
        _ = writeln!(io::stderr(), "tidewell: the entries are durable, but cannot print: {why}");
    }
    Ok(())
}

/// Returns the end of the entries once they are durable.
async fn append(args: &Args, tenant: &Tenant) -> Result<Mark> {
    let is_named = args.lsn.is_some() || args.file.is_some();
    let writer = match tenant.open_writer(WriterOptions::default()).await {
        Err(rival) if rival.code == ErrorCode::Conflict && is_named => {
            let marks = marks_if_appended(tenant, &args.entries(Lsn(0))?).await?;
            return save_if_equal(tenant, &marks, rival).await;
        }
        opened => opened?,
    };
    let start = writer.progress().appended;
    let mut entries = args.entries(start.lsn)?;
    if is_named && entries.first().is_some_and(|first| (Lsn(1)..=start.lsn).contains(&first.lsn()))
    {
        let marks = marks_if_appended(tenant, &entries).await?;
        let Some(last_taken) = marks.iter().position(|&mark| mark == start) else {
            let taken = format!(
                "position {} is taken, and the log is not known to hold these entries; it ends at {}",
                entries[0].lsn(),
                start.lsn
            );
            return save_if_equal(tenant, &marks, Error::conflict(taken)).await;
        };
        entries.drain(..=last_taken);
    }
    match &entries[..] {
        [only] if is_large(only) => return append_in_parts(&writer, only).await,
        all if all.iter().any(is_large) => {
            bail!("an entry of over 64 MiB must be alone in its file")
        }
        _ => {}
    }
    // The writer is empty, so this does not wait.
    writer.append_all(&entries).await?;
    let saving = doing("appending", writer.flush());
    let Ok(saved) = tokio::time::timeout(args.connect.patience(), saving).await else {
        return Err(in_doubt(writer.trouble().map_or("no answer".into(), |why| why.to_string())));
    };
    let end = writer.progress().appended;
    match saved {
        Ok(_) => {}
        Err(rival) if rival.code.is_overtaken() => {
            let first = entries.first().map_or(Ok(end), |entry| mark_after(start, entry))?;
            settle(tenant, start, first, end, rival).await?;
        }
        Err(error)
            if error.code == ErrorCode::Full
                && writer.withdraw()
                && writer.progress().durable == start =>
        {
            return Err(error.into());
        }
        // Whatever has stopped the writer, an earlier request may have been taken, and the server
        // saves that unasked.
        Err(error) if matches!(error.code, ErrorCode::Unauthorized | ErrorCode::Corrupt) => {
            return Err(anyhow!(error).context("the entries may or may not be saved"));
        }
        Err(error) => return Err(in_doubt(error)),
    }
    Ok(end)
}

fn is_large(entry: &DatedEntry) -> bool {
    entry.encoded_bytes() > MAX_APPEND_BYTES
}

async fn append_in_parts(writer: &LogWriter, dated: &DatedEntry) -> Result<Mark> {
    let entry = LargeEntry { unix_ms: dated.unix_ms, ..LargeEntry::new(dated.lsn()) };
    let changes = || dated.entry.changes.iter().cloned().map(Ok);
    match doing("appending", writer.append_in_parts(entry, changes)).await {
        Ok(_) => Ok(writer.progress().appended),
        Err(error) if error.code == ErrorCode::Invalid => Err(error.into()),
        Err(error) if error.code == ErrorCode::Full && writer.withdraw() => Err(error.into()),
        Err(error) => Err(in_doubt(error)),
    }
}

/// The mark that each entry has in the log, if another command has appended equal ones.
async fn marks_if_appended(tenant: &Tenant, entries: &[DatedEntry]) -> Result<Vec<Mark>> {
    let Some(first) = entries.first() else { return Ok(Vec::new()) };
    let asked = tenant.mark_before(first.lsn()).await;
    let mut mark =
        asked.with_context(|| format!("cannot tell what position {} holds", first.lsn()))?;
    let advance = |entry| mark_after(mark, entry).inspect(|&next| mark = next);
    entries.iter().map(advance).collect()
}

/// Succeeds if the log has the last of `marks`, and that is durable.
async fn save_if_equal(tenant: &Tenant, marks: &[Mark], rival: Error) -> Result<Mark> {
    let Some(&end) = marks.last() else { return Err(rival.into()) };
    match tenant.save(end).await {
        Ok(_) => Ok(end),
        Err(error) if error.code == ErrorCode::Conflict => Err(rival.into()),
        Err(error) => Err(in_doubt(error)),
    }
}

async fn report(args: &Args, tenant: &Tenant, end: Mark) -> Result<()> {
    let text = format!("{} is durable up to position {}", args.tenant, end.lsn);
    if !args.connect.format.json {
        return say(text);
    }
    match tenant.state().await {
        Ok(state) => args.connect.format.print(&state, text),
        Err(_) => {
            let known = json!({"tenant": args.tenant, "durable_lsn": end.lsn, "durable_digest": end.digest});
            args.connect.format.print(&known, text)
        }
    }
}

/// Succeeds if the rival that has stopped the writer built on the log through `end`.
async fn settle(tenant: &Tenant, start: Mark, first: Mark, end: Mark, rival: Error) -> Result<()> {
    match tenant.save(end).await {
        Ok(_) => return Ok(()),
        Err(error) if error.code != ErrorCode::Conflict => return Err(in_doubt(error)),
        Err(_) => {}
    }
    // A server remembers only its recent marks, so a log that is longer may yet hold these entries.
    // They may take several appends, so one that has or passes the `first` of them may hold some.
    let is_rivals = |log: Mark| start.lsn < log.lsn && log.lsn <= first.lsn && log != first;
    match tenant.marks().await {
        // A delayed copy of our append is taken whenever the log ends at `start`. It may end there
        // again until the rival's is durable.
        Ok(marks) if is_rivals(marks.ingested) && tenant.save(marks.ingested).await.is_ok() => {
            let taken = format!("a second writer has taken the log to {}", marks.ingested);
            Err(Error::conflict(taken).into())
        }
        _ => Err(in_doubt(rival)),
    }
}

fn mark_after(previous: Mark, entry: &DatedEntry) -> Result<Mark> {
    let mut bytes = Vec::new();
    entry.encode(&mut bytes)?;
    Ok(Mark { lsn: entry.lsn(), digest: previous.digest.then(&bytes) })
}

fn in_doubt(why: impl Display) -> anyhow::Error {
    anyhow!("the entries may or may not be saved ({why}); look at `tidewell tenant show`")
}

/// Two changes that cancel out, and make an entry's digest unlike that of any other writer's.
fn signature(page: PageNo) -> Result<[(PageNo, Change); 2]> {
    let value = getrandom::u64().map_err(|why| anyhow!("no random number: {why}"))?;
    Ok([value, value.wrapping_neg()].map(|value| (page, Change::Add { offset: 0, value })))
}

impl Args {
    fn entries(&self, newest: Lsn) -> Result<Vec<DatedEntry>> {
        let offset = self.offset;
        let change = match self {
            Args { file: Some(file), .. } => return read_entries(file),
            Args { patch: Some(text), .. } => Change::Patch { offset, data: text.clone().into() },
            Args { shift: Some(text), .. } => Change::Shift { offset, data: text.clone().into() },
            Args { add: Some(value), .. } => Change::Add { offset, value: *value },
            Args { image: Some(file), .. } => Change::Image { data: read(file)?.into() },
            Args { drop_through: Some(last_page), .. } => Change::Drop { last_page: *last_page },
            _ => bail!("give one of --file, --patch, --shift, --add, --image and --drop-through"),
        };
        let page = self.page.context("give --page")?;
        // Two commands that choose the same position must not take each other's entry for their own.
        // Equal entries for a position that the user has named are one entry, and so are equal drops,
        // which a full tenant takes only without other changes.
        let lsn = self.lsn.unwrap_or(Lsn(newest.0.saturating_add(1)));
        let is_signed = self.lsn.is_none() && !matches!(change, Change::Drop { .. });
        let mut changes = if is_signed { signature(page)?.into() } else { Vec::new() };
        changes.push((page, change));
        Ok(vec![DatedEntry { entry: Entry { lsn, changes }, unix_ms: self.time }])
    }
}

fn read_entries(path: &Path) -> Result<Vec<DatedEntry>> {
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
