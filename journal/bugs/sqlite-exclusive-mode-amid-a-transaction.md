# Exclusive mode kept an attached tenant's old snapshot

## How it showed

An independent test of the SQLite extension, by a model, found it. A connection with a plain main database ran
`PRAGMA locking_mode=EXCLUSIVE` in a transaction that had read a tenant. Its later transactions missed
confirmed commits.

The search for other routes found two. If the pragma preceded the `ATTACH`, `PRAGMA user_version` gave an old
value. If SQLite reread the schema just after the pragma, every cached page stayed old.

## The cause

SQLite shows that pragma only to the main database's file. It then never unlocks the tenant, and makes no call
for a page that it has cached. While it reads a schema, the mode cannot be reset.

## The fix

While a tenant is locked, the extension wraps the main file's `xFileControl`, and confines the pragma to the
main database. A main database in memory has no file, so there a `sqlite3_profile` hook releases any tenant
that a statement has left locked outside a transaction.

An `ATTACH` makes the default mode normal before the tenant inherits it. A schema that is read in exclusive
mode drops SQLite's cache, and sets the same hook.

## The test

`a_mode_that_is_set_amid_a_transaction_keeps_no_snapshot_and_no_write_lock`, in
`crates/tidewell/tests/sqlite/kept_locks.rs`. That file has a test for each of the other routes too.

## What it cost

Other attached files no longer inherit the mode in those cases. The hook replaces a program's deprecated
`sqlite3_profile` and `sqlite3_trace` hooks, but not `sqlite3_trace_v2`. Each transaction on an attached
tenant allocates one method table.

## What became of it

The wrapper of the main file [crashed programs](sqlite-shared-main-file-crashed-the-program.md), and
[the hook has replaced it](../sqlite-statement-hook.md). That page lists what remains.

Two other hooks were rejected without being built. The authorizer hears every pragma, but taking it would
remove a program's defence against untrusted SQL. Giving a database in memory a method table makes SQLite
write its pages to that file, and a temporary database would lose them.
