# A time's offset from UTC was dropped

## How it showed

`?at=2027-01-05T11:25:20.123456+02:00` opened the database as it was two hours later than that. `tenant lsn-at` did the same.
Python's `isoformat()` prints that form.

## The cause

The library that parses times skips whatever follows a `+` after a fraction of a second.

## The fix

`types/src/time.rs` takes the offset off first, and applies it. It accepts `+hh:mm` and `-hh:mm`, and refuses any other form.

## The test

`an_offset_from_utc_is_applied_or_the_time_is_refused` (`types`).

## What it cost

Nothing.

## Attempts to break it

An independent review gave one moment to `tenant lsn-at` and to `?at=` in 31 spellings, with offsets from -23:59 to +23:59.
Every valid one was right. But the library also skips a few bytes after a `Z`, so `15:08:47Z02:00` and `15:08:47Z EET` were
read as UTC. Anything after a `Z` is now refused, and the test has those cases.

A later review tried 400,000 garbled times, most of them in the fraction or the zone. Each of the 60,375 that were accepted gave the second that a separate parser gave.
