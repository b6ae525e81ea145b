//! The times of log entries, and times as people write them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::Lsn;

/// Consecutive log entries that have the same time. The run begins after the end of the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeRun {
    /// The position of the last of them.
    pub end: Lsn,
    /// Their time, in milliseconds since 1970.
    pub unix_ms: u64,
}

/// Reads `now`, `10m ago`, `2030-01-31T12:00:00Z`, the same with an offset, or seconds since 1970, as the last of those.
pub fn unix_seconds(text: &str, now: SystemTime) -> Option<u64> {
    let time = match text.strip_suffix(" ago") {
        Some(age) => now.checked_sub(humantime::parse_duration(age).ok()?)?,
        None if text == "now" => now,
        None if text.contains('-') => date_and_time(text)?,
        None => return text.parse().ok(),
    };
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

/// Reads RFC 3339. A time with no zone is in UTC.
fn date_and_time(text: &str) -> Option<SystemTime> {
    const DATE_BYTES: usize = "2030-01-31".len();
    // The library would skip a few bytes after a `Z`.
    if text.split_once('Z').is_some_and(|(_, rest)| !rest.is_empty()) {
        return None;
    }
    let zone = text.get(DATE_BYTES..)?.find(['+', '-']).map_or(text.len(), |at| DATE_BYTES + at);
    // The library would skip an offset that follows a fraction, so it is never shown one.
    let (local, offset) = text.split_at(zone);
    let time = humantime::parse_rfc3339_weak(local).ok()?;
    let Some((sign, offset)) = offset.split_at_checked(1) else { return Some(time) };
    let two_digits = |text: &str, below: u64| {
        let is_plain = text.len() == 2 && text.bytes().all(|byte| byte.is_ascii_digit());
        text.parse::<u64>().ok().filter(|&number| is_plain && number < below)
    };
    let (hours, minutes) = offset.split_once(':')?;
    let offset = Duration::from_secs(3600 * two_digits(hours, 24)? + 60 * two_digits(minutes, 60)?);
    if sign == "+" { time.checked_sub(offset) } else { time.checked_add(offset) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_may_be_absolute_or_relative() {
        let now = UNIX_EPOCH + Duration::from_secs(1000);
        let times = ["now", "10m ago", "1970-01-01T00:01:00Z", "77", "1h ago", "noon"];
        let expected = [Some(1000), Some(400), Some(60), Some(77), None, None];
        assert_eq!(times.map(|text| unix_seconds(text, now)), expected);
    }

    #[test]
    fn an_offset_from_utc_is_applied_or_the_time_is_refused() {
        let read = |time| unix_seconds(&format!("1970-01-02T{time}"), UNIX_EPOCH);
        for time in [
            "02:00:00.123456+02:00",
            "02:00:00+02:00",
            "05:30:00.5+05:30",
            "00:00:00.5+00:00",
            "00:00:00-00:00",
            "00:00:00.999Z",
            "00:00:00",
        ] {
            assert_eq!(read(time), Some(86_400), "{time}");
        }
        assert_eq!(read("00:00:00.25-08:00"), Some(86_400 + 8 * 3600));
        for time in [
            "02:00:00.1+0200",
            "02:00:00.1+02",
            "02:00:00.1+",
            "02:00:00.1+24:00",
            "02:00:00.1+02:60",
            "02:00:00.1++2:00",
            "02:00:00.1+02:00Z",
            "02:00:00.1+01:00+02:00",
            "02:00:00Z+02:00",
            "02:00:00.1 02:00",
            "02:00:00Z02:00",
            "02:00:00Z EET",
            "02:00:00Z +02:00",
        ] {
            assert_eq!(read(time), None, "{time}");
        }
    }
}
