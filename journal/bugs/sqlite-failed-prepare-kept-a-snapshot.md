# A committed table stayed "no such table"

## How it showed

An independent test of the fixes to SQLite's snapshots, by a model, found it. A plain file attached a tenant,
ran `VACUUM`, asked for exclusive mode, and polled for a table. It never found the table that another
connection made.

## The cause

The tenant's mode was reset only at its next lock. That lock was for reading the schema, when the mode cannot
be changed, and no hook follows a statement that fails to prepare.

## The fix

The hook is set from the `ATTACH` on, and resets every tenant's mode as the pragma ends.

## The test

`a_statement_that_fails_to_prepare_keeps_no_snapshot`, in `crates/tidewell/tests/sqlite/kept_locks.rs`.

## What it cost

[The decision](../sqlite-statement-hook.md) has the costs.

## What remains

That page also lists the cases in which the hook misses the pragma.
