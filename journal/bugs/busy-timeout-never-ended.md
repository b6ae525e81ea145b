# A SQLite connection that was overtaken waited past its `busy_timeout`, or for ever

Exclusive mode has since been [switched off](../sqlite-exclusive-mode.md), which replaces what this page
says about that mode.

## How it showed

A transaction wrote a file in WAL mode and an attached tenant, whose lock it then lost. With any `busy_timeout`, such as Python's default, `COMMIT` never returned.
A plain write also ignored its timeout for as long as each of its tries was overtaken.

## The cause

[An earlier fix](failed-commit-ended-an-exclusive-connection.md) has the extension run `PRAGMA locking_mode` whenever a request for the write lock is overtaken.
Every statement resets the count by which SQLite's busy handler measures its wait, so the handler never gave up. [Another](busy-commit-had-happened-in-another-database.md)
made a commit beside a file in WAL mode ask for the lock again, where no later try can succeed.

## The fix

The extension does not ask for the mode if SQLite has unlocked since it was last busy, which shows that it is not exclusive. A commit that is overtaken at that last request
asks only once.

## The test

`attached::a_commit_beside_a_file_in_wal_mode_does_not_wait…`, in `crates/tidewell/tests/sqlite`.

## What it cost

Nothing.

## Attempts to break it

An independent review timed writers that waited for an attached tenant, in both locking modes, and each gave up after its timeout. The commit had at first been spared its wait by `SQLITE_BUSY_SNAPSHOT`, which
[misled programs](repeated-busy-commit-succeeded-with-nothing.md).
