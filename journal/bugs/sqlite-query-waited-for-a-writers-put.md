# After a busy write, a query waited for another writer's PUT

## How it showed

An independent test of applications on SQLite, by a model, found it. A connection was told `database is locked`, and
then ran a `SELECT`. With the store down, that waited for `timeout` and failed.

## The cause

Any transaction within a second of a refusal was taken for its retry. It queued as a writer, and so waited until
the whole log was durable.

## The fix

Nothing tells a retry from a reader. So it waits for the PUT for at most a second, and then begins as a reader.

The first fix let a query outside a transaction begin as a reader at once. An independent test, by a model, showed
that this starved a retry which updates rows as it loops over a cursor, since Python sends `BEGIN` only at the
first write. That part was undone.

## The test

`a_query_after_a_busy_write_does_not_need_another_writers_put`, in `crates/tidewell/tests/sqlite/undurable.rs`.

## What it cost

The first query after a busy write can still wait for a second.
If a commit takes over a second, a retry that begins by reading can be busy again. `BEGIN IMMEDIATE` still waits.
