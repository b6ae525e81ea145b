# A query failed because the controller was down

## How it showed

An independent test of applications on SQLite, by a model, found it. The controller was down, and a reader beside a
`NORMAL` writer was held up for 0.3 s. Its `SELECT` waited for `timeout`, and failed.

## The cause

The reader asked to save a mark that the server had saved and forgotten, which is a `conflict`. The client has a
controller confirm the owner before it reports one.

## The fix

`Tenant::save_seen` takes the marks with their generation. After a conflict it asks the same owner for its marks,
and succeeds if that generation has saved so far. This replaces the extension's own check, which came too late.
Opening with `lsn=` or `at=` uses it too.

## The test

`saving_a_log_whose_mark_the_server_has_forgotten_needs_no_controller`, in
`crates/tidewell/tests/sqlite/undurable.rs`.

## What it cost

The client library has one more call.
