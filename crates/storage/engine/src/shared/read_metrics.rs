//! Counts every read: where it was answered from, how long it waited, and what it took.
//!
//! Each thread has counters of its own, which only it writes, so a read shares no cache line and
//! takes no lock. They are added up when somebody asks. A read that never waits reads no clock.

use std::fmt;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use thread_local::ThreadLocal;
use tidewell_types::Lsn;
use tokio::time::Instant;

/// What a read took.
#[derive(Default)]
pub struct ReadStats {
    pub layers: usize,
    /// How many of those are files.
    pub files: usize,
    pub records: u32,
    pub waited_on_store: bool,
    /// Whether it has left a packed page.
    pub is_packed: bool,
    /// A position within a chain in one file that is far longer than a cut would have left it.
    pub uncut_at: Option<Lsn>,
}

const BOUNDS: usize = 15;
const LAYERS: [u64; BOUNDS] = [0, 1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 24, 32, 64, 256];
const RECORDS: [u64; BOUNDS] = [0, 1, 4, 16, 32, 64, 96, 112, 128, 160, 192, 256, 512, 1024, 8192];
pub(super) const WAIT_MICROS: [u64; BOUNDS] = [
    10, 100, 250, 500, 1000, 2500, 5000, 10_000, 25_000, 50_000, 100_000, 300_000, 1_000_000,
    3_000_000, 10_000_000,
];
/// The farthest place that a read had to go to.
const SOURCES: [&str; 3] = ["memory", "disk", "store"];

/// Recent reads are those of the last one to two periods of this length.
const RECENT: Duration = Duration::from_secs(5);

/// Clones share the counts.
#[derive(Clone, Debug, Default)]
pub struct ReadMetrics(Arc<ThreadLocal<OneThread>>, Arc<Mutex<Checkpoints>>);

/// The counts of all waits at two earlier times, of which the newer is dated.
#[derive(Debug, Default)]
pub(super) struct Checkpoints {
    older: [u64; BOUNDS + 1],
    newer: [u64; BOUNDS + 1],
    taken_at: Option<Instant>,
}

impl Checkpoints {
    /// Takes the present `counts` of a histogram of waits.
    pub(super) fn recent_p99(&mut self, counts: [u64; BOUNDS + 1], now: Instant) -> Duration {
        if self.taken_at.is_none_or(|taken_at| now >= taken_at + RECENT) {
            *self = Checkpoints { older: self.newer, newer: counts, taken_at: Some(now) };
        }
        let recent = || counts.iter().zip(self.older).map(|(now, then)| now.saturating_sub(then));
        let (all, mut so_far) = (recent().sum::<u64>(), 0);
        let bucket = recent().position(|count| {
            so_far += count;
            so_far > 0 && 100 * so_far >= 99 * all
        });
        Duration::from_micros(bucket.map_or(0, |bucket| WAIT_MICROS[bucket.min(BOUNDS - 1)]))
    }
}

#[derive(Debug, Default)]
#[repr(align(128))]
struct OneThread {
    layers: Histogram,
    records: Histogram,
    waits: [Histogram; SOURCES.len()],
    log_waits: Histogram,
    page_cache_hits: AtomicU64,
}

#[derive(Debug, Default)]
pub(super) struct Histogram {
    sum: AtomicU64,
    buckets: [AtomicU64; BOUNDS + 1],
}

impl Histogram {
    pub(super) fn sum_and_counts(&self) -> (u64, [u64; BOUNDS + 1]) {
        (self.sum.load(Relaxed), self.buckets.each_ref().map(|count| count.load(Relaxed)))
    }

    /// Only one thread at a time may call this.
    pub(super) fn observe(&self, bounds: &[u64; BOUNDS], value: u64) {
        let add = |cell: &AtomicU64, n| cell.store(cell.load(Relaxed).wrapping_add(n), Relaxed);
        add(&self.sum, value);
        add(&self.buckets[bounds.iter().take_while(|&&bound| bound < value).count()], 1);
    }
}

/// Runs `read`, and tells how long it took from when it first had to wait, if it had to.
pub fn with_wait<Read: Future>(
    mut read: Pin<&mut Read>,
) -> impl Future<Output = (Read::Output, Option<Duration>)> {
    let mut since: Option<Instant> = None;
    poll_fn(move |context| {
        let polled = read.as_mut().poll(context);
        if polled.is_pending() {
            since.get_or_insert_with(Instant::now);
        }
        polled.map(|output| (output, since.map(|since| since.elapsed())))
    })
}

impl ReadMetrics {
    pub fn record_read(&self, stats: &ReadStats, wait: Option<Duration>) {
        let own = self.0.get_or_default();
        own.layers.observe(&LAYERS, stats.layers as u64);
        own.records.observe(&RECORDS, stats.records.into());
        let source = if stats.waited_on_store { 2 } else { usize::from(wait.is_some()) };
        own.waits[source].observe(&WAIT_MICROS, wait.map_or(0, |wait| wait.as_micros() as u64));
    }

    /// Returns how many hits this thread had counted before.
    pub fn record_page_cache_hit(&self) -> u64 {
        let hits = &self.0.get_or_default().page_cache_hits;
        let before = hits.load(Relaxed);
        hits.store(before.wrapping_add(1), Relaxed);
        before
    }

    pub fn record_wait_for_log(&self, wait: Duration) {
        self.0.get_or_default().log_waits.observe(&WAIT_MICROS, wait.as_micros() as u64);
    }

    /// How many pages have been read from memory, the disk and the store.
    pub fn by_source(&self) -> [u64; SOURCES.len()] {
        std::array::from_fn(|source| self.total(|own| &own.waits[source]).1.iter().sum())
    }

    /// The upper bound of the bucket that holds the 99th percentile of recent reads' waits for
    /// bytes, or zero if there were none.
    pub fn recent_p99(&self, now: Instant) -> Duration {
        let by_source = [0, 1, 2].map(|source| self.total(|own| &own.waits[source]).1);
        let counts: [u64; BOUNDS + 1] =
            std::array::from_fn(|at| by_source.iter().map(|it| it[at]).sum());
        self.1.lock().recent_p99(counts, now)
    }

    fn total(&self, which: impl Fn(&OneThread) -> &Histogram) -> (u64, [u64; BOUNDS + 1]) {
        let add = |cell: &dyn Fn(&Histogram) -> &AtomicU64| {
            self.0.iter().fold(0, |sum, own| cell(which(own)).load(Relaxed).wrapping_add(sum))
        };
        (add(&|it| &it.sum), std::array::from_fn(|at| add(&|it| &it.buckets[at])))
    }
}

impl Collector for ReadMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        const KIND: MetricType = MetricType::Histogram;
        let help = "Reads that began from a cached page.";
        let hits: u64 = self.0.iter().map(|own| own.page_cache_hits.load(Relaxed)).sum();
        let mut metric =
            encoder.encode_descriptor("page_cache_hits", help, None, MetricType::Counter)?;
        metric.encode_counter::<NoLabelSet, _, u64>(&hits, None)?;
        let help = "Layers that a read took records from.";
        let metric = encoder.encode_descriptor("read_layers", help, None, KIND)?;
        write(metric, self.total(|own| &own.layers), LAYERS, 1.0)?;
        let help = "Records that a read applied.";
        let metric = encoder.encode_descriptor("read_records", help, None, KIND)?;
        write(metric, self.total(|own| &own.records), RECORDS, 1.0)?;
        let help = "How long reads that came ahead of the log waited for it.";
        let metric = encoder.encode_descriptor("log_wait_seconds", help, None, KIND)?;
        write(metric, self.total(|own| &own.log_waits), WAIT_MICROS, 1e6)?;
        let help = "How long each read waited for bytes, by the farthest place that they were in.";
        let mut family = encoder.encode_descriptor("read_wait_seconds", help, None, KIND)?;
        SOURCES.into_iter().enumerate().try_for_each(|(at, source)| {
            let total = self.total(|own| &own.waits[at]);
            write(family.encode_family(&[("source", source)])?, total, WAIT_MICROS, 1e6)
        })
    }
}

pub(super) fn write(
    mut metric: MetricEncoder,
    (sum, counts): (u64, [u64; BOUNDS + 1]),
    bounds: [u64; BOUNDS],
    in_a_unit: f64,
) -> fmt::Result {
    let bounds = bounds.into_iter().map(|bound| bound as f64 / in_a_unit).chain([f64::MAX]);
    let buckets: Vec<_> = bounds.zip(counts).collect();
    let (sum, count) = (sum as f64 / in_a_unit, counts.iter().sum());
    metric.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_percentile_forgets_reads_after_two_periods() {
        let (metrics, began) = (ReadMetrics::default(), Instant::now());
        let stats = ReadStats::default();
        let record = |reads, wait| (0..reads).for_each(|_| metrics.record_read(&stats, wait));
        assert_eq!(metrics.recent_p99(began), Duration::ZERO);
        record(98, None);
        record(2, Some(Duration::from_micros(700)));
        assert_eq!(metrics.recent_p99(began + RECENT), Duration::from_millis(1));
        record(1, None);
        assert_eq!(metrics.recent_p99(began + 2 * RECENT), Duration::from_micros(10));
    }

    #[test]
    fn the_reads_of_every_thread_are_added_up_by_source() {
        let tally = ReadMetrics::default();
        let wait = Some(Duration::from_millis(1));
        std::thread::scope(|scope| {
            for (reads, wait, waited_on_store) in
                [(3, None, false), (2, wait, false), (1, wait, true)]
            {
                let (tally, stats) =
                    (&tally, ReadStats { waited_on_store, ..ReadStats::default() });
                scope.spawn(move || (0..reads).for_each(|_| tally.record_read(&stats, wait)));
            }
        });
        assert_eq!(tally.by_source(), [3, 2, 1]);
        let (micros, counts) = tally.total(|own| &own.waits[1]);
        assert_eq!((micros, counts[WAIT_MICROS.binary_search(&1000).unwrap()]), (2000, 2));
    }
}
