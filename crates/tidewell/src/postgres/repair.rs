//! Mends the states after a crash that PostgreSQL's own recovery gets wrong.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use tidewell_postgres::FileSystem;
use tidewell_types::PAGE_BYTES;

use super::control::{Control, describe};
use super::supervisor::Supervisor;

/// The tablespace whose files are in `base`.
const DEFAULT_TABLESPACE: &str = "1663";
/// Later blocks are in further files of the relation.
const BLOCKS_PER_FILE: usize = (1 << 30) / PAGE_BYTES;

/// Call it before every start of PostgreSQL, while nothing is mounted.
pub async fn repair(supervisor: &Supervisor<'_>, files: &FileSystem) -> Result<()> {
    let major_version = supervisor.installation.major_version;
    remove_premature_prepared_files(files, major_version).await?;
    let control = Control::read(files).await?;
    let lacks_images = !control.is_shut_down() && !control.has_full_page_writes();
    // A recovery to a target may end before it has replaced a stand-in.
    if major_version >= 16 && lacks_images && files.read_file("recovery.signal").await?.is_none() {
        stand_in_for_brin_pages(supervisor, files, &control).await?;
    }
    Ok(())
}

/// Removes files of prepared transactions that an unfinished checkpoint has left. The WAL since the
/// last finished one has those transactions.
///
/// Every version refuses to start with half a file. Versions 17 and 18 mean to remove one that is
/// newer than the checkpoint, get its name wrong, and then skip its record because the file exists.
pub async fn remove_premature_prepared_files(files: &FileSystem, major_version: u32) -> Result<()> {
    for name in files.list_directory("pg_twophase")? {
        let Ok(transaction) = u64::from_str_radix(&name, 16) else { continue };
        let path = format!("pg_twophase/{name}");
        let bytes = files.read_file(&path).await?.unwrap_or_default();
        let (control, length) = (Control::read(files).await?, (bytes.len() as u32).to_ne_bytes());
        let is_partial = bytes.get(4..8) != Some(&length);
        let is_newer =
            matches!(major_version, 17 | 18) && transaction >= control.next_transaction();
        if !control.is_shut_down() && (is_partial || is_newer) {
            files.remove_file(&path)?;
        }
    }
    Ok(())
}

/// Without `full_page_writes`, redo crashes on a change to a BRIN index that has been dropped since.
///
/// So each page that is gone gets a stand-in whose position is past every record. Redo skips the
/// changes to it, and removes it with the index. A page that is absent only because it had not been
/// written yet begins with a record that overwrites it whatever it holds.
async fn stand_in_for_brin_pages(
    supervisor: &Supervisor<'_>,
    files: &FileSystem,
    control: &Control,
) -> Result<()> {
    let (installation, mount) = (supervisor.installation, supervisor.mount(files)?);
    if describe(supervisor).await?.get("Data page checksum version").is_none_or(|it| it != "0") {
        // A stand-in would fail its checksum.
        return Ok(());
    }
    let mut dump = installation.command("pg_waldump");
    dump.args(["--rmgr=BRIN", "--start", &control.redo_position()]);
    dump.arg(format!("--timeline={}", control.timeline())).arg("--path").arg(&supervisor.data);
    // It reports the end of the WAL as a failure.
    let records = dump.kill_on_drop(true).output().await.context("cannot run pg_waldump")?.stdout;
    drop(mount);

    let mut blocks_of = BTreeMap::<_, BTreeSet<_>>::new();
    for (path, block) in String::from_utf8_lossy(&records).split(": rel ").filter_map(block_named) {
        blocks_of.entry(path).or_default().insert(block);
    }
    for (path, blocks) in blocks_of {
        let stored = files.read_file(&path).await?.unwrap_or_default();
        for offset in blocks.into_iter().map(|block| block * PAGE_BYTES) {
            if stored.iter().skip(offset).take(PAGE_BYTES).all(|&byte| byte == 0) {
                files.write_file_at(&path, offset as u64, &stand_in()).await?;
            }
        }
    }
    Ok(())
}

/// The file and the block in a text that begins like `1663/5/16390 blk 2`.
fn block_named(text: &str) -> Option<(String, usize)> {
    let (relation, rest) = text.split_once(" blk ")?;
    let path = relation.strip_prefix(DEFAULT_TABLESPACE)?;
    let block = rest.split(|letter: char| !letter.is_ascii_digit()).next()?.parse().ok()?;
    let is_main_fork = path.starts_with('/') && !path.contains(' ');
    (is_main_fork && block < BLOCKS_PER_FILE).then(|| (format!("base{path}"), block))
}

/// An empty page at the last position of the WAL.
fn stand_in() -> Vec<u8> {
    const HEADER_BYTES: u16 = 24;
    const LAYOUT_VERSION: u16 = 4;
    let (end, mut page) = (PAGE_BYTES as u16, vec![0xFF; size_of::<u64>()]);
    let [checksum, flags, lower, upper, special] = [0, 0, HEADER_BYTES, end, end];
    for field in [checksum, flags, lower, upper, special, end | LAYOUT_VERSION] {
        page.extend(field.to_ne_bytes());
    }
    page.resize(PAGE_BYTES, 0);
    page
}
