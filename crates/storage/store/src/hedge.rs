//! Decides when a slow read is worth a second request.

use std::time::Duration;

/// How many hedges may be saved up for a burst of slow reads.
const MOST_SAVED: f64 = 32.0;
/// How far one read moves the threshold.
const STEP: f64 = 0.05;

/// A threshold that follows the store's latency, and a budget that each read pays into.
pub(crate) struct Hedging {
    share: f64,
    saved: f64,
    threshold_seconds: f64,
}

impl Hedging {
    pub(crate) fn new(percent: u32) -> Self {
        Hedging { share: f64::from(percent.min(100)) / 100.0, saved: 0.0, threshold_seconds: 0.06 }
    }

    /// Counts a read, and says after how long it is slow.
    pub(crate) fn begin(&mut self) -> Duration {
        self.saved = (self.saved + self.share).min(MOST_SAVED);
        self.threshold()
    }

    pub(crate) fn threshold(&self) -> Duration {
        Duration::from_secs_f64(self.threshold_seconds)
    }

    /// Moves the threshold towards the latency at which slow reads use 70% of the budget.
    pub(crate) fn observe(&mut self, slow: bool) {
        let step = STEP * (f64::from(u8::from(slow)) - 0.7 * self.share);
        self.threshold_seconds = (self.threshold_seconds * (1.0 + step)).clamp(0.005, 2.0);
    }

    /// Pays for one hedge, if the budget can.
    pub(crate) fn spend(&mut self) -> bool {
        let affordable = self.saved >= 1.0;
        self.saved -= f64::from(u8::from(affordable));
        affordable
    }
}
