//! What a run writes down while it goes on. It is checked and summed only afterwards, so that
//! neither competes with the reads that are being timed.

use std::collections::BTreeMap;
use std::ops::Range;

use crc_fast::CrcAlgorithm;
use rustix::time::{ClockId, clock_gettime};
use tidewell_types::Lsn;

/// Seconds on the machine's monotonic clock, which the store's process shares.
#[inline]
pub fn now() -> f64 {
    clock_s(ClockId::Monotonic)
}

#[inline]
pub fn clock_s(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Stands for every byte of a page. No flipped bit or byte can leave it unchanged, and any other
/// difference does so once in 2^64 times.
#[inline]
pub fn fingerprint(page: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, page)
}

/// Whole microseconds, rounded against the server.
#[inline]
pub fn micros(seconds: f64) -> u32 {
    (seconds * 1e6).ceil() as u32
}

/// Queries, earliest first, and their reads.
#[derive(Debug, Default)]
pub struct Sheet {
    pub queries: Vec<Query>,
    pub reads: Vec<Read>,
}

/// Reads of one tenant at one position.
#[derive(Clone, Debug, Default)]
pub struct Query {
    /// When it was due, from the start of the first phase.
    pub at_s: f64,
    pub lsn: Lsn,
    /// Its part of [`Sheet::reads`].
    pub reads: Range<u32>,
    pub tenant: u32,
    pub group: u32,
    /// The event, if it is part of a burst.
    pub burst: Option<u16>,
    /// How long after `at_s` the tool sent it.
    pub late_us: u32,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Read {
    /// The [`fingerprint`] of the answer.
    pub fingerprint: u64,
    pub page: u32,
    /// From when it was due until it ended.
    pub wait_us: u32,
    pub retries: u32,
    /// Its share of the frames that answered its batch.
    pub wire_bytes: u16,
    pub outcome: Outcome,
    /// Whether the reply said that it waited on the store.
    pub remote: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Outcome {
    /// Neither answered nor refused as expected. Every read is this until it is known to be better.
    #[default]
    Failed,
    Answered,
    /// Refused, as it had to be or was allowed to be.
    Refused,
    /// Answered with other bytes than the model's, or where a refusal was required.
    Wrong,
}

impl Sheet {
    /// Adds a query with a read, not yet made, of each of `pages`.
    pub fn push(&mut self, query: Query, pages: impl IntoIterator<Item = u32>) {
        let first = self.reads.len() as u32;
        self.reads.extend(pages.into_iter().map(|page| Read { page, ..Read::default() }));
        self.queries.push(Query { reads: first..self.reads.len() as u32, ..query });
    }

    /// One sheet with the queries of them all.
    pub fn join(sheets: Vec<Sheet>) -> Sheet {
        let mut all = Sheet::default();
        for Sheet { queries, reads } in sheets {
            let before = all.reads.len() as u32;
            all.queries.extend(queries.into_iter().map(|query| Query {
                reads: query.reads.start + before..query.reads.end + before,
                ..query
            }));
            all.reads.extend(reads);
        }
        all.queries.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        all
    }

    pub fn reads_of(&self, query: &Query) -> &[Read] {
        &self.reads[query.reads.start as usize..query.reads.end as usize]
    }

    /// The queries that were due in `time`.
    pub fn during(&self, time: &Range<f64>) -> &[Query] {
        let before = |at_s| self.queries.partition_point(|query| query.at_s < at_s);
        &self.queries[before(time.start)..before(time.end)]
    }

    pub fn first_wrong(&self) -> Option<(&Query, &Read)> {
        self.queries.iter().find_map(|query| {
            Some((query, self.reads_of(query).iter().find(|read| read.outcome == Outcome::Wrong)?))
        })
    }

    pub fn count(&self, outcome: Outcome) -> usize {
        self.reads.iter().filter(|read| read.outcome == outcome).count()
    }
}

/// Each time that one of a tenant's marks was reported higher than ever before.
#[derive(Clone, Debug, Default)]
pub struct Rises {
    all: Vec<(f64, Lsn)>,
    /// The last of them, whose own memory is cold by the next report.
    highest: Lsn,
}

impl Rises {
    pub fn note(&mut self, time: f64, lsn: Lsn) {
        if lsn > self.highest {
            self.highest = lsn;
            self.all.push((time, lsn));
        }
    }

    pub fn highest(&self) -> Lsn {
        self.highest
    }

    /// The highest that had been reported by `time`.
    pub fn at(&self, time: f64) -> Lsn {
        let earlier = self.all.partition_point(|&(when, _)| when <= time);
        self.all[..earlier].last().map_or(Lsn(0), |&(_, lsn)| lsn)
    }

    /// When the mark first passed `lsn`.
    pub fn passed(&self, lsn: Lsn) -> Option<f64> {
        self.all.get(self.all.partition_point(|&(_, mark)| mark <= lsn)).map(|&(time, _)| time)
    }

    pub fn iter(&self) -> impl Iterator<Item = (f64, Lsn)> {
        self.all.iter().copied()
    }
}

/// What servers said about one tenant's log, by the clock of [`now`].
#[derive(Clone, Debug, Default)]
pub struct Receipts {
    pub acknowledged: Rises,
    pub durable: Rises,
}

/// Running totals of the store.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub store_gets: u64,
    pub store_puts: u64,
    pub store_lists: u64,
    pub store_deletes: u64,
    pub store_get_bytes: u64,
    pub store_put_bytes: u64,
    /// What the store holds, which can fall.
    pub store_bytes: u64,
    /// How many objects those bytes are in.
    pub store_objects: u64,
}

/// Running totals that the kernel keeps, over all servers and all their restarts.
#[derive(Clone, Copy, Debug, Default)]
pub struct MachineTotals {
    /// Of the device that holds the servers' files.
    pub device: DeviceCounters,
    pub disk_read_bytes: u64,
    pub disk_write_bytes: u64,
    pub cpu_s: f64,
    pub controller_cpu_s: f64,
    pub tool_cpu_s: f64,
    pub store_cpu_s: f64,
    /// How long the run's cores have waited for the host of a virtual machine.
    pub withheld_s: f64,
}

/// The requests that a block device has completed, and the sums of their times.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceCounters {
    pub reads: u64,
    pub read_ms: u64,
    pub writes: u64,
    pub write_ms: u64,
    pub discards: u64,
}

/// A histogram of a server's, or the sum of several.
#[derive(Clone, Debug, Default)]
pub struct Buckets {
    /// How many values were at most each bound. The last bound, `u64::MAX`, has them all.
    pub at_most: BTreeMap<u64, u64>,
    pub sum: f64,
}

impl Buckets {
    pub fn add(&mut self, more: &Buckets) {
        for (&bound, count) in &more.at_most {
            *self.at_most.entry(bound).or_default() += count;
        }
        self.sum += more.sum;
    }

    pub fn since(mut self, before: &Buckets) -> Buckets {
        for (bound, count) in &mut self.at_most {
            *count = count.saturating_sub(before.at_most.get(bound).copied().unwrap_or(0));
        }
        Buckets { sum: self.sum - before.sum, ..self }
    }

    pub fn mean(&self) -> f64 {
        self.sum / self.count().max(1) as f64
    }

    /// Rounded up to a bound.
    pub fn p99(&self) -> f64 {
        let all = self.count();
        match self.at_most.iter().find(|&(_, count)| all > 0 && 100 * count >= 99 * all) {
            None => 0.0,
            Some((&u64::MAX, _)) => f64::INFINITY,
            Some((&bound, _)) => bound as f64,
        }
    }

    fn count(&self) -> u64 {
        self.at_most.values().next_back().copied().unwrap_or(0)
    }
}

/// The layers and the records that reads took, as the servers tell it.
#[derive(Clone, Debug, Default)]
pub struct Effort {
    pub layers: Buckets,
    pub records: Buckets,
}

impl Effort {
    pub fn add(&mut self, more: &Effort) {
        self.layers.add(&more.layers);
        self.records.add(&more.records);
    }
}

/// The deltas above each tenant's newest image, as the indexes in the store have them.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeltaBacklog {
    pub mean_depth: f64,
    pub max_depth: u64,
    /// Of all tenants together.
    pub bytes: u64,
}

/// What was measured at one moment. Only `effort` and `waiting_compactions` are the servers' word.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    /// When it was due, from the start of the first phase.
    pub at_s: f64,
    pub totals: Totals,
    pub machine: MachineTotals,
    /// The seconds that each pool of the servers' threads has used since the sample before.
    pub pool_cpu_s: BTreeMap<String, f64>,
    /// The most that a writer of the tool has overslept since the sample before.
    pub log_late_us: u64,
    /// Of the server that has the most.
    pub disk_bytes: u64,
    /// Of the server that has the most.
    pub memory_bytes: u64,
    /// The same without the pages of its files.
    pub resident_bytes: u64,
    /// Of the reads since the sample before.
    pub effort: Effort,
    /// Of all servers together.
    pub waiting_compactions: u64,
    pub deltas: DeltaBacklog,
}
