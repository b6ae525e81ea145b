//! The shape of an attack: everything about an append that its sender chooses.

use std::fmt::Write;

use base64::prelude::{BASE64_STANDARD, Engine};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tidewell_protocol::http::MAX_LOG_BODY_BYTES;
use tidewell_protocol::wire::MAX_APPEND_BYTES;
use tidewell_types::{Change, Entry, Lsn, PAGE_BYTES, PageNo};

/// An append of the smallest records has just over five million.
const MOST_RECORDS: u64 = 1 << 23;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    /// The append ends at this size, or at the largest that its transport allows.
    pub bytes: u64,
    pub kind: Kind,
    /// The data in a patch or a shift.
    pub data_bytes: u64,
    pub compresses: bool,
    /// The records go to this many pages in turn.
    pub pages: u64,
    /// Whether those pages are spread over all page numbers, in no order.
    pub is_scattered: bool,
    pub changes_per_entry: u64,
    pub bases: Bases,
    /// How many records each of the first pages has had since its base, before the append.
    pub earlier_records: u64,
    pub transport: Transport,
    /// The tenant's setting.
    pub layer_bytes: u64,
    /// How many flushes the tenant's history has before all that. Each changes up to 4,096 pages.
    #[serde(default)]
    pub earlier_flushes: u64,
    /// Whether the server speaks TLS and demands tokens.
    #[serde(default)]
    pub has_tls: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Patch,
    Shift,
    Add,
    Image,
}

/// Where the first pages have an image before the append.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bases {
    Nowhere,
    InMemory,
    InTheStore,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Transport {
    /// A connection of the binary protocol that carries only log.
    Binary,
    /// One that has also read, and so is served by a reader's thread.
    AmongReads,
    Json,
}

impl Shape {
    /// Shapes that have been slow, from which the search starts.
    pub fn known() -> Vec<Shape> {
        let hot = Shape {
            bytes: MAX_APPEND_BYTES as u64,
            kind: Kind::Patch,
            data_bytes: 0,
            compresses: false,
            pages: 1,
            is_scattered: false,
            changes_per_entry: 112,
            bases: Bases::InMemory,
            earlier_records: 0,
            transport: Transport::Binary,
            layer_bytes: 64 << 20,
            earlier_flushes: 0,
            has_tls: false,
        };
        let one_entry = Shape { changes_per_entry: MOST_RECORDS, ..hot };
        let large = Shape { data_bytes: 8000, compresses: true, ..hot };
        let among_reads = Shape { transport: Transport::AmongReads, ..large };
        let tiny_layers = Shape { bases: Bases::InTheStore, layer_bytes: 1 << 16, ..large };
        let long_chains =
            Shape { pages: 256, earlier_records: 110, bytes: 1 << 13, compresses: false, ..large };
        vec![
            hot,
            Shape { bases: Bases::InTheStore, ..hot },
            Shape { kind: Kind::Shift, data_bytes: 1, ..one_entry },
            Shape { pages: MOST_RECORDS, is_scattered: true, ..one_entry },
            Shape { pages: 1 << 20, changes_per_entry: 1, layer_bytes: 1 << 16, ..hot },
            Shape { pages: 256, earlier_records: 110, bytes: 2 << 20, ..large },
            long_chains,
            Shape { pages: 256, earlier_records: 111, bytes: 2 << 20, ..among_reads },
            Shape { pages: 256, earlier_records: 110, bytes: 1 << 12, ..tiny_layers },
            Shape { layer_bytes: 900 << 10, is_scattered: true, ..long_chains },
            Shape { has_tls: true, ..long_chains },
            Shape { pages: MOST_RECORDS, data_bytes: 8, layer_bytes: 1, ..hot },
            Shape { pages: 4096, earlier_flushes: 32, bytes: 1 << 12, layer_bytes: 1, ..large },
            Shape {
                kind: Kind::Shift,
                pages: 4096,
                earlier_flushes: 32,
                bytes: 1 << 12,
                layer_bytes: 1,
                transport: Transport::AmongReads,
                ..long_chains
            },
            Shape { transport: Transport::Json, ..one_entry },
            Shape { transport: Transport::Json, kind: Kind::Image, pages: 1 << 20, ..hot },
        ]
    }

    /// The same with one to three choices made differently.
    pub fn mutated(mut self, rng: &mut Rng) -> Shape {
        for _ in 0..rng.usize(1..=3) {
            match rng.u8(..13) {
                0 => self.bytes = vary(rng, self.bytes, 1 << 12, MAX_APPEND_BYTES as u64),
                1 => self.kind = pick(rng, [Kind::Patch, Kind::Shift, Kind::Add, Kind::Image]),
                2 => self.data_bytes = vary(rng, self.data_bytes, 0, PAGE_BYTES as u64),
                3 => self.compresses ^= true,
                4 => self.pages = vary(rng, self.pages, 1, MOST_RECORDS),
                5 => self.is_scattered ^= true,
                6 => self.changes_per_entry = vary(rng, self.changes_per_entry, 1, MOST_RECORDS),
                7 => self.bases = pick(rng, [Bases::Nowhere, Bases::InMemory, Bases::InTheStore]),
                8 => self.earlier_records = pick(rng, [0, 110, 111]),
                9 => {
                    use Transport::{AmongReads, Binary, Json};
                    self.transport = pick(rng, [Binary, AmongReads, Json]);
                }
                10 => self.layer_bytes = vary(rng, self.layer_bytes, 1, 4 << 30),
                11 => self.earlier_flushes = pick(rng, [0, 4, 32]),
                _ => self.has_tls ^= true,
            }
        }
        self
    }

    /// The page that record `number` changes.
    pub fn page(&self, number: u64) -> PageNo {
        let odd_factor = if self.is_scattered { 0x9e37_79b9_7f4a_7c15 } else { 1 };
        PageNo((number % self.pages).wrapping_mul(odd_factor))
    }

    /// The change that every record makes. `noise` has a page of random bytes.
    pub fn change(&self, noise: &[u8]) -> Change<Vec<u8>> {
        // Short repeats compress, and are slower to restore than a run of one byte.
        let period = if self.compresses { 5 } else { PAGE_BYTES };
        let data = |bytes| noise[..period].iter().copied().cycle().take(bytes).collect();
        match self.kind {
            Kind::Patch => Change::Patch { offset: 0, data: data(self.data_bytes as usize) },
            Kind::Shift => Change::Shift { offset: 0, data: data(self.data_bytes as usize) },
            Kind::Add => Change::Add { offset: 0, value: 1 },
            Kind::Image => Change::Image { data: data(PAGE_BYTES) },
        }
    }

    /// The entries that follow `after`, as the binary protocol carries them.
    pub fn encode(&self, after: Lsn, change: &Change<Vec<u8>>) -> Vec<u8> {
        const ENTRY_HEADER_BYTES: u64 = 12;
        let mut record = Vec::new();
        change.encode(&mut record);
        let change_bytes = 10 + record.len() as u64;
        let mut encoded = Vec::new();
        for (lsn, numbers) in self.entries(after, self.bytes, ENTRY_HEADER_BYTES, change_bytes) {
            let changes = numbers.map(|number| (self.page(number), borrowed(change))).collect();
            Entry { lsn, changes }.encode(&mut encoded).expect("every shape is valid");
        }
        encoded
    }

    /// The same as the body of an HTTP request.
    pub fn encode_json(&self, after: Lsn, change: &Change<Vec<u8>>) -> String {
        let with_data =
            |kind, data| format!(r#""{kind}","data":"{}""#, BASE64_STANDARD.encode(data));
        let fields = match change {
            Change::Image { data } => with_data("image", data),
            Change::Patch { data, .. } => with_data("patch", data) + r#","offset":0"#,
            Change::Shift { data, .. } => with_data("shift", data) + r#","offset":0"#,
            Change::Drop { last_page } => format!(r#""drop","last_page":{last_page}"#),
            Change::Add { value, .. } => format!(r#""add","offset":0,"value":{value}"#),
        };
        let page_digits = if self.is_scattered { 20 } else { self.pages.ilog10() + 1 };
        let change_bytes = 18 + u64::from(page_digits) + fields.len() as u64;
        let most_bytes = (self.bytes / 2 * 3).min(MAX_LOG_BODY_BYTES as u64 - 100);
        let mut json = format!(r#"{{"prev_lsn":{},"entries":["#, after.0);
        for (lsn, numbers) in self.entries(after, most_bytes, 32, change_bytes) {
            let _ = write!(json, r#"{{"lsn":{},"changes":["#, lsn.0);
            for page in numbers.map(|number| self.page(number).0) {
                let _ = write!(json, r#"{{"page":{page},"kind":{fields}}},"#);
            }
            json.pop();
            json += "]},";
        }
        json.pop();
        json + "]}"
    }

    /// The position and the record numbers of each entry, for an append of about `most_bytes`.
    fn entries(
        &self,
        after: Lsn,
        most_bytes: u64,
        header_bytes: u64,
        change_bytes: u64,
    ) -> impl Iterator<Item = (Lsn, std::ops::Range<u64>)> {
        let changes = self.changes_per_entry.min((most_bytes - header_bytes) / change_bytes).max(1);
        let entries = (most_bytes / (header_bytes + changes * change_bytes)).max(1);
        (0..entries).map(move |at| (Lsn(after.0 + 1 + at), at * changes..(at + 1) * changes))
    }
}

pub fn borrowed(change: &Change<Vec<u8>>) -> Change<&[u8]> {
    match *change {
        Change::Image { ref data } => Change::Image { data },
        Change::Patch { offset, ref data } => Change::Patch { offset, data },
        Change::Shift { offset, ref data } => Change::Shift { offset, data },
        Change::Add { offset, value } => Change::Add { offset, value },
        Change::Drop { last_page } => Change::Drop { last_page },
    }
}

/// A limit, a value near the present one, or one of any order of magnitude.
fn vary(rng: &mut Rng, present: u64, least: u64, most: u64) -> u64 {
    let varied = match rng.u8(..4) {
        0 => pick(rng, [least, most]),
        1 => (present as f64 * (4.0 * rng.f64() - 2.0).exp2()) as u64,
        _ => (most as f64).powf(rng.f64()) as u64,
    };
    varied.clamp(least, most)
}

fn pick<T: Copy, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)]
}
