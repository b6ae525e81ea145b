//! The one path that every request takes: wait for a turn, send with a deadline, try again.
//!
//! A retry sends the same request. Whoever wants to send a different one starts over.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tidewell_net::settings::variable_value;
use tidewell_types::{Generation, RequestProgress, TenantName};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::bucket::{Bucket, Failure};
use crate::eras::{EraBucket, Eras};
use crate::hedge::Hedging;
use crate::link::{Link, Request, Slot, Tries};
use crate::metrics::{Metrics, Operation};
use crate::options::StoreOptions;
use crate::outage::{FAILURES_IN_A_DOUBT, Outage};
use crate::pace::Pace;
use crate::payload::SLICE_BYTES;
use crate::pins::Pins;
use crate::request_count::{RequestCount, RequestCounts};
use crate::s3::S3Bucket;
use crate::sending::Sending;
use crate::stall_watch::StallWatch;
use crate::turns::Turns;
use crate::variables::OpenError;

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
/// How long a request that may fail waits for its turn during an outage.
const OUTAGE_WAIT: Duration = Duration::from_millis(500);
/// What the connections of one copy can buffer.
const COPY_BUFFER_BYTES: u64 = 1 << 20;
/// Every request may be failing for one reason, so the log gets only one warning in this time.
const WARNING_PERIOD: Duration = Duration::from_secs(10);

/// One process's access to the store. Clones share the same limits.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>, Arc<EraBucket>);

pub(crate) struct Shared {
    pub(crate) options: StoreOptions,
    pub(crate) link: Link,
    pub(crate) turns: Turns,
    /// Apart from `turns`, so that no read queues behind the uploads of a flush.
    pub(crate) upload_turns: Turns,
    pub(crate) inbound: Pace,
    outbound: Pace,
    /// Reads and writes are judged apart: a store that takes no writes may still serve readers.
    read_outage: Outage,
    write_outage: Outage,
    has_struggled: AtomicBool,
    pub(crate) stall_watch: StallWatch,
    last_warning: Mutex<Option<Instant>>,
    pub(crate) hedging: Mutex<Hedging>,
    pub(crate) metrics: Metrics,
    pins: Pins,
    request_counts: RequestCounts,
    /// One permit for each byte of [`StoreOptions::copy_memory_bytes`].
    copy_memory: Semaphore,
    random: Mutex<fastrand::Rng>,
}

/// How a request has fared so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct Setbacks {
    failures: u32,
    timeouts: u32,
}

/// The variables that have a value.
fn environment() -> impl Iterator<Item = (String, String)> {
    std::env::vars_os().filter_map(|(name, text)| {
        Some((name.into_string().ok()?, variable_value(&text.to_string_lossy())?.into()))
    })
}

impl Store {
    /// Reaches `s3://BUCKET[/PREFIX]` as the `AWS_*` environment variables say. It sends nothing.
    pub fn open(url: &str, options: StoreOptions) -> Result<Store, OpenError> {
        Ok(Store::new(Arc::new(S3Bucket::open(url, environment(), options.connections)?), options))
    }

    /// The same for a backup, which may be in another store or need other keys. If any variable is
    /// named `TIDEWELL_BACKUP_AWS_*`, those take the place of all the `AWS_*` variables.
    pub fn open_backup(url: &str, options: StoreOptions) -> Result<Store, OpenError> {
        let own = Vec::from_iter(environment().filter_map(|(name, value)| {
            Some((format!("AWS_{}", name.strip_prefix("TIDEWELL_BACKUP_AWS_")?), value))
        }));
        if own.is_empty() {
            return Store::open(url, options);
        }
        Ok(Store::new(Arc::new(S3Bucket::open(url, own, options.connections)?), options))
    }

    /// Reaches any bucket.
    pub fn new(bucket: Arc<dyn Bucket>, options: StoreOptions) -> Store {
        let shared = Arc::new(Shared {
            link: Link::new(&options),
            turns: Turns::default(),
            upload_turns: Turns::default(),
            inbound: Pace::new(options.link_bytes_per_second),
            outbound: Pace::new(options.link_bytes_per_second),
            read_outage: Outage::default(),
            write_outage: Outage::default(),
            has_struggled: AtomicBool::new(false),
            stall_watch: StallWatch::default(),
            last_warning: Mutex::new(None),
            hedging: Mutex::new(Hedging::new(options.hedge_percent)),
            metrics: Metrics::new(),
            pins: Pins::default(),
            request_counts: RequestCounts::default(),
            copy_memory: Semaphore::new(options.copy_memory_bytes as usize),
            random: Mutex::new(fastrand::Rng::with_seed(options.seed)),
            options,
        });
        Store(shared, Arc::new(EraBucket::new(bucket, Eras::default())))
    }

    /// Adds the `store_*` metrics.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.0.metrics.register(registry);
    }

    /// Begins to count the requests for a tenant's objects.
    pub fn count_requests(&self, tenant: &TenantName) -> RequestCount {
        self.0.request_counts.begin(tenant)
    }

    /// Whether reads or writes have been failing without exception.
    pub fn seems_down(&self) -> bool {
        self.0.read_outage.is_on() || self.0.write_outage.is_on()
    }

    /// Whether writes have been failing without exception, whoever made them.
    pub fn seems_down_for_writes(&self) -> bool {
        self.0.write_outage.is_on()
    }

    /// Whether the last few reads or writes have failed, which may be chance.
    pub fn is_in_doubt(&self) -> bool {
        self.0.read_outage.may_be_on() || self.0.write_outage.may_be_on()
    }

    /// Whether some request has failed again and again since the last call, whatever became of the others.
    pub fn take_struggle(&self) -> bool {
        self.0.has_struggled.swap(false, Ordering::Relaxed)
    }

    /// Which classes of requests have succeeded since the last call, and whether any is stalled.
    pub fn take_request_progress(&self) -> RequestProgress {
        self.0.stall_watch.take_report()
    }

    /// The limits that it was given.
    pub fn options(&self) -> &StoreOptions {
        &self.0.options
    }

    /// As [`Bucket::endpoint`].
    pub fn endpoint(&self) -> Option<&str> {
        self.bucket().endpoint()
    }

    /// The local wall clock, in Unix milliseconds.
    pub fn unix_ms(&self) -> u64 {
        (self.options().wall_clock)().as_millis() as u64
    }

    /// The later of the two wall clocks, right or wrong.
    pub fn latest_wall_seconds(&self) -> u64 {
        (self.unix_ms() / 1000).max(self.bucket().clock_seconds().unwrap_or(0))
    }

    /// The bucket, for making the requests that are given to [`Store::send`].
    pub fn bucket(&self) -> &dyn Bucket {
        &*self.1
    }

    /// The dropped layers that readers in this process still hold.
    pub fn pins(&self) -> &Pins {
        &self.0.pins
    }

    /// The eras by which it finds indexes and layers. There are none until the label has been read.
    pub fn eras(&self) -> Eras {
        self.1.eras.read().clone()
    }

    /// As [`Eras::first_generation`].
    pub fn first_generation(&self) -> Generation {
        self.1.eras.read().first_generation()
    }

    /// When the bucket was last restored from a backup, or else 0.
    pub fn restored_unix_ms(&self) -> u64 {
        self.1.eras.read().0.last().map_or(0, |era| era.restored_unix_ms)
    }

    /// Changes the eras of this store and its clones.
    pub fn set_eras(&self, eras: Eras) {
        *self.1.eras.write() = eras;
    }

    /// The same bucket, within the same limits, as a cluster with other eras sees it.
    pub fn with_eras(&self, eras: Eras) -> Store {
        Store(self.0.clone(), Arc::new(EraBucket::new(self.1.whole.clone(), eras)))
    }

    /// The same bucket with the keys of all clusters, as they are stored.
    pub fn with_stored_keys(&self) -> Store {
        let bucket = EraBucket::new(self.1.whole.clone(), Eras::default());
        Store(self.0.clone(), Arc::new(EraBucket { lists_stored_keys: true, ..bucket }))
    }

    /// Waits until a copy to this store may hold `bytes`. One that needs all the memory runs alone.
    pub async fn reserve_for_copy(&self, bytes: u64) -> SemaphorePermit<'_> {
        let bytes = (bytes + COPY_BUFFER_BYTES).min(self.0.options.copy_memory_bytes.into());
        self.0.copy_memory.acquire_many(bytes as u32).await.expect("it is never closed")
    }

    /// A random number that follows from [`StoreOptions::seed`].
    pub fn nonce(&self) -> u128 {
        self.0.random.lock().u128(..)
    }

    /// Sends what `send` makes until the store answers or `request.tries` are used up.
    pub async fn send<T, F>(&self, request: Request<'_>, send: impl Fn() -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.send_in_turns(request, || std::future::ready(()), send).await
    }

    /// The same, but each attempt first waits for `turn`.
    pub(crate) async fn send_in_turns<T, F, W>(
        &self,
        request: Request<'_>,
        turn: impl Fn() -> W,
        send: impl Fn() -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
        W: Future<Output = ()>,
    {
        let mut setbacks = Setbacks::default();
        let watched = self.0.stall_watch.begin(request);
        let is_sliced = request.operation == Operation::Put && request.bytes > SLICE_BYTES as u64;
        let sending = is_sliced.then(|| Sending::new(self.0.metrics.sent_bytes.clone()));
        loop {
            turn().await;
            let slot = self.admit(request, setbacks).await?;
            let began = Instant::now();
            let outcome =
                Sending::during(sending.clone(), self.attempt(request, setbacks, send())).await;
            watched.iter().for_each(|write| write.note_attempt(began, outcome.as_ref().err()));
            match outcome {
                Ok(reply) => return Ok(reply),
                Err(failure) => {
                    drop(slot);
                    self.back_off(request, &mut setbacks, failure).await?;
                }
            }
        }
    }

    /// Repeats a whole operation, with a pause, until it succeeds.
    pub async fn retry_forever<T, E, F>(&self, operation: impl Fn() -> F) -> T
    where
        F: Future<Output = Result<T, E>>,
    {
        loop {
            if let Ok(value) = operation().await {
                return value;
            }
            self.pause(u32::MAX).await;
        }
    }

    /// Waits for a turn, a connection and room on the link.
    pub(crate) async fn admit(
        &self,
        request: Request<'_>,
        setbacks: Setbacks,
    ) -> Result<Slot, Failure> {
        let turn = self.outage(request).turn(request.tenant, setbacks.failures > 0);
        if request.tries == Tries::Few {
            let down = |_| Failure::Unsettled("the store is down".into());
            timeout(OUTAGE_WAIT, turn).await.map_err(down)?;
        } else {
            turn.await;
        }
        let mut slot = self.0.link.slot(request, setbacks.timeouts).await;
        let pace = match request.operation {
            Operation::Put => &self.0.outbound,
            _ => &self.0.inbound,
        };
        pace.admit(request.lane, request.bytes).await;
        slot.has_the_link();
        Ok(slot)
    }

    pub(crate) fn count_attempt(&self, tenant: &TenantName) {
        self.0.request_counts.record(tenant);
    }

    /// Gives one admitted request its time, and records how it went. The time of an upload begins
    /// again whenever that gets further.
    pub(crate) async fn attempt<T>(
        &self,
        request: Request<'_>,
        setbacks: Setbacks,
        reply: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let (outage, started) = (self.outage(request), Instant::now());
        request.tenant.inspect(|tenant| self.count_attempt(tenant));
        // A request that vanished into an outage must not keep its long deadline afterwards.
        let overtaken = async {
            outage.ended().await;
            Sending::stands_still(self.deadline(request.bytes, Setbacks::default())).await;
        };
        let result = tokio::select! {
            biased;
            result = reply => result,
            () = Sending::stands_still(self.deadline(request.bytes, setbacks)) => Err(Failure::TimedOut),
            () = overtaken => Err(Failure::TimedOut),
        };
        self.0.metrics.note(request.operation, result.as_ref().err(), started.elapsed());
        match &result {
            Err(failure) if !failure.is_answer() => outage.note_failure(failure),
            _ => outage.note_answer(),
        }
        if result.is_ok() && request.operation == Operation::Put {
            self.0.metrics.written_bytes.inc_by(request.bytes);
            let skew = self.bucket().clock_seconds().map(|it| it.abs_diff(self.unix_ms() / 1000));
            self.0.metrics.clock_skew_seconds.set(skew.unwrap_or(0) as i64);
        }
        result
    }

    pub(crate) fn deadline(&self, bytes: u64, setbacks: Setbacks) -> Duration {
        let options = &self.0.options;
        let millis = bytes.saturating_mul(1000) / options.slowest_bytes_per_second.max(1);
        // Many transfers may share a slow link, so the time for the bytes goes on doubling.
        options.timeout * (1 << setbacks.timeouts.min(4))
            + Duration::from_millis(millis.min(3_600_000)) * (1 << setbacks.timeouts.min(16))
    }

    /// Waits before the next attempt, or hands `failure` back if there is to be none.
    pub(crate) async fn back_off(
        &self,
        request: Request<'_>,
        setbacks: &mut Setbacks,
        failure: Failure,
    ) -> Result<(), Failure> {
        setbacks.failures = setbacks.failures.saturating_add(1);
        setbacks.timeouts = setbacks.timeouts.saturating_add((failure == Failure::TimedOut).into());
        let is_denied = matches!(failure, Failure::Denied(_));
        let spent = match request.tries {
            Tries::Few => setbacks.failures >= self.0.options.read_attempts,
            Tries::Many if is_denied => setbacks.failures >= self.0.options.read_attempts,
            Tries::Many => setbacks.failures >= 12,
            Tries::UntilDenied => is_denied,
            Tries::ForEver => false,
        };
        if setbacks.failures >= FAILURES_IN_A_DOUBT && !failure.is_answer() {
            self.0.has_struggled.store(true, Ordering::Relaxed);
        }
        if setbacks.failures > 1 {
            self.0.stall_watch.note_repeated_failure(request, &failure);
        }
        if spent || failure.is_answer() {
            return Err(failure);
        }
        let outage = self.outage(request);
        // The callers of these would otherwise wait in silence. The others get the failure soon.
        let is_urgent = match request.tries {
            Tries::ForEver => is_denied,
            Tries::UntilDenied => setbacks.failures >= FAILURES_IN_A_DOUBT,
            Tries::Few | Tries::Many => false,
        };
        if is_urgent && self.may_warn() || setbacks.failures.is_multiple_of(16) && !outage.is_on() {
            tracing::warn!(key = request.key, %failure, "a request to the store keeps failing");
        } else {
            tracing::debug!(key = request.key, %failure, "a request to the store failed");
        }
        tokio::select! { biased; () = outage.recovered() => {}, () = self.pause(setbacks.failures) => {} }
        Ok(())
    }

    fn may_warn(&self) -> bool {
        let mut last_warning = self.0.last_warning.lock();
        let is_due = last_warning.is_none_or(|last| last.elapsed() >= WARNING_PERIOD);
        if is_due {
            *last_warning = Some(Instant::now());
        }
        is_due
    }

    /// Sleeps for longer the more `failures` there have been, with jitter.
    pub async fn pause(&self, failures: u32) {
        let longest = FIRST_BACKOFF * (1 << failures.saturating_sub(1).min(16));
        let jitter = 0.5 + self.0.random.lock().f64() / 2.0;
        sleep(longest.min(self.0.options.backoff_cap).mul_f64(jitter)).await;
    }

    fn outage(&self, request: Request<'_>) -> &Outage {
        match request.operation {
            Operation::Get | Operation::List => &self.0.read_outage,
            Operation::Put | Operation::Delete => &self.0.write_outage,
        }
    }
}
