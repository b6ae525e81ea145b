//! Notices a class of requests that keeps failing on this server's path, although others may succeed.
//!
//! A tenant's request that keeps failing raises a *doubt* about its class. A [`trial`] then makes a
//! request of that class for no tenant, and the class is *stalled* if that fails too. The doubt ends
//! when such a request succeeds, or the store itself refuses a trial. So it outlasts the tenants.

mod trial;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::{RequestClass, RequestKind, RequestProgress, StalledRequest};
use tokio::time::Instant;

use crate::bucket::Failure;
use crate::download::PROGRESS_BYTES;
use crate::link::{Lane, Request, Tries};
use crate::metrics::Operation;

/// By then a write has had about nine attempts that failed at once, or one that timed out.
const STALL_TIME: Duration = Duration::from_secs(4);
/// Most doubts are ended by a retry before then.
const TRIAL_AFTER: Duration = Duration::from_secs(1);
/// [`Store::trial`](crate::Store::trial) judges smaller transfers, so they make one class.
const SMALLEST_CLASS_BYTES: u64 = 64 << 10;
/// Writes may time out for want of bandwidth until all of them could have been sent at this rate.
const CROWDED_BYTES_PER_SECOND: u64 = 250_000;

#[derive(Default)]
pub(crate) struct StallWatch(Mutex<State>);

#[derive(Default)]
struct State {
    doubts: BTreeMap<RequestClass, Doubt>,
    unreported_successes: BTreeSet<RequestClass>,
    /// The size of all the writes that have begun and not ended.
    unwritten_bytes: u64,
}

struct Doubt {
    /// The size of the request that raised it.
    bytes: u64,
    /// When the first and the last of the failed attempts began.
    first_attempt: Instant,
    last_attempt: Instant,
    /// The classes that have succeeded since.
    succeeded: Vec<RequestClass>,
    /// How the last trial failed, and the shortest time after which one has failed like that.
    trial_failure: Option<(Failure, Duration)>,
}

impl Doubt {
    /// Whether open writes of this size in all may be why a trial timed out after `trial_time`.
    ///
    /// Writes that share a link can all time out, again and again. So age alone rules out nothing:
    /// the others must also fit into the time that one attempt had.
    fn may_be_crowding(&self, unwritten_bytes: u64, trial_time: Duration) -> bool {
        let time_for = |bytes| Duration::from_secs(bytes / CROWDED_BYTES_PER_SECOND);
        self.first_attempt.elapsed() < time_for(unwritten_bytes)
            || trial_time < time_for(unwritten_bytes.saturating_sub(self.bytes))
    }
}

/// One write, from before its first attempt until it succeeds or is given up.
pub(crate) struct WatchedWrite<'a> {
    watch: &'a StallWatch,
    class: RequestClass,
    bytes: u64,
}

fn class_of(kind: RequestKind, is_index: bool, bytes: u64) -> RequestClass {
    RequestClass { kind, is_index, most_bytes: bytes.max(SMALLEST_CLASS_BYTES).next_power_of_two() }
}

impl StallWatch {
    /// `None` unless the request is a write that some tenant cannot do without.
    pub(crate) fn begin(&self, request: Request<'_>) -> Option<WatchedWrite<'_>> {
        let Request {
            operation: Operation::Put,
            tenant: Some(_),
            tries: Tries::ForEver,
            bytes,
            ..
        } = request
        else {
            return None;
        };
        self.0.lock().unwritten_bytes += bytes;
        let class = class_of(RequestKind::Write, request.lane == Lane::Index, bytes);
        Some(WatchedWrite { watch: self, class, bytes })
    }

    /// Notes that a request has failed again, if it is a tenant's read or deletion.
    pub(crate) fn note_repeated_failure(&self, request: Request<'_>, failure: &Failure) {
        let (kind, bytes) = match (request.operation, request.lane, request.bytes) {
            // A download names no size, and lasts if each connection brings this much.
            (Operation::Get, Lane::Download | Lane::Background, 0) => {
                (RequestKind::Read, PROGRESS_BYTES)
            }
            (Operation::Get, _, bytes) => (RequestKind::Read, bytes),
            (Operation::Delete, ..) => (RequestKind::Delete, 0),
            (Operation::Put | Operation::List, ..) => return,
        };
        let is_small_read = kind == RequestKind::Read && bytes <= SMALLEST_CLASS_BYTES;
        // One batch of deletions serves many tenants, and names none.
        let is_of_a_layer = request.key.starts_with("objects/");
        if (is_of_a_layer || request.tenant.is_some()) && may_be_the_path(failure) && !is_small_read
        {
            self.doubt(class_of(kind, false, bytes), bytes, Instant::now());
        }
    }

    fn doubt(&self, class: RequestClass, bytes: u64, began: Instant) {
        let (succeeded, trial_failure) = Default::default();
        let first =
            Doubt { bytes, first_attempt: began, last_attempt: began, succeeded, trial_failure };
        let mut state = self.0.lock();
        let doubt = state.doubts.entry(class).or_insert(first);
        doubt.last_attempt = doubt.last_attempt.max(began);
    }

    fn note_success(&self, class: RequestClass) {
        let mut state = self.0.lock();
        state.unreported_successes.insert(class);
        state.doubts.retain(|doubted, Doubt { succeeded, .. }| {
            if !succeeded.contains(&class) {
                succeeded.push(class);
            }
            !doubted.is_vouched_for_by(succeeded)
        });
    }

    /// The class that is to be tried, and the size to try.
    fn next_trial(&self) -> Option<(RequestClass, u64)> {
        let state = self.0.lock();
        let due = state.doubts.iter().find(|(_, it)| it.first_attempt.elapsed() >= TRIAL_AFTER);
        due.map(|(&class, doubt)| (class, doubt.bytes))
    }

    fn note_failed_trial(&self, class: RequestClass, began: Instant, failure: &Failure) {
        if !may_be_the_path(failure) {
            self.drop_doubt(class);
        } else if let Some(doubt) = self.0.lock().doubts.get_mut(&class) {
            doubt.last_attempt = doubt.last_attempt.max(began);
            let alike = doubt.trial_failure.take().filter(|(earlier, _)| earlier == failure);
            let shortest = alike.map_or(Duration::MAX, |(_, time)| time).min(began.elapsed());
            doubt.trial_failure = Some((failure.clone(), shortest));
        }
    }

    fn drop_doubt(&self, class: RequestClass) {
        self.0.lock().doubts.remove(&class);
    }

    pub(crate) fn take_report(&self) -> RequestProgress {
        let state = &mut *self.0.lock();
        let stalled = state.doubts.iter().find_map(|(&class, doubt)| {
            let (failure, trial_time) = doubt.trial_failure.as_ref()?;
            (doubt.first_attempt.elapsed() >= STALL_TIME).then(|| StalledRequest {
                class,
                attempted_ms_ago: doubt.last_attempt.elapsed().as_millis() as u64,
                is_unexplained: *failure != Failure::TimedOut
                    || !doubt.may_be_crowding(state.unwritten_bytes, *trial_time),
            })
        });
        let succeeded = Vec::from_iter(std::mem::take(&mut state.unreported_successes));
        RequestProgress { succeeded, stalled }
    }
}

impl WatchedWrite<'_> {
    pub(crate) fn note_attempt(&self, began: Instant, failure: Option<&Failure>) {
        match failure {
            None => self.watch.note_success(self.class),
            Some(failure) if may_be_the_path(failure) => {
                self.watch.doubt(self.class, self.bytes, began)
            }
            Some(_) => {}
        }
    }
}

impl Drop for WatchedWrite<'_> {
    fn drop(&mut self) {
        self.watch.0.lock().unwritten_bytes -= self.bytes;
    }
}

/// A store that refuses or throttles a request, or is full, would do the same to another server.
fn may_be_the_path(failure: &Failure) -> bool {
    let is_refusal = failure.is_answer() || matches!(failure, Failure::Denied(_));
    !(is_refusal || failure.is_throttling() || failure.is_lack_of_room())
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn writes_that_crowd_each_other_out_explain_their_timeouts_at_any_age() {
        let tenant = "shop".parse().unwrap();
        let chore = Request::chore(Operation::Put, Some(&tenant), "key", Tries::ForEver);
        let request = Request { bytes: 250_000, ..chore };
        let cut = Failure::Unsettled("the connection was reset".into());
        for (count, failure, is_unexplained) in
            [(20, Failure::TimedOut, false), (1, Failure::TimedOut, true), (20, cut, true)]
        {
            let watch = StallWatch::default();
            let writes = Vec::from_iter((0..count).map(|_| watch.begin(request).unwrap()));
            writes[0].note_attempt(Instant::now(), Some(&failure));
            sleep(Duration::from_secs(600)).await;
            let began = Instant::now();
            sleep(Duration::from_secs(5)).await;
            watch.note_failed_trial(writes[0].class, began, &failure);
            assert_eq!(watch.take_report().stalled.unwrap().is_unexplained, is_unexplained);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_is_stalled_until_one_like_it_succeeds_or_the_store_itself_refuses_its_trial() {
        let (watch, tenant) = (StallWatch::default(), "shop".parse().unwrap());
        let chore = Request::chore(Operation::Put, Some(&tenant), "key", Tries::ForEver);
        let write = |lane, bytes| watch.begin(Request { lane, bytes, ..chore }).unwrap();
        let is_stalled = || watch.take_report().stalled.is_some();
        let layer = write(Lane::Upload, 2 << 20);
        let stall = async || {
            layer.note_attempt(Instant::now(), Some(&Failure::TimedOut));
            watch.note_failed_trial(layer.class, Instant::now(), &Failure::TimedOut);
            assert!(!is_stalled());
            sleep(STALL_TIME).await;
            assert!(is_stalled());
        };
        stall().await;
        write(Lane::Upload, 1 << 20).note_attempt(Instant::now(), None);
        assert!(is_stalled());
        write(Lane::Index, 2 << 20).note_attempt(Instant::now(), None);
        assert!(!is_stalled());

        stall().await;
        let throttled = Failure::Unsettled("SlowDown (503)".into());
        watch.note_failed_trial(layer.class, Instant::now(), &throttled);
        assert!(!is_stalled());
    }
}
