# After a busy write, a query waited for another writer's PUT

## How it showed

An independent test of applications on SQLite, by a model, found it. A connection was told `database is locked`, and
then ran a `SELECT`. With the store down, that waited for `timeout` and failed.

## The cause

Any transaction within a second of a refusal was taken for its retry. It queued as a writer, and so waited until
the whole log was durable.

## The fix

A query outside a transaction begins as a reader. After `BEGIN`, nothing tells a retry from a reader. So that
waits for the PUT for at most a second, and then begins as a reader too.

## The test

`a_query_after_a_busy_write_does_not_need_another_writers_put`, in `crates/tidewell/tests/sqlite/undurable.rs`.

## What it cost

If a commit takes over a second, a retry that begins by reading can be busy again. `BEGIN IMMEDIATE` still waits.
