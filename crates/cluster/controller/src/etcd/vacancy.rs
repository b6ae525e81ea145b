//! Decides when the lack of a leader in etcd shows that no controller leads.
//!
//! An etcd that has been wiped or restored may have forgotten a leader whose lease is still running.
//! Two leaders at once could each have an owner serve the same tenant. So a controller stands at once
//! only if it has watched the last term end in this etcd, and otherwise after a lease's time.
//!
//! The wait comes before the claim. So the end of any term proves that all earlier ones are over.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

pub(super) struct Vacancy {
    lease_time: Duration,
    last: Option<Look>,
}

/// What one read of the leader's key showed.
#[derive(Clone, Copy)]
struct Look {
    asked: Instant,
    revision: i64,
    /// From when no controller can be leading. `None` if the key was there.
    clear_at: Option<Instant>,
}

impl Vacancy {
    pub(super) fn new(lease_time: Duration) -> Vacancy {
        Vacancy { lease_time, last: None }
    }

    pub(super) fn assume_clear(&mut self, now: Instant) {
        self.last = Some(Look { asked: now, revision: 0, clear_at: Some(now) });
    }

    /// Takes in a read of the leader's key, and says whether this controller may claim it now.
    pub(super) fn observe(&mut self, read: Range<Instant>, revision: i64, is_led: bool) -> bool {
        // A long gap could hide a whole term, and a revision falls only if etcd has lost its data.
        let is_unbroken =
            |last: &Look| read.end - last.asked < self.lease_time && revision >= last.revision;
        let clear_at = match self.last.filter(is_unbroken) {
            _ if is_led => None,
            Some(Look { clear_at: Some(clear_at), .. }) => Some(clear_at),
            // The end of a term deletes the key, which is a change.
            Some(last) if revision > last.revision => Some(read.end),
            _ => Some(read.end + self.lease_time),
        };
        self.last = Some(Look { asked: read.start, revision, clear_at });
        clear_at.is_some_and(|clear_at| clear_at <= read.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each look is the second at which it is made, the revision, and whether the key is there.
    fn first_claim(looks: &[(u64, i64, bool)]) -> Option<u64> {
        let (mut vacancy, start) = (Vacancy::new(Duration::from_secs(3)), Instant::now());
        let claim = looks.iter().find(|&&(second, revision, is_led)| {
            let at = start + Duration::from_secs(second);
            vacancy.observe(at..at, revision, is_led)
        });
        claim.map(|look| look.0)
    }

    #[test]
    fn a_controller_that_watched_the_last_term_end_stands_at_once() {
        assert_eq!(first_claim(&[(0, 7, true), (1, 8, false)]), Some(1));
    }

    #[test]
    fn any_other_waits_until_a_forgotten_lease_would_have_run_out() {
        let vacant = |from: u64, revision| (from..20).map(move |at| (at, revision, false));
        let after = |look, from, revision| {
            first_claim(&Vec::from_iter([look].into_iter().chain(vacant(from, revision))))
        };
        assert_eq!(first_claim(&Vec::from_iter(vacant(0, 1))), Some(3), "it has just started");
        assert_eq!(after((0, 7, true), 1, 1), Some(4), "etcd was wiped");
        assert_eq!(after((0, 7, true), 1, 7), Some(4), "the key went without a change");
        assert_eq!(after((0, 7, true), 5, 8), Some(8), "it was away");
        assert_eq!(after((0, 7, false), 2, 1), Some(5), "etcd was wiped during the wait");
    }
}
