//! Shares the bytes of one direction of the link.
//!
//! Every transfer books the time that its bytes take, and the link is *ahead* by as much as is
//! booked beyond now. Small requests never wait. A bulk transfer waits until the link is no further
//! ahead than its lane allows, so a lane that allows more always goes before one that allows less.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::link::Lane;

/// How far ahead the link may be when a transfer that somebody waits for starts.
const URGENT_LEAD: Duration = Duration::from_millis(50);
/// The same for one that nobody waits for.
const BACKGROUND_LEAD: Duration = Duration::from_millis(10);
/// Small requests cannot book further ahead than this, so a burst of them is soon forgotten.
const SMALL_LEAD: Duration = Duration::from_millis(250);

pub(crate) struct Pace {
    bytes_per_second: f64,
    booked_until: Mutex<Instant>,
    urgent: tokio::sync::Mutex<()>,
    background: tokio::sync::Mutex<()>,
}

impl Pace {
    pub(crate) fn new(link_bytes_per_second: u64) -> Self {
        Pace {
            bytes_per_second: link_bytes_per_second.max(1) as f64 * 0.9,
            booked_until: Mutex::new(Instant::now()),
            urgent: tokio::sync::Mutex::default(),
            background: tokio::sync::Mutex::default(),
        }
    }

    /// Returns when `bytes` may be transferred. Transfers of one lane go in the order they came.
    pub(crate) async fn admit(&self, lane: Lane, bytes: u64) {
        if bytes == 0 {
            return;
        }
        let cost = Duration::from_secs_f64((bytes as f64 / self.bytes_per_second).min(3600.0));
        let (queue, lead) = match lane {
            Lane::Index | Lane::Read => {
                let _ = self.book(cost, SMALL_LEAD);
                return;
            }
            Lane::Upload | Lane::Download => (&self.urgent, URGENT_LEAD),
            Lane::Background => (&self.background, BACKGROUND_LEAD),
        };
        let _turn = queue.lock().await;
        while let Err(wait) = self.book(cost, lead) {
            tokio::time::sleep(wait).await;
        }
    }

    /// Books `cost`, or says how long it will be until the link is no more than `lead` ahead.
    fn book(&self, cost: Duration, lead: Duration) -> Result<(), Duration> {
        let (now, mut booked_until) = (Instant::now(), self.booked_until.lock());
        let ahead = booked_until.saturating_duration_since(now);
        if ahead > lead {
            return Err(ahead - lead);
        }
        *booked_until = now + ahead + cost;
        Ok(())
    }
}
