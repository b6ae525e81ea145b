# SQLite refused an insert as a duplicate of a row that was then lost

## How it showed

An independent test of the SQLite extension, by a model, found it. Two processes inserted one key with default
settings. The first waited for the store, and was killed together with the server. The second got `UNIQUE
constraint failed`, and the table stayed empty.

## The cause

A writer read the end of the ingested log, so that commits could share PUTs. Only its `COMMIT` checked that
this log had become durable, and a statement that fails has no commit.

## The fix

A writer has the whole log saved before it reads. [The decision](../sqlite-reads-only-durable-commits.md) has
the options.

## The test

`an_insert_is_not_refused_as_a_duplicate_of_a_row_that_can_be_lost`, in
`crates/tidewell/tests/sqlite/undurable.rs`.

## What it cost

Sixteen writers fell from 283 commits a second to 44. One writer is as fast as before.
