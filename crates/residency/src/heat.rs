//! How much an extent is worth keeping: its recent reads for each byte.
//!
//! Time is counted in reads, not seconds, so the cache adapts as fast as its traffic allows and
//! forgets nothing while it is idle.

use crate::extent::{SMALL_BYTES, footprint};

/// A read this close to the one before it continues a scan.
const SCAN_DISTANCE_BYTES: u64 = 256 << 10;
/// A scan reads an extent a thousand times in a row, and that counts as about four reads.
const SCAN_WEIGHT: f32 = 1.0 / 256.0;
/// A layer that was just written has not had its chance yet.
const FRESH_READS: f32 = 4.0;
/// The half-life, in reads for each extent. A typical extent then remembers about 46 reads.
const HALF_LIFE_READS: f64 = 32.0;

/// The cache's clock, in half-lives.
#[derive(Clone, Copy, Debug, Default)]
pub struct Age(f64);

impl Age {
    /// Lets one read's worth of time pass in a cache of this many extents.
    pub fn tick(&mut self, extents: usize) {
        self.0 += 1.0 / (HALF_LIFE_READS * extents.max(256) as f64);
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Heat {
    /// Reads, each halved for every half-life that passed before `as_of`.
    reads: f32,
    as_of: Age,
    born: Option<Age>,
    last_offset: Option<u32>,
}

impl Heat {
    pub fn fresh(now: Age) -> Heat {
        Heat { reads: FRESH_READS, as_of: now, born: Some(now), last_offset: None }
    }

    /// Counts a read at `offset` of an extent of `bytes`, and says whether it continues a scan.
    pub fn note_read(&mut self, now: Age, offset: u64, bytes: u64) -> bool {
        let near = |last: u32| offset.abs_diff(last.into()) <= SCAN_DISTANCE_BYTES;
        let scanning = self.last_offset.replace(offset as u32).is_some_and(near);
        let scanning = scanning && bytes > SMALL_BYTES;
        self.reads = self.reads(now) + if scanning { SCAN_WEIGHT } else { 1.0 };
        self.as_of = now;
        scanning
    }

    pub fn reads(&self, now: Age) -> f32 {
        self.reads * ((self.as_of.0 - now.0) as f32).exp2()
    }

    /// Whether nobody has read it for several half-lives.
    pub fn is_cold(&self, now: Age) -> bool {
        self.reads(now) < 0.25
    }

    /// Reads for each byte. A young extent is judged by its rate so far.
    pub fn worth(&self, now: Age, bytes: u64) -> f32 {
        let exposure = self.born.map_or(1.0, |born| 1.0 - ((born.0 - now.0) as f32).exp2());
        self.reads(now) / exposure.max(1e-4) / footprint(bytes) as f32
    }

    /// Whether this extent is so clearly worth more than `other` that chance cannot explain it.
    ///
    /// When equally hot extents do not all fit, swapping them gains nothing and costs a download
    /// each time. Hence two standard deviations, and then a factor of two.
    pub fn displaces(&self, now: Age, bytes: u64, other_worth: f32) -> bool {
        let reads = self.reads(now);
        (reads - 2.0 * reads.sqrt()) / footprint(bytes) as f32 > 2.0 * other_worth
    }
}
