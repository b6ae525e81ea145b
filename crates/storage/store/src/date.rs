//! Keeps the store's time from the `Date` of its replies.

use parking_lot::Mutex;
use tokio::time::Instant;

/// A `Date` in Unix seconds, and when it arrived.
type Dated = (u64, Instant);

/// The reply that tells the time best.
#[derive(Debug, Default)]
pub(crate) struct StoreClock(Mutex<Option<Dated>>);

impl StoreClock {
    /// The store's time now, or `None` before its first reply.
    pub(crate) fn seconds(&self) -> Option<u64> {
        self.0.lock().map(now_by)
    }

    /// Takes the `Date` of a reply that has just arrived.
    ///
    /// The store may have dated it at any time since `sent`. So a slow reply, or one that waited for a
    /// paused process, does not set the clock back by what its delay explains. That includes a fraction
    /// of a second, or replies that grow later by degrees would take the clock with them.
    pub(crate) fn note_reply(&self, date_seconds: u64, sent: Instant) {
        let mut known = self.0.lock();
        let delay_seconds = sent.elapsed().as_secs();
        let explained = date_seconds..=date_seconds + delay_seconds + 1;
        let kept = known.filter(|&best| delay_seconds > 0 && explained.contains(&now_by(best)));
        *known = kept.or(Some((date_seconds, Instant::now())));
    }
}

fn now_by((date_seconds, arrived): Dated) -> u64 {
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

    #[tokio::test(start_paused = true)]
    async fn replies_that_grow_later_by_degrees_do_not_set_the_stores_clock_back() {
        let (clock, origin) = (StoreClock::default(), Instant::now());
        for delay in (0..20_000).step_by(10).map(Duration::from_millis) {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let sent = Instant::now() - delay;
            clock.note_reply((sent - origin).as_secs(), sent);
            let behind = origin.elapsed().as_secs() - clock.seconds().unwrap();
            assert!(behind <= 3, "{behind} s behind with replies that are {delay:?} late");
        }
    }
}
