//! The time that the store tells, which a test may put wrong.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

/// The machine's wall clock, plus the number of seconds in a file if it is given one.
#[derive(Clone)]
pub struct Clock(pub Option<PathBuf>);

impl Clock {
    pub fn skew_seconds(&self) -> i64 {
        let text = self.0.as_ref().and_then(|path| fs::read_to_string(path).ok());
        text.and_then(|text| text.trim().parse().ok()).unwrap_or(0)
    }

    /// The `Date` of a reply.
    pub fn date(&self) -> String {
        let seconds = Duration::from_secs(unix_seconds(self.skew_seconds()));
        httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + seconds)
    }
}

/// Within the years that HTTP can express.
pub fn unix_seconds(skew_seconds: i64) -> u64 {
    const END_OF_9999: u64 = 253_402_300_799;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    now.saturating_add_signed(skew_seconds).min(END_OF_9999)
}
