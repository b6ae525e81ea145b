//! Counts one tenant's recent reads by zone, and knows how far the published map is behind.
//!
//! Counts halve every [`HALF_LIFE`], here and in the store alike. So an idle tenant's map stays
//! right without being touched, and a steady tenant's needs replacing every two half-lives.

use std::collections::HashMap;
use std::time::Duration;

use tidewell_index::{HeatMap, MOST_ZONES, Zone};
use tokio::time::Instant;

const HALF_LIFE: Duration = Duration::from_secs(15 * 60);
/// Counts are aged in steps of at least this.
const AGEING_STEP: Duration = Duration::from_secs(60);
/// A zone with fewer reads is forgotten.
const LEAST_READS: f32 = 8.0;
/// A zone is news once it has this many times the reads that were published for it.
const NEWS_FACTOR: f32 = 4.0;
/// News is worth a request if it is this many reads, and this share of all the tenant's.
const LEAST_NEWS_READS: f32 = 64.0;
const LEAST_NEWS_SHARE: f32 = 1.0 / 16.0;

#[derive(Clone, Copy, Default)]
struct Count {
    reads: f32,
    published: f32,
}

pub struct Tally {
    zones: HashMap<Zone, Count>,
    aged_at: Instant,
}

/// What publishing would add. More zones come first, since each spares the next owner a download.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct News {
    zones: usize,
    reads: u64,
}

/// What is left of a map by now, hottest first.
pub fn still_hot(map: &HeatMap) -> Vec<(Zone, u64)> {
    let left = left_after(Duration::from_secs(map.age_seconds));
    let aged = map.zones.iter().map(|&(zone, reads)| (zone, reads as f32 * left));
    let hot = aged.filter(|&(_, reads)| reads >= LEAST_READS);
    hot.map(|(zone, reads)| (zone, reads as u64)).collect()
}

fn left_after(time: Duration) -> f32 {
    (-time.div_duration_f32(HALF_LIFE)).exp2()
}

impl Tally {
    pub fn new() -> Tally {
        Tally { zones: HashMap::default(), aged_at: Instant::now() }
    }

    pub fn len(&self) -> usize {
        self.zones.len()
    }

    /// Counts reads. A zone that is not known yet needs room in the tally, and `may_grow`.
    pub fn note(&mut self, zone: Zone, reads: u32, may_grow: bool) {
        if let Some(count) = self.zones.get_mut(&zone) {
            count.reads += reads as f32;
        } else if may_grow && self.zones.len() < MOST_ZONES {
            self.zones.insert(zone, Count { reads: reads as f32, published: 0.0 });
        }
    }

    /// Adds what earlier attachments counted, which is published already.
    pub fn inherit(&mut self, zones: &[(Zone, u64)]) {
        for &(zone, reads) in zones {
            let count = self.zones.entry(zone).or_default();
            // The stored count may be one that was inherited before.
            count.reads += (reads as f32 - count.published).max(0.0);
            count.published = count.published.max(reads as f32);
        }
    }

    /// Lets time pass. If it is full, or the server is `crowded`, its coldest quarter goes.
    pub fn age(&mut self, crowded: bool) {
        let elapsed = self.aged_at.elapsed();
        if elapsed < AGEING_STEP {
            return;
        }
        self.aged_at += elapsed;
        let left = left_after(elapsed);
        self.zones.retain(|_, count| {
            *count = Count { reads: count.reads * left, published: count.published * left };
            count.reads >= LEAST_READS
        });
        if crowded || self.zones.len() >= MOST_ZONES {
            let mut zones = self.counts();
            zones.sort_unstable_by_key(|&(zone, reads)| (reads, zone));
            zones[..zones.len() / 4].iter().for_each(|(zone, _)| _ = self.zones.remove(zone));
        }
        self.zones.shrink_to_fit();
    }

    /// What publishing would add, if that is worth a request.
    pub fn news(&self) -> Option<News> {
        let (mut zones, mut reads, mut all_reads) = (0, 0.0, 0.0);
        for count in self.zones.values() {
            all_reads += count.reads;
            if count.reads > NEWS_FACTOR * count.published {
                (zones, reads) = (zones + 1, reads + count.reads);
            }
        }
        let worthwhile = reads >= LEAST_NEWS_READS.max(LEAST_NEWS_SHARE * all_reads);
        worthwhile.then_some(News { zones, reads: reads as u64 })
    }

    /// Whether any read has been counted since the last publication.
    pub fn is_ahead(&self) -> bool {
        self.zones.values().any(|count| count.reads >= count.published + 1.0)
    }

    pub fn counts(&self) -> Vec<(Zone, u64)> {
        self.zones.iter().map(|(&zone, count)| (zone, count.reads as u64)).collect()
    }

    /// Notes that these counts are in the store.
    pub fn published(&mut self, counts: &[(Zone, u64)]) {
        for (zone, reads) in counts {
            self.zones.entry(*zone).and_modify(|count| count.published = *reads as f32);
        }
    }
}
