//! What is in a layer. Every block's checksum is checked on the way.

use serde::Serialize;
use tidewell_layer::{Footer, checksum, walk, walk_times};
use tidewell_types::{Change, Lsn, Malformed, PageNo};

use crate::output::{fields, size, table};

#[derive(Default, Serialize)]
pub struct Summary {
    id: String,
    bytes: u64,
    checksum: u32,
    blocks: u32,
    pages: u64,
    records: u64,
    record_bytes: u64,
    /// The lowest and the highest, unless the layer is empty.
    page_range: Option<(PageNo, PageNo)>,
    lsn_range: Option<(Lsn, Lsn)>,
    /// The runs of its time list, and their lowest and highest time.
    time_runs: u64,
    unix_ms_range: Option<(u64, u64)>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    versions: Vec<Version>,
}

#[derive(Serialize)]
struct Version {
    page: PageNo,
    lsn: Lsn,
    change: String,
}

impl Summary {
    pub fn of(file: &[u8], list_versions: bool) -> Result<Summary, Malformed> {
        let id = format!("{:032x}", u128::from_be_bytes(Footer::decode(file)?.id.0));
        let (bytes, checksum) = (file.len() as u64, checksum(file));
        let mut summary = Summary { id, bytes, checksum, ..Summary::default() };
        let table = walk(file, |tidewell_layer::Version { page, lsn, record }| {
            let record = record.stored();
            summary.pages += u64::from(summary.page_range.is_none_or(|(_, last)| last != page));
            summary.records += 1;
            summary.record_bytes += record.len() as u64;
            widen(&mut summary.page_range, page);
            widen(&mut summary.lsn_range, lsn);
            if list_versions {
                summary.versions.push(Version { page, lsn, change: describe_change(record) });
            }
        })?;
        walk_times(file, &table, |run| {
            summary.time_runs += 1;
            widen(&mut summary.unix_ms_range, run.unix_ms);
        })?;
        Ok(Summary { blocks: table.blocks(), ..summary })
    }

    pub fn describe(&self) -> String {
        let pages = self.page_range.map(|(first, last)| format!(", from {first} to {last}"));
        let positions = self.lsn_range.map(|(first, last)| format!("{first} to {last}"));
        let times = (self.unix_ms_range)
            .map(|(low, high)| format!("{}, from Unix ms {low} to {high}", self.time_runs));
        let head = fields([
            ("layer", self.id.clone()),
            ("size", format!("{} (CRC-32C {:08x})", size(self.bytes), self.checksum)),
            ("blocks", format!("{}, all intact", self.blocks)),
            ("pages", format!("{}{}", self.pages, pages.unwrap_or_default())),
            ("positions", positions.unwrap_or("none".into())),
            ("times", times.unwrap_or("none".into())),
            ("records", format!("{} ({} uncompressed)", self.records, size(self.record_bytes))),
        ]);
        if self.versions.is_empty() {
            return head;
        }
        let row = |it: &Version| [it.page.to_string(), it.lsn.to_string(), it.change.clone()];
        format!(
            "{head}\n\n{}",
            table(["PAGE", "POSITION", "CHANGE"], self.versions.iter().map(row))
        )
    }
}

fn widen<T: Copy + Ord>(range: &mut Option<(T, T)>, value: T) {
    let (low, high) = range.unwrap_or((value, value));
    *range = Some((low.min(value), high.max(value)));
}

fn describe_change(record: &[u8]) -> String {
    match Change::decode(record) {
        Ok(Change::Image { .. }) => "image".into(),
        Ok(Change::Patch { offset, data }) => format!("patch {} bytes at {offset}", data.len()),
        Ok(Change::Drop { last_page }) => format!("drop through page {last_page}"),
        Ok(Change::Shift { offset, data }) => format!("shift {} bytes at {offset}", data.len()),
        Ok(Change::Add { offset, value }) => format!("add {value} at {offset}"),
        Err(_) => format!("an unknown record of {} bytes", record.len()),
    }
}
