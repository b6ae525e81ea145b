# A program that went on after a busy COMMIT corrupted another of its databases

## How it showed

A transaction wrote a plain file, or a tenant, and then an attached tenant whose lock it had lost. `COMMIT` was busy. The program changed the first database
again before it rolled back or repeated its `COMMIT`, as a retry loop without a rollback does. That database was then malformed, or had rows that had been rolled back.
Random transactions on a build of SQLite with assertions led to it.

## The cause

SQLite expects "busy" only while it takes its locks, before it syncs anything, so it leaves the transaction open. A tenant learns that it was overtaken
at its sync. By then each earlier database has closed its journal and, with `auto_vacuum`, given up its tail. A further change to it could not be undone.

## The fix

A tenant that is busy at its sync, after another database that the transaction has written, returns `SQLITE_BUSY_SNAPSHOT`. The message and the primary code are the same, but
SQLite rolls the whole transaction back at once. A tenant that is synced first needs no such care, because its own cache is dropped after the failure.

We also tried renewing the lock when SQLite takes its exclusive locks, to keep the transaction open. SQLite does not ask for a lock that it has already, so that
missed large transactions. It also cost every commit a round trip, and made a busy one wait in vain for all of its `busy_timeout`.

## The test

`attached::a_program_that_goes_on_after_a_busy_commit…`, in `crates/tidewell/tests/sqlite`. `a_busy_commit_has_happened_in_no_tenant…` had expected the transaction to stay open,
and now demands that it has ended in that case.

## What it cost

The `ROLLBACK` after such a `COMMIT` fails harmlessly with "no transaction is active", as it does after an I/O error. Before SQLite 3.39 that holds for every attached tenant.
