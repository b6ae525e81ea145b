# `tidewell_lsn` just after BEGIN was not the position that the transaction read

## How it showed

`BEGIN; PRAGMA tidewell_lsn` gave 100, another connection committed, and the transaction read position 200.

## The cause

SQLite takes no lock at `BEGIN`, so the transaction had no snapshot yet.

## The fix

Within a transaction the pragma first has SQLite read the database, which fixes the snapshot. That needs SQLite 3.39, and [an earlier one is refused](old-sqlite-gave-wrong-outcomes.md).

## The test

`pragmas::the_position_that_a_transaction_is_told_first…`, in `crates/tidewell/tests/sqlite`.

## What it cost

Such a transaction has begun by reading, so it is busy if it writes after another's commit.

## Attempts to break it

An independent review read the fix and ran the original case again, and found nothing.
