# A tenant was not rolled back under a super-journal

## How it showed

A connection had said `PRAGMA journal_mode=DELETE` (or `TRUNCATE`, or `PERSIST`) for all its databases. A `COMMIT` over a tenant
and two plain files then failed, and the connection went on reading the rows that it had rolled back. In exclusive mode even a later
`ROLLBACK` did nothing. Random transactions with a full disk found it.

## The cause

In those modes SQLite writes the super-journal's name into the tenant's journal. It plays a journal back only if the tenant's VFS
says that this file exists, and the extension said that no file did.

## The fix

The extension says that it exists. A tenant's journal is a temporary file, so one that is read always belongs to a transaction
that has not committed.

## The test

`attached::a_tenant_whose_journal_names_a_super_journal…`, in `crates/tidewell/tests/sqlite`.

## What it cost

Nothing.
