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
