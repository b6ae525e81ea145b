//! The cache's policy: what an extent is worth keeping, and when one is worth a download.
//!
//! An extent is downloaded once ranged reads of it have cost as much as the download would. If the
//! disk is full it must also beat the best of those that would go, in one of two ways:
//!
//! - it is read clearly more often, for each byte; or
//! - the other has lain unread for much longer than this one took to earn its download.
//!
//! A loop over more than the disk holds does neither, because a pass over an extent counts as one
//! read and one visit, even if it arrives out of order. So it leaves the cache as it is. Time is
//! counted in reads, not seconds, so the cache adapts as fast as its traffic allows and forgets
//! nothing while it is idle.

#[cfg(test)]
mod tests;

use tidewell_types::PAGE_BYTES;

use crate::extent::{EXTENT_BYTES, SMALL_BYTES, footprint};

/// A request costs about as much time as transferring this much.
const REQUEST_WORTH_BYTES: u64 = 2 << 20;
/// A read continues a scan if it is a little ahead of one of this many before it.
const RECENT_READS: usize = 8;
/// "A little" is this part of the extent, so that chance does it as seldom in any size.
const STEPS_PER_EXTENT: u64 = 64;
/// But it is never less than one block.
const MIN_STEP_BYTES: u64 = PAGE_BYTES as u64 * 3 / 2;
/// A run grows with each read that continues it and halves with any other. This long, it is a scan.
const SCAN_RUN: u8 = 4;
/// A scan survives three reads in a row that are out of place.
const MAX_RUN: u8 = SCAN_RUN << 3;
/// A pause of this many half-lives ends a visit. What is read with shorter ones wins by its rate.
const VISIT_PAUSE: f64 = 1.0 / 16.0;
/// A layer that was just written has not had its chance yet.
const FRESH_READS: f32 = 4.0;
/// An extent that remembers fewer reads than this is cold.
const COLD_READS: f32 = 0.25;
/// A standby's copy is worth less than any extent that is not cold, and more than a superseded one.
const STANDBY_WORTH: f32 = COLD_READS / 2.0 / EXTENT_BYTES as f32;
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
    /// After a pause, and not where they left off.
    Visit,
    /// Soon after them, or just ahead of them, which may be chance.
    Burst,
    /// Just ahead of them, most of the time.
    Scan,
}

#[derive(Clone, Copy, Debug)]
pub struct AccessStats {
    /// Reads, each halved for every half-life that passed before `last_read`.
    reads: f32,
    last_read: Age,
    born: Option<Age>,
    recent_offsets: [u32; RECENT_READS],
    run: u8,
    /// Whether it was fetched for another server's tenant, and has not been read.
    pub is_standby: bool,
}

impl Default for AccessStats {
    /// Never read.
    fn default() -> AccessStats {
        let last_read = Age(f64::NEG_INFINITY);
        AccessStats {
            reads: 0.0,
            last_read,
            born: None,
            recent_offsets: [u32::MAX; RECENT_READS],
            run: 0,
            is_standby: false,
        }
    }
}

impl AccessStats {
    pub fn fresh(now: Age) -> AccessStats {
        AccessStats {
            reads: FRESH_READS,
            last_read: now,
            born: Some(now),
            ..AccessStats::default()
        }
    }

    pub fn of_standby() -> AccessStats {
        AccessStats { is_standby: true, ..AccessStats::default() }
    }

    /// Counts a read at `offset` of an extent of `bytes`.
    pub fn record_read(&mut self, now: Age, offset: u64, bytes: u64) -> Pattern {
        // Readers of one block of a large extent are often neighbours in a scan over small records.
        let steps = u64::from(bytes <= SMALL_BYTES)..=MIN_STEP_BYTES.max(bytes / STEPS_PER_EXTENT);
        let continues = (self.recent_offsets.iter())
            .any(|&last| offset.checked_sub(last.into()).is_some_and(|by| steps.contains(&by)));
        let visits = !continues && now.0 - self.last_read.0 > VISIT_PAUSE;
        self.recent_offsets.rotate_right(1);
        self.recent_offsets[0] = offset as u32;
        self.run = match (continues, visits) {
            (true, _) => MAX_RUN.min(self.run + 1),
            (false, false) => self.run / 2,
            (false, true) => 0,
        };
        let scans = self.run >= SCAN_RUN;
        let share_of_a_pass = (PAGE_BYTES as f32 / bytes as f32).min(1.0);
        self.reads = self.reads(now) + if continues || scans { share_of_a_pass } else { 1.0 };
        self.last_read = now;
        self.is_standby = false;
        match (scans, visits) {
            (true, _) => Pattern::Scan,
            (false, true) => Pattern::Visit,
            (false, false) => Pattern::Burst,
        }
    }

    pub fn reads(&self, now: Age) -> f32 {
        self.reads * ((self.last_read.0 - now.0) as f32).exp2()
    }

    /// Whether nobody has read it for several half-lives.
    pub fn is_cold(&self, now: Age) -> bool {
        self.reads(now) < COLD_READS
    }

    /// Reads for each byte. A young extent is judged by its rate so far.
    pub fn worth(&self, now: Age, bytes: u64) -> f32 {
        if self.is_standby {
            return STANDBY_WORTH;
        }
        let exposure = self.born.map_or(1.0, |born| 1.0 - ((born.0 - now.0) as f32).exp2());
        self.reads(now) / exposure.max(1e-4) / footprint(bytes) as f32
    }

    /// Whether this extent is read so much more than the other that chance cannot explain it.
    ///
    /// When equally hot extents do not all fit, swapping them gains nothing and costs a download
    /// each time. Hence three standard deviations, and then a factor of two.
    pub fn outweighs(&self, now: Age, bytes: u64, other: &AccessStats, other_bytes: u64) -> bool {
        let reads = self.reads(now);
        let surely = (reads - 3.0 * reads.sqrt()) / footprint(bytes) as f32;
        other.last_read.0.is_infinite() || surely > 2.0 * other.worth(now, other_bytes)
    }
}

/// What ranged reads of an extent have cost since it was last considered for a download.
#[derive(Clone, Copy, Debug, Default)]
pub struct DownloadCredit {
    requests: u32,
    visits: u32,
    since: Age,
}

impl DownloadCredit {
    pub fn record_read(&mut self, now: Age, pattern: Pattern) {
        if self.requests == 0 {
            self.since = now;
        }
        self.requests = self.requests.saturating_add(1);
        self.visits = self.visits.saturating_add((pattern == Pattern::Visit).into());
    }

    pub fn pays_for(&self, bytes: u64) -> bool {
        // A small extent is fetched in place of the first request, and any other beside it.
        let enough = u64::from(self.requests) * REQUEST_WORTH_BYTES >= bytes;
        enough && (bytes <= SMALL_BYTES || self.requests > 2)
    }

    /// Whether it ran up several times within the time for which `other` has lain unread. If not,
    /// counting starts again. One visit says nothing of when the next will come, however long it is.
    pub fn outpaces(&mut self, now: Age, other: &AccessStats) -> bool {
        if self.visits < 2 {
            return false;
        }
        // Among many extents that are read alike, some take a short time or a long one by chance.
        let scanned = self.requests > self.visits.saturating_add(16);
        let margin = if scanned { 2.0 } else { 256.0 / f64::from(self.visits).powi(2) };
        let outpaces = now.0 - other.last_read.0 > margin * (now.0 - self.since.0);
        if !outpaces {
            *self = DownloadCredit { requests: 1, visits: 1, since: now };
        }
        outpaces
    }
}
