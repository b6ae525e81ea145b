# A transaction that changed nothing got an I/O error, and not "busy"

## How it showed

An independent test of SQLite under load and faults, by a model, found it. After `BEGIN IMMEDIATE` and a query, the
tenant moved and another connection wrote. `COMMIT` gave `disk I/O error`. The first
[empty commit](sqlite-resent-commit-undid-a-later-one.md) did the same when it lost the race with a resend.

## The cause

SQLite does not sync such a transaction, so it was checked only at `SQLITE_FCNTL_COMMIT_PHASETWO`. A `COMMIT` cannot
be busy there, since SQLite would leave a transaction open that its pager has ended.

## The fix

A `COMMIT` that has only this tenant to write is checked earlier, at its exclusive lock. A statement that commits by
itself may be busy at the end, since SQLite then rolls it back.

## The test

`a_commit_that_changed_nothing_and_was_overtaken_is_busy` and `so_is_such_a_statement_outside_a_transaction`, in
`crates/tidewell/tests/sqlite/endings.rs`.

## What it cost

SQLite runs the busy handler at that lock, so such a `COMMIT` [is busy only after its timeout](sqlite-hopeless-commit-waits.md).

## What remains

After `BEGIN EXCLUSIVE`, SQLite asks for no further lock. That case, and some with several databases, still give the
I/O error, which is cautious but not untrue. `so_is_one_that_began_exclusive` is expected to fail.
