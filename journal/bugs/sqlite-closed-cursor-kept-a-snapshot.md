# A cursor that was closed early kept a tenant's old snapshot

## How it showed

An independent test of the fixes to SQLite's snapshots, by a model, found it. The program asked for exclusive
mode while a cursor on an attached tenant was open, and closed the cursor before its last row. The next query
missed a confirmed commit.

## The cause

`sqlite3_reset` calls the profile hook before it ends the transaction, and the hook left a tenant alone within
a transaction.

## The fix

The hook resets every tenant's mode as the pragma itself ends.

## The test

`a_cursor_that_is_closed_early_keeps_no_snapshot`, in `crates/tidewell/tests/sqlite/kept_locks.rs`.

## What it cost

The hook searches the text of each statement for `locking_mode`.

## What remains

[The decision](../sqlite-statement-hook.md) lists the cases in which the hook misses the pragma.
