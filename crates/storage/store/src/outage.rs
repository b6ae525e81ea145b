//! Notices that the store is down, and keeps thousands of retries from hammering it.
//!
//! After a long run of failures, requests go one at a time, a few a second. The first answer ends the
//! outage and wakes everybody, including those that are backing off. A store that throttles us ends many
//! short outages each second, and waking those at each would send it their requests without any pause.
//! So they are woken only if no other outage has ended lately.
//!
//! The run may also come from a few tenants whose objects the store refuses. So the line for those turns
//! holds only one retry, and one request of each share of the tenants. Another's request soon gets through.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tidewell_types::TenantName;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep_until};

use crate::link::{SHARES, share_of};

/// So many failures in a row do not happen by chance, even when every second request fails.
const FAILURES_IN_AN_OUTAGE: u32 = 32;
/// So many are a reason to try the store out.
pub(crate) const FAILURES_IN_A_DOUBT: u32 = 3;
const TURN: Duration = Duration::from_millis(50);
/// An outage that ends this soon after another is part of one spell of trouble.
const SPELL: Duration = Duration::from_secs(2);

pub(crate) struct Outage {
    failures_in_a_row: AtomicU32,
    /// When the next request may go. It is a time and not a pause, because readers give up while
    /// they wait, and if each began the pause anew none would ever reach its end.
    next_turn: Mutex<Option<Instant>>,
    /// Each is held by a request from when it joins the line until its turn.
    retry_in_line: Mutex<()>,
    shares_in_line: Vec<Mutex<()>>,
    ended: Notify,
    ended_at: parking_lot::Mutex<Option<Instant>>,
    recovered: Notify,
}

impl Default for Outage {
    fn default() -> Outage {
        Outage {
            failures_in_a_row: AtomicU32::new(0),
            next_turn: Mutex::default(),
            retry_in_line: Mutex::default(),
            shares_in_line: (0..SHARES).map(|_| Mutex::default()).collect(),
            ended: Notify::new(),
            ended_at: parking_lot::Mutex::default(),
            recovered: Notify::new(),
        }
    }
}

impl Outage {
    pub(crate) fn is_on(&self) -> bool {
        self.failures_in_a_row.load(Ordering::SeqCst) >= FAILURES_IN_AN_OUTAGE
    }

    pub(crate) fn may_be_on(&self) -> bool {
        self.failures_in_a_row.load(Ordering::SeqCst) >= FAILURES_IN_A_DOUBT
    }

    /// Returns when a request may be sent.
    pub(crate) async fn turn(&self, tenant: Option<&TenantName>, is_retry: bool) {
        let ended = self.ended.notified();
        if self.is_on() {
            let turn = async {
                let _retry = if is_retry { Some(self.retry_in_line.lock().await) } else { None };
                let _share = self.shares_in_line[share_of(tenant)].lock().await;
                let mut next_turn = self.next_turn.lock().await;
                sleep_until(*next_turn.get_or_insert_with(|| Instant::now() + TURN)).await;
                *next_turn = Some(Instant::now() + TURN);
            };
            tokio::select! { biased; () = ended => {}, () = turn => {} }
        }
    }

    /// Returns when an outage next ends.
    pub(crate) async fn ended(&self) {
        self.ended.notified().await;
    }

    /// Returns when a request that is backing off should try again at once.
    pub(crate) async fn recovered(&self) {
        self.recovered.notified().await;
    }

    pub(crate) fn note_answer(&self) {
        if self.failures_in_a_row.swap(0, Ordering::SeqCst) >= FAILURES_IN_AN_OUTAGE {
            self.ended.notify_waiters();
            let before = self.ended_at.lock().replace(Instant::now());
            if before.is_none_or(|before| before.elapsed() >= SPELL) {
                tracing::info!("the store answers again");
                self.recovered.notify_waiters();
            }
        }
    }

    pub(crate) fn note_failure(&self, why: &dyn std::fmt::Display) {
        if self.failures_in_a_row.fetch_add(1, Ordering::SeqCst) == FAILURES_IN_AN_OUTAGE - 1 {
            tracing::warn!(%why, "the store seems to be down; sending one request at a time");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    async fn wakes_retries(outage: &Outage, after: Duration) -> bool {
        (0..FAILURES_IN_AN_OUTAGE).for_each(|_| outage.note_failure(&"slow down"));
        let (mut recovered, mut ended) = (pin!(outage.recovered()), pin!(outage.ended()));
        assert!(poll!(&mut recovered).is_pending() && poll!(&mut ended).is_pending());
        tokio::time::sleep(after).await;
        outage.note_answer();
        assert!(poll!(ended).is_ready());
        poll!(recovered).is_ready()
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_answers_only_now_and_then_does_not_cut_backoffs_short() {
        let outage = Outage::default();
        assert!(wakes_retries(&outage, TURN).await);
        for _ in 0..100 {
            assert!(!wakes_retries(&outage, TURN).await);
        }
        assert!(wakes_retries(&outage, SPELL).await);
    }
}
