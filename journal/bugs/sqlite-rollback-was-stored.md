# A SQLite rollback was stored as a commit

## How it showed

An independent test of the SQLite extension, by a model, found it. Four rollbacks of 9 MB each filled a tenant
of 30 MB, and made another transaction busy.

## The cause

SQLite does not journal free pages, so a rollback leaves new bytes in them. It then syncs, and the extension
committed at every sync that had changed a byte.

## The fix

A sync commits only if the header's change counter has changed. Any other draft is dropped at the unlock, or
committed if SQLite does end a commit, so a wrong guess loses nothing.

## The test

`a_rollback_that_has_written_free_pages_makes_no_commit`, in `crates/tidewell/tests/sqlite/writers.rs`.

## What it cost

Each sync compares four bytes of the header.
