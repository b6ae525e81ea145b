//! The start of `pg_control`, which PostgreSQL 15 and all later versions lay out alike.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tidewell_postgres::FileSystem;

use super::installation::output_of;
use super::supervisor::Supervisor;

pub const CONTROL_FILE: &str = "global/pg_control";

/// PostgreSQL's fields end before this offset, so that it can write them in one sector.
const FIELDS_BYTES: usize = 512;
const STATE_OFFSET: usize = 16;
/// The rest are fields of the last checkpoint.
const REDO_OFFSET: usize = 40;
const TIMELINE_OFFSET: usize = 48;
const PREVIOUS_TIMELINE_OFFSET: usize = 52;
const FULL_PAGE_WRITES_OFFSET: usize = 56;
const NEXT_TRANSACTION_OFFSET: usize = 64;

/// Values of PostgreSQL's `DBState`.
const SHUT_DOWN: u32 = 1;
const SHUT_DOWN_IN_RECOVERY: u32 = 2;
const IN_CRASH_RECOVERY: u32 = 4;
const IN_ARCHIVE_RECOVERY: u32 = 5;

/// All fields, also those whose place depends on the version, by `pg_controldata`'s names for them.
/// The file system must be mounted.
pub async fn describe(supervisor: &Supervisor<'_>) -> Result<BTreeMap<String, String>> {
    let mut command = supervisor.installation.command("pg_controldata");
    let text = output_of(command.env("LC_ALL", "C").arg(&supervisor.data)).await?;
    let fields = text.lines().filter_map(|line| line.split_once(':'));
    Ok(fields.map(|(name, value)| (name.into(), value.trim().into())).collect())
}

pub struct Control(Vec<u8>);

impl Control {
    pub async fn read(files: &FileSystem) -> Result<Control> {
        let bytes = files.read_file(CONTROL_FILE).await?.filter(|it| it.len() >= FIELDS_BYTES);
        bytes.map(Control).with_context(|| format!("the database has no {CONTROL_FILE}"))
    }

    fn field<const N: usize>(&self, offset: usize) -> [u8; N] {
        std::array::from_fn(|index| self.0[offset + index])
    }

    fn state(&self) -> u32 {
        u32::from_ne_bytes(self.field(STATE_OFFSET))
    }

    /// Whether a primary has stopped cleanly, so that there is nothing to replay.
    pub fn is_shut_down(&self) -> bool {
        self.state() == SHUT_DOWN
    }

    /// Whether a server, such as a standby, may be running on it.
    pub fn may_be_running(&self) -> bool {
        ![SHUT_DOWN, SHUT_DOWN_IN_RECOVERY].contains(&self.state())
    }

    pub fn is_in_recovery(&self) -> bool {
        [SHUT_DOWN_IN_RECOVERY, IN_CRASH_RECOVERY, IN_ARCHIVE_RECOVERY].contains(&self.state())
    }

    /// Where a recovery begins, as PostgreSQL writes its positions.
    pub fn redo_position(&self) -> String {
        let position = u64::from_ne_bytes(self.field(REDO_OFFSET));
        format!("{:X}/{:X}", position >> 32, position as u32)
    }

    pub fn timeline(&self) -> u32 {
        u32::from_ne_bytes(self.field(TIMELINE_OFFSET))
    }

    pub fn has_full_page_writes(&self) -> bool {
        self.0[FULL_PAGE_WRITES_OFFSET] != 0
    }

    /// With its epoch. Only the versions up to 18 are known to keep it in this place.
    pub fn next_transaction(&self) -> u64 {
        u64::from_ne_bytes(self.field(NEXT_TRANSACTION_OFFSET))
    }

    /// The whole file with another timeline. Its checksum follows the fields, whose length depends
    /// on the version.
    pub fn with_timeline(mut self, timeline: u32) -> Result<Vec<u8>> {
        let checksum = |bytes: &[u8]| crc32c::crc32c(bytes).to_ne_bytes();
        let mut ends = (NEXT_TRANSACTION_OFFSET..FIELDS_BYTES).step_by(4);
        let end = ends.find(|&end| self.0[end..].starts_with(&checksum(&self.0[..end])));
        let end = end.with_context(|| format!("{CONTROL_FILE} fails its checksum"))?;
        for offset in [TIMELINE_OFFSET, PREVIOUS_TIMELINE_OFFSET] {
            self.0[offset..][..4].copy_from_slice(&timeline.to_ne_bytes());
        }
        let checksum = checksum(&self.0[..end]);
        self.0[end..][..4].copy_from_slice(&checksum);
        Ok(self.0)
    }
}
