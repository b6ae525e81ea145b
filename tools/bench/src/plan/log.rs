//! One tenant's log: an endless stream in which any record can be made without those before it.
//!
//! An entry's position is the size of the log up to its end, so positions have gaps and the
//! distance between two of them is bytes of log. The log starts with one image of each page. In a tenant
//! with forged history, that history stands for those entries, and they are never sent.

use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use tidewell_emulator::History;
use tidewell_resources::prefetch_memory;
use tidewell_types::{Lsn, PAGE_BYTES, Page};

use super::deck::{Deck, Kind, RECORD_OVERHEAD_BYTES};
use super::random::{Seed, Zipf};
use super::rows::Rows;
use crate::workload::{Content, Group, MB, WriteKeys};

const IMAGE_BYTES: u64 = RECORD_OVERHEAD_BYTES + PAGE_BYTES as u64;

/// What the logs of one group have in common.
#[derive(Debug)]
pub struct Shape {
    pages: u32,
    page_spacing: u32,
    deck: Deck,
    filler: Filler,
    scans: bool,
    write_ranks: Zipf,
    write_order: Vec<u32>,
    read_order: Vec<u32>,
}

/// Where the bytes of images and payloads come from.
#[derive(Debug)]
enum Filler {
    /// Random bytes around one run of zeros, which is this fraction of the whole.
    Noise {
        zeros: f64,
    },
    Rows(Rows),
}

impl Shape {
    pub fn new(group: &Group, seed: Seed) -> Arc<Shape> {
        Arc::new(Shape {
            pages: group.pages,
            page_spacing: group.page_spacing,
            deck: Deck::new(group, seed.named("deck")),
            filler: match group.content {
                Content::Noise => Filler::Noise { zeros: group.compress },
                Content::Rows => Filler::Rows(Rows::new(seed.named("rows"))),
            },
            scans: group.write_keys == WriteKeys::Scan,
            write_ranks: Zipf::new(group.pages, group.write_skew),
            write_order: seed.named("write order").permutation(group.pages),
            read_order: seed.named("read order").permutation(group.pages),
        })
    }
}

#[derive(Clone, Debug)]
pub struct Log {
    shape: Arc<Shape>,
    seed: Seed,
    /// What the tenant holds before its log, if the emulator computes that.
    pub forged: Option<Arc<History>>,
    /// The number of the first of its pages.
    first_page: u32,
    images_end: u64,
    /// Each tenant turns its group's two orders of pages by its own amounts.
    write_turn: u32,
    read_turn: u32,
    /// Where in the deck the entry after the first images is, in entries, records and bytes.
    deck_entry: u64,
    deck_record: u64,
    deck_byte: u64,
    /// How many entries setup writes, first images included.
    pub setup_entries: u64,
    /// Where the phases' supply of log starts: somewhere inside the first entry after setup.
    ///
    /// Were it always that entry's start, every tenant would owe a part of an entry at any moment,
    /// and 40,000 of them would fall 100 MB short of their rate.
    pub supply_start: u64,
}

/// A record whose offset and payload have not been drawn yet.
#[derive(Debug)]
pub struct Record {
    pub page: u32,
    pub kind: Kind,
    rng: Rng,
}

impl Log {
    pub fn new(group: &Group, name: &str, shape: Arc<Shape>, seed: Seed) -> Log {
        let (deck, mut rng) = (&shape.deck, seed.named("start").rng());
        let history_bytes = (group.history_mb * MB).round() as u64;
        let rounds = history_bytes / deck.bytes() + group.history_files / deck.entries() + 2;
        let spot = rounds * deck.bytes() + rng.u64(..deck.bytes());
        let after_setup = deck.entries_within(spot);
        let deck_entry = deck
            .entries_within(deck.bytes_before(after_setup) - history_bytes)
            .min(after_setup - group.history_files);
        let (pages, deck_byte) = (u64::from(group.pages), deck.bytes_before(deck_entry));
        let forged =
            group.forged_shape().map(|it| History::new(name, it).expect("it is validated"));
        let images_end = forged.as_ref().map_or(pages * IMAGE_BYTES, History::end);
        Log {
            seed: seed.named("records"),
            first_page: forged.as_ref().map_or(0, |history| history.pages().start as u32),
            forged: forged.map(Arc::new),
            images_end,
            write_turn: rng.u32(..group.pages),
            read_turn: rng.u32(..group.pages),
            deck_entry,
            deck_record: deck.records_before(deck_entry),
            deck_byte,
            setup_entries: pages + after_setup - deck_entry,
            supply_start: images_end + spot - deck_byte,
            shape,
        }
    }

    /// A log with the same positions and other records: what a split's old owner is sent.
    pub fn rival(&self) -> Log {
        Log { seed: self.seed.named("rival"), ..self.clone() }
    }

    /// The number of its pages, and so of the entries that hold the first images.
    pub fn pages(&self) -> u32 {
        self.shape.pages
    }

    /// The number of the page at `index` among those.
    #[inline]
    pub fn page_at(&self, index: u32) -> u32 {
        self.first_page + index * self.shape.page_spacing
    }

    /// The inverse of [`Log::page_at`], or `None` for a forged page that the log never changes.
    #[inline]
    pub fn index_of(&self, page: u32) -> Option<u32> {
        let (by, spacing) = (page - self.first_page, self.shape.page_spacing);
        Some(by / spacing).filter(|&index| by % spacing == 0 && index < self.pages())
    }

    /// One of all the tenant's pages, whether or not the log changes it.
    pub fn any_page(&self, rng: &mut Rng) -> u32 {
        match &self.forged {
            Some(history) => rng.u64(history.pages()) as u32,
            None => rng.u32(..self.pages()),
        }
    }

    /// The lowest position that the tenant has ever had.
    pub fn start(&self) -> Lsn {
        Lsn(self.forged.as_ref().map_or(0, |history| history.horizon()))
    }

    /// The lowest position at which all of its pages exist.
    pub fn history_start(&self) -> Lsn {
        if self.forged.is_some() { self.start() } else { self.images_end() }
    }

    /// How much log is sent to the tenant up to `lsn`.
    pub fn bytes_through(&self, lsn: Lsn) -> u64 {
        lsn.0 - self.forged.as_ref().map_or(0, |history| history.end())
    }

    pub fn images_end(&self) -> Lsn {
        Lsn(self.images_end)
    }

    pub fn setup_end(&self) -> Lsn {
        self.end_of(self.setup_entries)
    }

    /// The position that the first `entries` entries reach.
    #[inline]
    pub fn end_of(&self, entries: u64) -> Lsn {
        let Some(later) = entries.checked_sub(self.pages().into()) else {
            return Lsn(entries * IMAGE_BYTES);
        };
        let bytes = self.shape.deck.bytes_before(self.deck_entry + later) - self.deck_byte;
        Lsn(self.images_end().0 + bytes)
    }

    /// How many entries are at or below `lsn`.
    #[inline]
    pub fn entries_through(&self, lsn: Lsn) -> u64 {
        let Some(later) = lsn.0.checked_sub(self.images_end().0) else {
            return (lsn.0 / IMAGE_BYTES).min(self.pages().into());
        };
        let entries = self.shape.deck.entries_within(self.deck_byte + later) - self.deck_entry;
        u64::from(self.pages()) + entries
    }

    /// How many records the first `entries` entries hold.
    #[inline]
    pub fn records_in(&self, entries: u64) -> u64 {
        let Some(later) = entries.checked_sub(self.pages().into()) else { return entries };
        let records = self.shape.deck.records_before(self.deck_entry + later) - self.deck_record;
        u64::from(self.pages()) + records
    }

    /// The numbers of one entry's records.
    #[inline]
    pub fn records_of(&self, entry: u64) -> Range<u64> {
        self.records_in(entry)..self.records_in(entry + 1)
    }

    #[inline]
    pub fn record(&self, number: u64) -> Record {
        let (mut rng, pages) = (self.seed.at(number).rng(), u64::from(self.pages()));
        let Some(later) = number.checked_sub(pages) else {
            return Record { page: self.page_at(number as u32), kind: Kind::Image, rng };
        };
        let page = self.written_page(later, &mut rng);
        Record { page, kind: self.shape.deck.kind(self.deck_record + later), rng }
    }

    /// A page drawn as the writes' pages are. A scan gives the one at `cursor`.
    #[inline]
    pub fn written_page(&self, cursor: u64, rng: &mut Rng) -> u32 {
        if self.shape.scans {
            return self.page_at((cursor % u64::from(self.pages())) as u32);
        }
        let rank = self.shape.write_ranks.draw(rng);
        self.page_at((self.shape.write_order[rank as usize] + self.write_turn) % self.pages())
    }

    /// The page that has this rank for random reads.
    #[inline]
    pub fn read_page(&self, rank: u32) -> u32 {
        self.page_at((self.shape.read_order[rank as usize] + self.read_turn) % self.pages())
    }

    #[inline]
    pub fn payload_bytes(&self, kind: Kind) -> usize {
        self.shape.deck.payload_bytes(kind)
    }

    /// The record's offset in its page, and its payload, which may be made in `buffer`.
    #[inline]
    pub fn payload<'a>(&'a self, record: &Record, buffer: &'a mut Page) -> (u16, &'a [u8]) {
        let (bytes, mut rng) = (self.payload_bytes(record.kind), record.rng.clone());
        let payload = match &self.shape.filler {
            Filler::Rows(rows) if bytes < PAGE_BYTES => rows.piece(bytes, &mut rng),
            Filler::Rows(rows) => {
                rows.fill_page(buffer, &mut rng);
                buffer
            }
            Filler::Noise { zeros } => {
                let zeros = (bytes as f64 * zeros + 0.5) as usize;
                let (before, rest) = buffer[..bytes].split_at_mut(rng.usize(..=bytes - zeros));
                rng.fill(before);
                rest[..zeros].fill(0);
                rng.fill(&mut rest[zeros..]);
                &buffer[..bytes]
            }
        };
        (rng.usize(..=PAGE_BYTES - bytes) as u16, payload)
    }

    /// Begins to bring the memory that [`Log::payload`] will read into the processor's cache.
    #[inline]
    pub(super) fn prefetch_payload(&self, record: &Record) {
        if let Filler::Rows(rows) = &self.shape.filler
            && let bytes @ ..PAGE_BYTES = self.payload_bytes(record.kind)
        {
            prefetch_memory(rows.piece(bytes, &mut record.rng.clone()));
        }
    }
}
