# A SQLite transaction read a lost commit, and its COMMIT succeeded

## How it showed

An independent test of the SQLite extension, by a model, found it. `BEGIN; CREATE TABLE IF NOT EXISTS t(x);
PRAGMA user_version; COMMIT` returned the version of another process's migration, which a crash then lost.

## The cause

SQLite says that such a `CREATE` writes even if it does nothing, so the transaction got a writer's snapshot,
with commits that were not durable. It ended as a reader, and so skipped the writer's check.

## The fix

No snapshot has another connection's commit that is not durable. [The
decision](../sqlite-reads-only-durable-commits.md) has the options.

## The test

`a_write_transaction_reads_no_row_and_no_header_that_can_be_lost`, in
`crates/tidewell/tests/sqlite/undurable.rs`.

## What it cost

The cost is that of [the duplicate row](sqlite-duplicate-of-a-lost-row.md).
