//! The cache's policy: what an extent is worth keeping, and when one is worth a download.
//!
//! An extent is downloaded once ranged reads of it have cost as much as the download would. If the
//! disk is full it must also beat the extent that would go, in one of two ways:
//!
//! - it is read clearly more often, for each byte; or
//! - the other has lain unread for much longer than this one took to earn its download.
//!
//! A loop over more than the disk holds does neither, so it leaves the cache as it is. Time is
//! counted in reads, not seconds, so the cache adapts as fast as its traffic allows and forgets
//! nothing while it is idle.

use crate::extent::{SMALL_BYTES, footprint};

/// A request costs about as much time as transferring this much.
const REQUEST_WORTH_BYTES: u64 = 2 << 20;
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

/// How a read follows from those before it in the same extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    Random,
    /// Beside the last read, which may be chance.
    Near,
    /// Beside the last, several times running.
    Scan,
}

#[derive(Clone, Copy, Debug)]
pub struct Heat {
    /// Reads, each halved for every half-life that passed before `last_read`.
    reads: f32,
    last_read: Age,
    born: Option<Age>,
    last_offset: Option<u32>,
    near_reads: u8,
}

impl Default for Heat {
    /// Never read.
    fn default() -> Heat {
        let last_read = Age(f64::NEG_INFINITY);
        Heat { reads: 0.0, last_read, born: None, last_offset: None, near_reads: 0 }
    }
}

impl Heat {
    pub fn fresh(now: Age) -> Heat {
        Heat { reads: FRESH_READS, last_read: now, born: Some(now), ..Heat::default() }
    }

    /// Counts a read at `offset` of an extent of `bytes`.
    pub fn note_read(&mut self, now: Age, offset: u64, bytes: u64) -> Pattern {
        let near = |last: u32| offset.abs_diff(last.into()) <= SCAN_DISTANCE_BYTES;
        let near = self.last_offset.replace(offset as u32).is_some_and(near) && bytes > SMALL_BYTES;
        self.near_reads = if near { self.near_reads.saturating_add(1) } else { 0 };
        self.reads = self.reads(now) + if near { SCAN_WEIGHT } else { 1.0 };
        self.last_read = now;
        match self.near_reads {
            0 => Pattern::Random,
            1..4 => Pattern::Near,
            _ => Pattern::Scan,
        }
    }

    pub fn reads(&self, now: Age) -> f32 {
        self.reads * ((self.last_read.0 - now.0) as f32).exp2()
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

    /// Whether this extent is read so much more than the other that chance cannot explain it.
    ///
    /// When equally hot extents do not all fit, swapping them gains nothing and costs a download
    /// each time. Hence two standard deviations, and then a factor of two.
    pub fn outweighs(&self, now: Age, bytes: u64, other: &Heat, other_bytes: u64) -> bool {
        let reads = self.reads(now);
        let surely = (reads - 2.0 * reads.sqrt()) / footprint(bytes) as f32;
        other.last_read.0.is_infinite() || surely > 2.0 * other.worth(now, other_bytes)
    }
}

/// What ranged reads of an extent have cost since it was last considered for a download.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rent {
    requests: u32,
    /// Those that did not merely continue the one before.
    visits: u32,
    since: Age,
}

impl Rent {
    pub fn note_read(&mut self, now: Age, pattern: Pattern) {
        if self.requests == 0 {
            self.since = now;
        }
        self.requests = self.requests.saturating_add(1);
        self.visits = self.visits.saturating_add((pattern == Pattern::Random).into());
    }

    pub fn pays_for(&self, bytes: u64) -> bool {
        // A small extent is fetched in place of the first request, and any other beside it.
        let enough = u64::from(self.requests) * REQUEST_WORTH_BYTES >= bytes;
        enough && (bytes <= SMALL_BYTES || self.requests > 2)
    }

    /// Whether it ran up several times within the time for which `other` has lain unread. If not,
    /// counting starts again. One visit says nothing of when the next will come, however long it is.
    pub fn outpaces(&mut self, now: Age, other: &Heat) -> bool {
        if self.visits < 2 {
            return false;
        }
        // Among many extents that are read alike, some take a short time or a long one by chance.
        let margin =
            if self.requests > self.visits + 16 { 2.0 } else { 64.0 / f64::from(self.visits) };
        let outpaces = now.0 - other.last_read.0 > margin * (now.0 - self.since.0);
        if !outpaces {
            *self = Rent { requests: 1, visits: 1, since: now };
        }
        outpaces
    }
}
