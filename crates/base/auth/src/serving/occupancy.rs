//! For how long each caller has lately held room in the [budget](super::budget).
//!
//! The count belongs to the caller and outlasts its leases, so a sender gains nothing by beginning
//! its request anew, by connecting again, or by keeping any particular pace.

use tokio::time::Instant;

use crate::caller_id::CallerId;

/// The time constant with which the past is forgotten, and so the occupancy of a caller that always holds room.
const MEMORY_SECONDS: f64 = 30.0;
/// A lead of this much is no reason to close a connection.
const SLACK_SECONDS: f64 = 1.0;
/// A caller that holds nothing and has less than this may be forgotten.
const NEGLIGIBLE_SECONDS: f64 = 0.01;

#[derive(Debug, Default)]
pub struct Occupancies(foldhash::HashMap<CallerId, Occupancy>);

#[derive(Debug)]
struct Occupancy {
    seconds: f64,
    counted_at: Instant,
    is_holding: bool,
}

impl Occupancy {
    fn seconds_at(&self, now: Instant) -> f64 {
        let target = if self.is_holding { MEMORY_SECONDS } else { 0.0 };
        let kept = (-(now - self.counted_at).as_secs_f64() / MEMORY_SECONDS).exp();
        target + (self.seconds - target) * kept
    }
}

impl Occupancies {
    /// Notes that `caller` has begun or ceased to hold room.
    pub fn set_holding(&mut self, caller: &CallerId, is_holding: bool) {
        let now = Instant::now();
        if let Some(known) = self.0.get_mut(caller) {
            *known = Occupancy { seconds: known.seconds_at(now), counted_at: now, is_holding };
            return;
        }
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, it| it.is_holding || it.seconds_at(now) > NEGLIGIBLE_SECONDS);
            self.0.reserve(self.0.len());
        }
        self.0.insert(caller.clone(), Occupancy { seconds: 0.0, counted_at: now, is_holding });
    }

    pub fn seconds(&self, caller: &CallerId, now: Instant) -> f64 {
        self.0.get(caller).map_or(0.0, |it| it.seconds_at(now))
    }

    /// The occupancy above which others give way to `caller`. The factor keeps a displaced caller
    /// from displacing its equals in turn.
    pub fn threshold_for(&self, caller: &CallerId, now: Instant) -> f64 {
        2.0 * self.seconds(caller, now) + SLACK_SECONDS
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Scope;

    #[tokio::test(start_paused = true)]
    async fn callers_that_have_left_are_forgotten_and_one_that_holds_room_is_not() {
        let mut occupancies = Occupancies::default();
        occupancies.set_holding(&CallerId::ADMIN, true);
        for number in 0..10_000 {
            let caller = Scope::Write(format!("t{number}").parse().unwrap()).into();
            occupancies.set_holding(&caller, true);
            tokio::time::advance(Duration::from_secs(1)).await;
            occupancies.set_holding(&caller, false);
        }
        assert!(occupancies.0.len() < 1000);
        assert!(occupancies.seconds(&CallerId::ADMIN, Instant::now()) > MEMORY_SECONDS - 1.0);
    }
}
