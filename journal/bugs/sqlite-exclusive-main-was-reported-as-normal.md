# The pragma answered "normal", and made the main database exclusive

## How it showed

An independent test of the fixes to SQLite's snapshots, by a model, found it. Within a transaction that had
read a tenant, `PRAGMA locking_mode=EXCLUSIVE` on a plain file gave the wrong answer.

## The cause

`LockWatch` set the main database's mode itself, and turned the pragma into a query for the connection's
default.

## The fix

`LockWatch` is gone, so SQLite carries out the pragma as it was written.

## The test

`a_mode_that_is_set_amid_a_transaction_is_reported`, in `crates/tidewell/tests/sqlite/kept_locks.rs`.

## What it cost

[The decision](../sqlite-statement-hook.md) has the costs.
