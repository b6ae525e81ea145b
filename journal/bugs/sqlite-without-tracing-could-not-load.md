# A SQLite without tracing could not load the extension

## How it showed

An independent test of SQLite's statement hook, by a model, found it. In a SQLite that was built with
`SQLITE_OMIT_TRACE`, loading failed and gave no reason.

## The cause

The statement hook had made `sqlite3_trace_v2` a required routine.

## The fix

The routine is optional. That alone would bring back [the old header](sqlite-old-header-without-a-profile-hook.md),
since such a SQLite has no hook at all. So there a tenant refuses to have its schema read in exclusive mode.

## The test

`a_sqlite_without_tracing_commits_and_takes_no_lock_that_it_would_keep`, in
`crates/tidewell/tests/sqlite/libraries.rs`.

## What it cost

That read is an I/O error, and the error log names the pragmas that avoid it.
