//! Times as people write them.

use std::time::{SystemTime, UNIX_EPOCH};

/// Reads `now`, `10m ago`, `2030-01-31T12:00:00Z` or seconds since 1970, as the last of those.
pub fn unix_seconds(text: &str, now: SystemTime) -> Option<u64> {
    let time = match text.strip_suffix(" ago") {
        Some(age) => now.checked_sub(humantime::parse_duration(age).ok()?)?,
        None if text == "now" => now,
        None if text.contains('-') => humantime::parse_rfc3339_weak(text).ok()?,
        None => return text.parse().ok(),
    };
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_time_may_be_absolute_or_relative() {
        let now = UNIX_EPOCH + Duration::from_secs(1000);
        let times = ["now", "10m ago", "1970-01-01T00:01:00Z", "77", "1h ago", "noon"];
        let expected = [Some(1000), Some(400), Some(60), Some(77), None, None];
        assert_eq!(times.map(|text| unix_seconds(text, now)), expected);
    }
}
