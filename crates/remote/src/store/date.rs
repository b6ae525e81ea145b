//! Keeps the store's time from the `Date` of its replies.

use parking_lot::Mutex;
use tokio::time::Instant;

/// A `Date` in Unix seconds, and when it arrived.
#[derive(Debug, Default)]
pub(super) struct StoreClock(Mutex<Option<(u64, Instant)>>);

impl StoreClock {
    /// The store's time now, or `None` before its first reply.
    pub(super) fn seconds(&self) -> Option<u64> {
        self.0.lock().map(now_by)
    }

    /// Takes the `Date` of a reply that has just arrived.
    ///
    /// The store may have dated it at any time since `sent`. So a slow reply, or one that waited for a
    /// paused process, does not set the clock back by what its delay explains.
    pub(super) fn note_reply(&self, date_seconds: u64, sent: Instant) {
        let (mut known, delay_seconds) = (self.0.lock(), sent.elapsed().as_secs());
        let behind_seconds = known.map_or(0, now_by).saturating_sub(date_seconds);
        if delay_seconds == 0 || !(1..=delay_seconds + 1).contains(&behind_seconds) {
            *known = Some((date_seconds, Instant::now()));
        }
    }
}

fn now_by((date_seconds, arrived): (u64, Instant)) -> u64 {
    date_seconds + arrived.elapsed().as_secs()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_reply_sets_the_stores_clock_back_only_if_its_delay_cannot_explain_its_date() {
        for (date, expected) in [(1000, 1030), (1015, 1030), (1100, 1100), (900, 900)] {
            let (clock, sent) = (StoreClock::default(), Instant::now());
            clock.note_reply(1000, sent);
            tokio::time::sleep(Duration::from_secs(30)).await;
            clock.note_reply(date, sent);
            assert_eq!(clock.seconds(), Some(expected));
            clock.note_reply(expected - 1, Instant::now());
            assert_eq!(clock.seconds(), Some(expected - 1), "a prompt reply is always believed");
        }
    }
}
