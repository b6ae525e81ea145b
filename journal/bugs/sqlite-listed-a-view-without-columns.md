# `PRAGMA table_list` counted no columns in an outage

## How it showed

An independent test of the clients, by a model, found it. Within a transaction on a frozen server, the pragma succeeded and gave a view on
an FTS5 table 0 columns. It waited one `timeout` for each table of the schema.

## The cause

To count columns, the pragma prepares a query of each view and virtual table, and ignores any failure but a lack of memory. The virtual
table's constructor reads pages meanwhile. Our [list of such callers](../sqlite-ignored-errors.md) had missed it.

## The fix

A read that fails while SQLite is preparing a statement, and is not loading a schema, gives `SQLITE_IOERR_NOMEM`. A failed lock already did.

## The test

`a_list_of_tables_fails_if_it_cannot_count_their_columns`, in `crates/tidewell/tests/sqlite/unreadable.rs`.

## What it cost

Any constructor that cannot fetch a page now says "out of memory", and `tidewell_error` has the reason. Reads that succeed take the same path as before.
