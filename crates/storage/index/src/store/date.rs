//! Keeps the store's time from the `Date` of its replies.

use parking_lot::Mutex;
use tokio::time::Instant;

/// A `Date` in Unix seconds, and when it arrived.
type Dated = (u64, Instant);

/// The reply that tells the time best, and the last one, or of the last few the one that is furthest behind.
#[derive(Debug, Default)]
pub(super) struct StoreClock(Mutex<Option<(Dated, Dated)>>);

impl StoreClock {
    /// The store's time now, or `None` before its first reply.
    pub(super) fn seconds(&self) -> Option<u64> {
        self.0.lock().map(|(best, _)| now_by(best))
    }

    /// The same, if the last reply only seemed late, because the store's clock had been set back.
    pub(super) fn least_seconds(&self) -> Option<u64> {
        self.0.lock().map(|(best, last)| now_by(best).min(now_by(last)))
    }

    /// Takes the `Date` of a reply that has just arrived.
    ///
    /// The store may have dated it at any time since `sent`. So a slow reply, or one that waited for a
    /// paused process, does not set the clock back by what its delay explains. That includes a fraction
    /// of a second, or replies that grow later by degrees would take the clock with them.
    pub(super) fn note_reply(&self, date_seconds: u64, sent: Instant) {
        let mut known = self.0.lock();
        let (last, delay_seconds) = ((date_seconds, Instant::now()), sent.elapsed().as_secs());
        let explained = date_seconds..=date_seconds + delay_seconds + 1;
        let kept =
            known.filter(|&(best, _)| delay_seconds > 0 && explained.contains(&now_by(best)));
        // A reply that arrived after `sent` may have been dated after this one, and after a step back.
        let overtaker = known.filter(|&(_, it)| it.1 > sent && now_by(it) < date_seconds);
        *known = Some((kept.map_or(last, |(best, _)| best), overtaker.map_or(last, |(_, it)| it)));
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
            assert_eq!((clock.seconds(), clock.least_seconds()), (Some(expected), Some(date)));
            clock.note_reply(expected - 1, Instant::now());
            assert_eq!(clock.seconds(), Some(expected - 1), "a prompt reply is always believed");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reply_from_before_a_step_back_does_not_hide_the_step() {
        let (clock, sent) = (StoreClock::default(), Instant::now());
        clock.note_reply(1000, sent);
        tokio::time::sleep(Duration::from_secs(8)).await;
        // The store's clock has gone back by 20 s since it dated the slow reply.
        clock.note_reply(988, Instant::now());
        clock.note_reply(1000, sent);
        assert_eq!(clock.least_seconds(), Some(988));
        clock.note_reply(1008, Instant::now());
        assert_eq!(clock.least_seconds(), Some(1008), "the clock has been put right");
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
