//! Tells a busy controller from a frozen one, for all of a client's calls together.
//!
//! Any answer shows that a controller is alive, and at most one probe of it is in flight. A probe for
//! each slow call would double the connections of a controller that is already busy. Once its port was
//! full, every call would be given up and made again, and the handshakes would keep it that way.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// What a client and its sessions have heard from one controller.
#[derive(Debug, Default)]
pub(crate) struct Liveness {
    answered_at: Mutex<Option<Instant>>,
    /// When a probe last ran out of time. It is locked during a probe.
    found_silent_at: tokio::sync::Mutex<Option<Instant>>,
}

impl Liveness {
    pub fn note_answer(&self) {
        *self.answered_at.lock() = Some(Instant::now());
    }

    /// The time of the newest answer after `since`, or `None` if the controller is silent. Without
    /// such an answer, this waits for the probe in flight, or else gives `probe` the time `limit`.
    pub async fn answer_after(
        &self,
        since: Instant,
        probe: impl Future,
        limit: Duration,
    ) -> Option<Instant> {
        let answer = || self.answered_at.lock().filter(|&at| at > since);
        let began = Some(Instant::now());
        let mut found_silent_at = self.found_silent_at.lock().await;
        if answer().is_none() && *found_silent_at < began {
            match timeout(limit, probe).await {
                Ok(_) => self.note_answer(),
                Err(_) => *found_silent_at = Some(Instant::now()),
            }
        }
        answer()
    }
}
