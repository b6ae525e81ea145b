# A time without a zone was silently taken for UTC

## How it showed

An independent test of applications on SQLite, by a model, found it. Two hours east of UTC, `at=` with
Python's `datetime.now().isoformat()` opened a later state, and `tenant lsn-at` gave a later LSN.

## The cause

The parser accepted more than RFC 3339, and assumed UTC.

## The fix

A time needs `Z` or an offset. Assuming local time would be as wrong, since SQLite's `datetime('now')` prints
UTC without a zone.

## The test

`an_offset_from_utc_is_applied_or_the_time_is_refused`, in `crates/base/types/src/time.rs`.

## What it cost

A script that passed UTC without a zone must add `Z`.
