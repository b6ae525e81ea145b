//! Lets an upload that has missed its deadline go on beside its retries.
//!
//! A deadline cannot tell an upload that has vanished from one that shares a slow link. The retries
//! are for the first case. In the second, they only take the link from the attempts that they repeat.
//! So those of several slices together go at the slowest rate that deadlines allow for. An attempt that a later one
//! of its size has overtaken is not held up by the link, and is repeated at once.

use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::time::Duration;

use futures::future::{MaybeDone, maybe_done};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep_until};

use crate::bucket::Failure;
use crate::client::Store;
use crate::link::{Request, SHARES, share_of};
use crate::options::StoreOptions;
use crate::payload::SLICE_BYTES;

/// What the uploads of one process share.
pub(crate) struct Overdue {
    /// One for each attempt that may outlast its slot.
    permits: Semaphore,
    /// When the newest attempt that has succeeded began, by the binary logarithm of its size.
    newest_success: watch::Sender<BTreeMap<u32, Instant>>,
    /// When the next large retry may go. Each share of the tenants has one place in the line for it.
    next_turn: Mutex<Instant>,
    shares_in_line: Vec<Mutex<()>>,
}

impl Overdue {
    pub(crate) fn new(options: &StoreOptions) -> Overdue {
        Overdue {
            permits: Semaphore::new(options.uploads.saturating_mul(2).min(1 << 20)),
            newest_success: watch::Sender::default(),
            next_turn: Mutex::new(Instant::now()),
            shares_in_line: (0..SHARES).map(|_| Mutex::default()).collect(),
        }
    }

    fn note_success(&self, bytes: u64, began: Instant) {
        if bytes > SLICE_BYTES as u64 {
            self.newest_success.send_modify(|by_size| {
                let newest = by_size.entry(bytes.ilog2()).or_insert(began);
                *newest = began.max(*newest);
            });
        }
    }

    /// Returns when the attempt that `began` then may be repeated.
    async fn turn(&self, options: &StoreOptions, request: Request<'_>, began: Instant) {
        if request.bytes <= SLICE_BYTES as u64 {
            return;
        }
        let mut successes = self.newest_success.subscribe();
        let overtaken = successes.wait_for(|by_size| {
            by_size.range(request.bytes.ilog2()..).any(|(_, &it)| it > began + options.timeout)
        });
        let paced = async {
            let _place = self.shares_in_line[share_of(request.tenant)].lock().await;
            let mut next_turn = self.next_turn.lock().await;
            sleep_until(*next_turn).await;
            let seconds = request.bytes as f64 / options.slowest_bytes_per_second.max(1) as f64;
            *next_turn = Instant::now() + Duration::from_secs_f64(seconds);
        };
        tokio::select! { biased; _ = overtaken => {}, () = paced => {} }
    }
}

/// The oldest attempt at a write whose outcome has not been taken.
struct Oldest<'a, F: Future> {
    reply: Pin<Box<MaybeDone<F>>>,
    began: Instant,
    _permit: SemaphorePermit<'a>,
}

impl<F: Future> Oldest<'_, F> {
    async fn outcome(&mut self) -> F::Output {
        self.reply.as_mut().await;
        self.reply.as_mut().take_output().expect("an outcome is taken once")
    }
}

impl Store {
    /// As [`Store::send`], for a write that does no harm by landing twice. No attempt outlasts the call.
    pub async fn upload<T, F>(
        &self,
        request: Request<'_>,
        send: impl Fn() -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let (overdue, oldest) = (&self.0.link.overdue, Mutex::new(None::<Oldest<'_, _>>));
        let send = || async {
            let began = Instant::now();
            send().await.inspect(|_| overdue.note_success(request.bytes, began))
        };
        let turn = || async {
            if let Some(Oldest { reply, began, .. }) = &mut *oldest.lock().await {
                let turn = overdue.turn(self.options(), request, *began);
                tokio::select! { biased; () = reply => {}, () = turn => {} }
            }
        };
        let attempt = || async {
            let mut oldest = oldest.lock().await;
            if let Some(earlier) = &mut *oldest {
                let mut retry = pin!(send());
                let outcome: Result<T, Failure> = tokio::select! {
                    biased;
                    outcome = earlier.outcome() => outcome,
                    outcome = &mut retry => return outcome,
                };
                *oldest = None;
                return if outcome.is_ok() { outcome } else { retry.await };
            }
            let Ok(_permit) = overdue.permits.try_acquire() else { return send().await };
            let (reply, began) = (Box::pin(maybe_done(send())), Instant::now());
            let outcome = oldest.insert(Oldest { reply, began, _permit }).outcome().await;
            *oldest = None;
            outcome
        };
        self.send_in_turns(request, turn, attempt).await
    }
}
