# A program that went on after a busy COMMIT corrupted another of its databases

## How it showed

A transaction wrote a plain file, or a tenant, and then an attached tenant whose lock it had lost. `COMMIT` was busy. The program changed the first database
again before it rolled back or repeated its `COMMIT`, as a retry loop without a rollback does. That database was then malformed, or had rows that had been rolled back.
Random transactions on a build of SQLite with assertions led to it.

## The cause

SQLite expects "busy" only while it takes its locks, before it syncs anything, so it leaves the transaction open. A tenant learns that it was overtaken
at its sync. By then each earlier database has closed its journal and, with `auto_vacuum`, given up its tail. A further change to it could not be undone.

## The fix

A tenant that follows another database which the transaction has written never says "busy" at its sync. It renews its lock when SQLite takes its exclusive locks, and can be busy there.
At its sync it gives an I/O error, at which SQLite rolls the whole transaction back. A tenant that is synced first needs no such care, because its own cache is dropped after the failure.

## The test

`attached::a_program_that_goes_on_after_a_busy_commit…`, in `crates/tidewell/tests/sqlite`.

## What it cost

[A round trip, and an I/O error for some commits that were busy](repeated-busy-commit-succeeded-with-nothing.md#what-it-cost).

## Attempts to break it

The first fix returned `SQLITE_BUSY_SNAPSHOT` from the sync. An independent review found that [a program which repeated its commit was then told that it had succeeded](repeated-busy-commit-succeeded-with-nothing.md).
The present one bore 184 random runs of faults on a build of SQLite with assertions.
