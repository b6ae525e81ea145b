//! Pages that look like a database's, for groups with `content = "rows"`.
//!
//! ```text
//! page = header slot{rows} zeros row{rows}
//! row  = transaction:u32 0:u32 page:u32 slot:u16 flags:u16 id:u64 time:u64 account:u32 key words
//! ```
//!
//! The layout follows a Postgres heap page. The proportions are chosen so that the pages compress
//! as real ones do: `journal/real-pages.md` has the comparison.

use fastrand::Rng;
use tidewell_types::PAGE_BYTES;

use super::random::Seed;

const HEADER_BYTES: usize = 24;
const SLOT_BYTES: usize = 4;
/// The part of a row that comes before its words.
const FIXED_BYTES: usize = 44;
/// Every word is stored in this many bytes, so that it is copied with one instruction.
const WORD_BYTES: usize = 16;
const WORDS_IN_A_ROW: std::ops::RangeInclusive<usize> = 2..=12;
const LONGEST_ROW_BYTES: usize = FIXED_BYTES + *WORDS_IN_A_ROW.end() * WORD_BYTES;
const VOCABULARY_BITS: u32 = 10;
/// One page in this many is still being filled, and has up to half of its bytes free.
const PAGES_PER_OPEN_PAGE: u32 = 4;
/// How many bytes of rows the payloads of small records are cut from. It is far more than a
/// compressor looks back, and little enough to stay in the processor's cache.
const STOCK_BYTES: usize = 4 << 20;

/// Generates one group's pages, and the payloads of its small records.
#[derive(Debug)]
pub struct Rows {
    /// Each word with the space after it, and their length.
    vocabulary: Vec<([u8; WORD_BYTES], u8)>,
    /// Pages without their free space, end to end.
    stock: Vec<u8>,
}

impl Rows {
    pub fn new(seed: Seed) -> Rows {
        let mut rng = seed.rng();
        let vocabulary = (0..1 << VOCABULARY_BITS).map(|rank| word(rank, &mut rng)).collect();
        let mut rows = Rows { vocabulary, stock: Vec::new() };
        let mut page = [0; PAGE_BYTES];
        while rows.stock.len() < STOCK_BYTES {
            let free = rows.fill_page(&mut page, &mut rng);
            rows.stock.extend_from_slice(&page[..free.start]);
            rows.stock.extend_from_slice(&page[free.end..]);
        }
        rows
    }

    /// The payload of a record that is shorter than a page.
    #[inline]
    pub fn piece(&self, bytes: usize, rng: &mut Rng) -> &[u8] {
        &self.stock[rng.usize(..=STOCK_BYTES - bytes)..][..bytes]
    }

    /// Overwrites `page`, and returns where its free space is.
    pub fn fill_page(&self, page: &mut [u8; PAGE_BYTES], rng: &mut Rng) -> std::ops::Range<usize> {
        let is_open = rng.u32(..PAGES_PER_OPEN_PAGE) == 0;
        let kept_free = if is_open { rng.usize(..PAGE_BYTES / 2) } else { 0 };
        let (number, mut transaction) = (rng.u32(..1 << 24), rng.u32(..1 << 30));
        let (mut id, mut time_us) = (rng.u64(..1 << 32), rng.u64(1 << 49..1 << 50));
        let (mut free, mut row) = (HEADER_BYTES..PAGE_BYTES, [0; LONGEST_ROW_BYTES]);
        for slot in 1u16.. {
            let bits = rng.u64(..);
            transaction += u32::from(bits & 3 == 0);
            time_us += (bits >> 2) & 0xfffff;
            id += 1;
            row[0..4].copy_from_slice(&transaction.to_le_bytes());
            row[8..12].copy_from_slice(&number.to_le_bytes());
            row[12..14].copy_from_slice(&slot.to_le_bytes());
            row[14..16].copy_from_slice(&[0x02, 0x09]);
            row[16..24].copy_from_slice(&id.to_le_bytes());
            row[24..32].copy_from_slice(&time_us.to_le_bytes());
            row[32..36].copy_from_slice(&u32::from((bits >> 32) as u16).to_le_bytes());
            row[36..FIXED_BYTES].copy_from_slice(&rng.u64(..).to_le_bytes());
            let mut length = FIXED_BYTES;
            for _ in 0..rng.usize(WORDS_IN_A_ROW) {
                // Each doubling of the rank is equally likely, which is close to Zipf's law.
                let bits = rng.u32(..);
                let rank = (bits >> (32 - VOCABULARY_BITS)) >> ((bits & 0xffff) % VOCABULARY_BITS);
                let (letters, count) = &self.vocabulary[rank as usize];
                row[length..][..WORD_BYTES].copy_from_slice(letters);
                length += usize::from(*count);
            }
            if free.len() < kept_free + SLOT_BYTES + length {
                break;
            }
            free = free.start + SLOT_BYTES..free.end - length;
            page[free.end..][..length].copy_from_slice(&row[..length]);
            let pointer = free.end as u32 | 1 << 15 | (length as u32) << 17;
            page[free.start - SLOT_BYTES..free.start].copy_from_slice(&pointer.to_le_bytes());
        }
        page[free.clone()].fill(0);
        // In place of a log position and a checksum. It also makes every page differ from all others.
        rng.fill(&mut page[..12]);
        let bounds = [free.start, free.end, PAGE_BYTES, 0x2004, 0, 0];
        page[12..HEADER_BYTES]
            .copy_from_slice(bounds.map(|it| (it as u16).to_le_bytes()).as_flattened());
        free
    }
}

/// A word's length depends on its rank alone, so that pages compress alike whatever the seed.
fn word(rank: u32, rng: &mut Rng) -> ([u8; WORD_BYTES], u8) {
    const LETTERS: [&[u8]; 2] = [b"bcdfghllmnnprrsstttvw", b"aaeeeiioou"];
    let (mut word, length) = ([b' '; WORD_BYTES], 3 + (rank * 5 % 8) as u8);
    for (place, letter) in word[..length.into()].iter_mut().enumerate() {
        let letters = LETTERS[place % 2];
        *letter = letters[rng.usize(..letters.len())];
    }
    (word, length + 1)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const PAGES: usize = 2000;

    fn pages(seed: u64) -> Vec<u8> {
        let (rows, mut pages) = (Rows::new(Seed(seed)), vec![0; PAGES * PAGE_BYTES]);
        for (number, page) in (0..).zip(pages.as_chunks_mut().0) {
            rows.fill_page(page, &mut Seed(seed).at(number).rng());
        }
        pages
    }

    /// `page` without its runs of at least `shortest` zeros.
    fn without_zero_runs(page: &[u8], shortest: usize) -> Vec<u8> {
        let runs = page.chunk_by(|a, b| (*a == 0) == (*b == 0));
        runs.filter(|run| run[0] != 0 || run.len() < shortest).flatten().copied().collect()
    }

    /// The format does not say how many zeros make a run, so several lengths are tried.
    #[test]
    fn pages_compress_as_the_workload_format_says() {
        for seed in 1..=5 {
            let pages = pages(seed);
            let pages = || pages.chunks(PAGE_BYTES);
            let mean = pages().map(|page| lz4_flex::compress(page).len()).sum::<usize>() / PAGES;
            assert!((4400..=5200).contains(&mean), "seed {seed}: LZ4 leaves {mean} bytes");
            for shortest in [4, 8, 24, 64] {
                let (mut removed, mut shrunk) = (0, 0);
                for rest in pages().map(|page| without_zero_runs(page, shortest)) {
                    removed += PAGE_BYTES - rest.len();
                    shrunk += usize::from(10 * lz4_flex::compress(&rest).len() <= 9 * rest.len());
                }
                assert!(5 * shrunk >= 4 * PAGES, "runs of {shortest}: {shrunk} pages shrink");
                assert!(5 * removed < PAGES * PAGE_BYTES, "runs of {shortest}: {removed} zeros");
            }
        }
    }

    #[test]
    fn the_seed_fixes_the_pages_and_no_two_are_alike() {
        let (first, other) = (pages(1), pages(2));
        assert!(first == pages(1));
        let all: HashSet<_> = first.chunks(PAGE_BYTES).chain(other.chunks(PAGE_BYTES)).collect();
        assert_eq!(all.len(), 2 * PAGES);
    }
}
