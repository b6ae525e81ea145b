# A cancelled query left an attached tenant on its old snapshot

## How it showed

An independent test of applications on SQLite, by a model, found it. After `PRAGMA locking_mode=EXCLUSIVE` on
a plain main database, `sqlite3_interrupt` or a progress handler cancelled the next query. Every later
transaction read the old rows.

## The cause

The pragmas by which the extension resets the mode were cancelled with the query. It took their failure for
normal mode, and granted a lock that SQLite never gave back.

## The fix

A shared lock is refused, with the pragma's error, unless the mode has been checked.

## The test

`a_cancelled_query_keeps_no_snapshot`, in `crates/tidewell/tests/sqlite/kept_locks.rs`.

## What it cost

An authorizer that forbids `PRAGMA locking_mode` now fails statements on a tenant that a plain database has
attached. The manual already required allowing it.
