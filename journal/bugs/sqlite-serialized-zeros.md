# `sqlite3_serialize` succeeded with pages of zeros

## How it showed

An independent test of the extension, by a model, found it. After an outage during the call, 2 of 3,756 pages were zeros, and after a restore over 2,200.

## The cause

SQLite 3.40 fills a page that it cannot read with zeros. The source of 3.55 fails instead.

## The fix

The extension fetches and pins the whole file within the call's `PRAGMA page_count`, whose failure SQLite does report.
[The rule on ignored errors](../sqlite-ignored-errors.md) says how it recognizes the call.

## The test

`no_call_succeeds_wrongly_in_an_outage` and the three tests after it, in `crates/tidewell/tests/sqlite/unreadable.rs`.

## What it cost

The call needs memory for a second copy. A caller that asks only for the size fetches the file too, and keeps it until its next
transaction. In builds for debugging on a busy machine, 57 MB took 135 to 177 ms in place of 103 to 119, and two pages took under 0.4 ms
before and after.
