//! Notices that the store is down, and keeps thousands of retries from hammering it.
//!
//! After a long run of failures, requests go one at a time, a few a second. The first answer ends the
//! outage and wakes everybody, including those that are backing off.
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

pub(crate) struct Outage {
    failures_in_a_row: AtomicU32,
    /// When the next request may go. It is a time and not a pause, because readers give up while
    /// they wait, and if each began the pause anew none would ever reach its end.
    next_turn: Mutex<Option<Instant>>,
    /// Each is held by a request from when it joins the line until its turn.
    retry_in_line: Mutex<()>,
    shares_in_line: Vec<Mutex<()>>,
    ended: Notify,
}

impl Default for Outage {
    fn default() -> Outage {
        let (failures_in_a_row, next_turn, retry_in_line, ended) = Default::default();
        let shares_in_line = (0..SHARES).map(|_| Mutex::default()).collect();
        Outage { failures_in_a_row, next_turn, retry_in_line, shares_in_line, ended }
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

    pub(crate) fn note_answer(&self) {
        if self.failures_in_a_row.swap(0, Ordering::SeqCst) >= FAILURES_IN_AN_OUTAGE {
            tracing::info!("the store answers again");
            self.ended.notify_waiters();
        }
    }

    pub(crate) fn note_failure(&self, why: &dyn std::fmt::Display) {
        if self.failures_in_a_row.fetch_add(1, Ordering::SeqCst) == FAILURES_IN_AN_OUTAGE - 1 {
            tracing::warn!(%why, "the store seems to be down; sending one request at a time");
        }
    }
}
