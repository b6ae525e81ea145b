//! Notices writes of indexes and layers that keep failing, although other requests may succeed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::{StalledWrite, WriteClass, WriteProgress};
use tokio::time::Instant;

use crate::bucket::Failure;
use crate::link::{Lane, Request, Tries};
use crate::metrics::Operation;

/// By then a write has had about nine attempts that failed at once, or one that timed out.
const STALL_TIME: Duration = Duration::from_secs(4);
/// The trial of the store judges smaller writes, so they make one class.
const SMALLEST_CLASS_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(crate) struct WriteWatch(Mutex<State>);

#[derive(Default)]
struct State {
    last_success: BTreeMap<WriteClass, Instant>,
    unreported_successes: BTreeSet<WriteClass>,
    failing: BTreeMap<u64, Failing>,
    next_number: u64,
}

/// A write whose attempts have all failed. The times are those at which the first and the last began.
struct Failing {
    class: WriteClass,
    first_attempt: Instant,
    last_attempt: Instant,
}

/// One write, from before its first attempt until it succeeds or is given up.
pub(crate) struct WatchedWrite<'a> {
    watch: &'a WriteWatch,
    class: WriteClass,
    number: u64,
}

impl WriteWatch {
    /// `None` unless the request is a write that some tenant cannot do without.
    pub(crate) fn begin(&self, request: Request<'_>) -> Option<WatchedWrite<'_>> {
        let Request { operation: Operation::Put, tenant: Some(_), tries: Tries::ForEver, .. } =
            request
        else {
            return None;
        };
        let most_bytes = request.bytes.max(SMALLEST_CLASS_BYTES).next_power_of_two();
        let class = WriteClass { is_index: request.lane == Lane::Index, most_bytes };
        let mut state = self.0.lock();
        state.next_number += 1;
        Some(WatchedWrite { watch: self, class, number: state.next_number })
    }

    pub(crate) fn take_report(&self) -> WriteProgress {
        let state = &mut *self.0.lock();
        let stalled = state.failing.values().filter(|write| {
            let last = |is_alike: &dyn Fn(WriteClass) -> bool| {
                let alike = state.last_success.iter().filter(|&(&it, _)| is_alike(it));
                alike.fold(write.first_attempt, |since, (_, &at)| since.max(at))
            };
            let of_kind = last(&|it| it.is_index == write.class.is_index);
            of_kind.min(last(&|it| it.most_bytes >= write.class.most_bytes)).elapsed() >= STALL_TIME
        });
        let stalled = stalled.map(|&Failing { class, last_attempt, .. }| StalledWrite {
            class,
            attempted_ms_ago: last_attempt.elapsed().as_millis() as u64,
        });
        let stalled = stalled.min();
        let succeeded = Vec::from_iter(std::mem::take(&mut state.unreported_successes));
        WriteProgress { succeeded, stalled }
    }
}

impl WatchedWrite<'_> {
    pub(crate) fn note_attempt(&self, began: Instant, failure: Option<&Failure>) {
        let (state, class) = (&mut *self.watch.0.lock(), self.class);
        match failure {
            None => {
                state.last_success.insert(class, Instant::now());
                state.unreported_successes.insert(class);
            }
            Some(failure) if may_be_the_path(failure) => {
                let first = Failing { class, first_attempt: began, last_attempt: began };
                state.failing.entry(self.number).or_insert(first).last_attempt = began;
            }
            Some(_) => _ = state.failing.remove(&self.number),
        }
    }
}

impl Drop for WatchedWrite<'_> {
    fn drop(&mut self) {
        self.watch.0.lock().failing.remove(&self.number);
    }
}

/// A store that refuses or throttles a tenant's writes, or is full, would do the same to another server.
fn may_be_the_path(failure: &Failure) -> bool {
    let is_refusal = failure.is_answer() || matches!(failure, Failure::Denied(_));
    !(is_refusal || failure.is_throttling() || failure.is_lack_of_room())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_write_is_stalled_until_one_like_it_succeeds_or_the_store_itself_refuses_it() {
        let (watch, tenant) = (WriteWatch::default(), "shop".parse().unwrap());
        let chore = Request::chore(Operation::Put, Some(&tenant), "key", Tries::ForEver);
        let write = |lane, bytes| watch.begin(Request { lane, bytes, ..chore }).unwrap();
        let is_stalled = || watch.take_report().stalled.is_some();
        let layer = write(Lane::Upload, 2 << 20);
        layer.note_attempt(Instant::now(), Some(&Failure::TimedOut));
        assert!(!is_stalled());
        tokio::time::sleep(STALL_TIME).await;
        write(Lane::Upload, 1 << 20).note_attempt(Instant::now(), None);
        assert!(is_stalled());
        write(Lane::Index, 2 << 20).note_attempt(Instant::now(), None);
        assert!(!is_stalled());
        tokio::time::sleep(STALL_TIME).await;
        assert!(is_stalled());
        layer.note_attempt(Instant::now(), Some(&Failure::Unsettled("SlowDown (503)".into())));
        assert!(!is_stalled());
    }
}
