//! How long the sender of a large frame or of a body may keep its memory waiting.
//!
//! A limit on each pause is not enough, since one byte now and then would keep the memory for ever.
//! Only the time spent waiting for the sender counts, and not the receiver's own pauses.
//!
//! That pace lets one request last for hours. So room that another caller waits for is kept only
//! for a [`Turn`], which asks for a much higher pace.

use std::time::Duration;

use tokio::time::Instant;

/// How long a peer may pause, whether it sends a request or takes answers.
pub const STALL_LIMIT: Duration = Duration::from_secs(10);
/// The waits for one request may add up to [`STALL_LIMIT`], and a second more for this many bytes.
/// It is low because many writers may share one slow link, and one that is cut off starts again.
const LEAST_BYTES_PER_SECOND: usize = 8 << 10;

/// How long to wait for more of a request, of which `received_bytes` have come in `waited`.
pub fn patience(received_bytes: usize, waited: Duration) -> Duration {
    let earned = Duration::from_secs((received_bytes / LEAST_BYTES_PER_SECOND) as u64);
    (STALL_LIMIT + earned).saturating_sub(waited).min(STALL_LIMIT)
}

/// A turn lasts this long without any bytes, and no more than this can be earned in advance.
const TURN_GRACE: Duration = Duration::from_secs(30);
/// At this pace, the largest frame takes 256 s.
const TURN_BYTES_PER_SECOND: f64 = (256 << 10) as f64;

/// How long a request may keep its room, or its place in line, from a caller that waits.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    ends_at: Instant,
}

impl Turn {
    pub fn begin() -> Turn {
        Turn { ends_at: Instant::now() + TURN_GRACE }
    }

    /// Notes that `bytes` more of the request have come.
    pub fn extend(&mut self, bytes: u64) {
        let earned = Duration::from_secs_f64(bytes as f64 / TURN_BYTES_PER_SECOND);
        self.ends_at = (self.ends_at + earned).min(Instant::now() + TURN_GRACE);
    }

    pub fn is_over(&self) -> bool {
        Instant::now() >= self.ends_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_link_is_waited_for_and_a_trickle_is_not() {
        assert_eq!(patience(0, Duration::ZERO), STALL_LIMIT);
        assert_eq!(patience(64 << 20, Duration::from_secs(1000)), STALL_LIMIT);
        assert_eq!(patience(1000, STALL_LIMIT), Duration::ZERO);
    }

    #[test]
    fn forty_writers_that_share_a_link_of_400_kb_a_second_get_their_appends_through() {
        for seconds in 0..420 {
            let left = patience(seconds * 10_000, Duration::from_secs(seconds as u64));
            assert!(left > Duration::from_secs(1), "it is cut off after {seconds} s");
        }
    }
}
