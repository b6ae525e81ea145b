# Two commits under FULL left their result undurable

## How it showed

A `FULL` transaction that changed no byte did not save the `NORMAL` commits before it. And after `PRAGMA
synchronous=NORMAL` had failed, SQLite said `FULL` while commits were confirmed once ingested.

## The cause

SQLite does not sync a transaction that changed nothing. It shows the VFS a pragma before it reads the schemas, which
may then fail.

## The fix

The end of every commit under `FULL` saves what the connection has confirmed. Before the extension obeys a lax level it
has SQLite read the schemas, and fails the pragma if that fails.

## The test

`pragmas::a_full_commit_that_changes_nothing…` and `a_lax_level_that_fails…`, in `crates/tidewell/tests/sqlite`.

## What it cost

Such an empty commit waits for the flush that it promised.

## Attempts to break it

An independent review read the fix and ran the original case again, and found nothing.
