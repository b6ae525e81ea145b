//! Counts what is asked of the store. No label names a tenant.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::bucket::Failure;
use crate::client::Store;

/// A request as S3 bills it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// A GET or a HEAD.
    Get,
    /// A PUT, or a step of a multipart upload.
    Put,
    /// A page of a listing.
    List,
    /// A deletion, or the abort of an upload.
    Delete,
}

impl Operation {
    /// S3 Standard's list price in us-east-1.
    fn dollars(self) -> f64 {
        match self {
            Operation::Get => 0.4e-6,
            Operation::Put | Operation::List => 5e-6,
            Operation::Delete => 0.0,
        }
    }
}

type Label = (&'static str, &'static str);

pub(crate) struct Metrics {
    requests: Family<[Label; 2], Counter>,
    seconds: Family<[Label; 1], Histogram>,
    dollars: Counter<f64, AtomicU64>,
    answers: Counter,
    pub(crate) read_bytes: Counter,
    pub(crate) written_bytes: Counter,
    pub(crate) sent_bytes: Counter,
    pub(crate) hedges: Counter,
    pub(crate) clock_skew_seconds: Gauge,
    pub(crate) ignores_checksums: Gauge,
}

impl Store {
    /// A number that rises whenever a request succeeds, or a download or a large upload gets further.
    pub fn progress(&self) -> u64 {
        let Metrics { answers, read_bytes, sent_bytes, .. } = &self.0.metrics;
        answers.get() + read_bytes.get() + sent_bytes.get()
    }
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let histogram: fn() -> Histogram = || Histogram::new(exponential_buckets(0.005, 2.0, 12));
        Metrics {
            requests: Family::default(),
            seconds: Family::new_with_constructor(histogram),
            dollars: Counter::default(),
            answers: Counter::default(),
            read_bytes: Counter::default(),
            written_bytes: Counter::default(),
            sent_bytes: Counter::default(),
            hedges: Counter::default(),
            clock_skew_seconds: Gauge::default(),
            ignores_checksums: Gauge::default(),
        }
    }

    pub(crate) fn note(&self, operation: Operation, failure: Option<&Failure>, took: Duration) {
        self.dollars.inc_by(operation.dollars());
        if matches!(failure, None | Some(Failure::Missing)) {
            self.answers.inc();
        }
        let operation = ("operation", ["get", "put", "list", "delete"][operation as usize]);
        let outcome = match failure {
            None => "ok",
            Some(Failure::Missing) => "missing",
            Some(Failure::ConditionFailed) => "condition_failed",
            Some(Failure::ChecksumMismatch) => "checksum_mismatch",
            Some(Failure::TimedOut) => "timed_out",
            Some(Failure::Denied(_) | Failure::NotDeleted { .. } | Failure::Unsettled(_)) => {
                "failed"
            }
        };
        self.requests.get_or_create(&[operation, ("outcome", outcome)]).inc();
        self.seconds.get_or_create(&[operation]).observe(took.as_secs_f64());
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("store");
        registry.register("requests", "Requests to the store that ended", self.requests.clone());
        registry.register("request_seconds", "How long they took", self.seconds.clone());
        registry.register("cost_dollars", "What S3 would charge for them", self.dollars.clone());
        registry.register("read_bytes", "Bytes read from the store", self.read_bytes.clone());
        registry.register("written_bytes", "Bytes written to it", self.written_bytes.clone());
        registry.register(
            "hedges",
            "Second requests for slow reads and moves",
            self.hedges.clone(),
        );
        let help = "How far the server's clock was from the store's at the last write";
        registry.register("clock_skew_seconds", help, self.clock_skew_seconds.clone());
        let help = "1 if the store accepted a write with a wrong checksum at start-up";
        registry.register("ignores_checksums", help, self.ignores_checksums.clone());
    }
}
