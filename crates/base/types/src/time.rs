//! The times of log entries, and times as people write them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::Lsn;

/// The last millisecond of the year 9999. A later time was surely meant in another unit, and is refused.
pub const LATEST_UNIX_MS: u64 = 253_402_300_799_999;

/// Consecutive log entries that have the same time. The run begins after the end of the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeRun {
    /// The position of the last of them.
    pub end: Lsn,
    /// Their time, in milliseconds since 1970.
    pub unix_ms: u64,
}

/// Reads a time as milliseconds since 1970. It may be `now`, `10m ago`, `2030-01-31T12:00:00.250Z`,
/// the same with an offset, or seconds since 1970, with or without a fraction.
pub fn unix_ms(text: &str, now: SystemTime) -> Option<u64> {
    let time = match text.strip_suffix(" ago") {
        Some(age) => now.checked_sub(humantime::parse_duration(age).ok()?)?,
        None if text == "now" => now,
        None if text.contains('-') => date_and_time(text)?,
        None => UNIX_EPOCH.checked_add(decimal_seconds(text)?)?,
    };
    let unix_ms = time.duration_since(UNIX_EPOCH).ok()?.as_millis();
    u64::try_from(unix_ms).ok().filter(|&unix_ms| unix_ms <= LATEST_UNIX_MS)
}

/// As [`unix_ms`], for a time to look up. A whole number of seconds includes all of that second.
pub fn last_unix_ms(text: &str, now: SystemTime) -> Option<u64> {
    let first_ms = unix_ms(text, now)?;
    Some(text.parse().map_or(first_ms, end_of_second_ms))
}

/// The last millisecond of a Unix second.
pub fn end_of_second_ms(unix_seconds: u64) -> u64 {
    unix_seconds.saturating_mul(1000).saturating_add(999)
}

/// A float would turn some fractions into the millisecond before.
fn decimal_seconds(text: &str) -> Option<Duration> {
    let (seconds, fraction) = text.split_once('.').unwrap_or((text, "0"));
    if fraction.is_empty() || !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    Some(Duration::new(seconds.parse().ok()?, format!("{fraction:0<9.9}").parse().ok()?))
}

/// Reads RFC 3339. A time with no zone is refused, since programs print both UTC and local time that way.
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
    let Some((sign, offset)) = offset.split_at_checked(1) else {
        return text.ends_with('Z').then_some(time);
    };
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
        let expected = [Some(1_000_000), Some(400_000), Some(60_000), Some(77_000), None, None];
        assert_eq!(times.map(|text| unix_ms(text, now)), expected);
    }

    #[test]
    fn a_time_is_exact_to_the_millisecond_and_a_unix_second_is_looked_up_whole() {
        let read = |text| last_unix_ms(text, UNIX_EPOCH + Duration::from_secs(1));
        let times = ["1970-01-01T00:01:00.2509Z", "1.001", "1.5", "1.0", "1", "250ms ago"];
        assert_eq!(times.map(read), [60_250, 1001, 1500, 1000, 1999, 750].map(Some));
        for text in ["1.", ".5", "1.+5", "1.5.5", "1e3", "1800000000000", "18446744073709551615"] {
            assert_eq!(read(text), None, "{text}");
        }
    }

    #[test]
    fn an_offset_from_utc_is_applied_or_the_time_is_refused() {
        let read = |time| unix_ms(&format!("1970-01-02T{time}"), UNIX_EPOCH).map(|ms| ms / 1000);
        for time in [
            "02:00:00.123456+02:00",
            "02:00:00+02:00",
            "05:30:00.5+05:30",
            "00:00:00.5+00:00",
            "00:00:00-00:00",
            "00:00:00.999Z",
        ] {
            assert_eq!(read(time), Some(86_400), "{time}");
        }
        assert_eq!(read("00:00:00.25-08:00"), Some(86_400 + 8 * 3600));
        for time in [
            "00:00:00",
            "00:00:00.123456",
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
