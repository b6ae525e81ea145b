# A backup succeeded with a decoy, or never followed a restore

## How it showed

An independent test of the extension, by a model, found it. One commit met an outage of the store. A backup on that connection then succeeded, and
replaced the last good copy with a malformed one. And after a restore, a connection that only made backups or polled
`tidewell_lsn` failed for ever, while a backup of one page at a time never ended.

## The cause

A failed lock was granted on [a decoy](sqlite-denied-a-new-table.md) whenever no statement was running, which is so in a
backup too. The decoy's second page failed with the lock's code. That was "busy" here, which a backup does not take for fatal, so
it skipped the page. A decoy also hid the end of the tenant, so the connection never counted as having been told. Nor did it after
the pragma, or after a `COMMIT` that met the restore.

## The fix

A decoy is shown only while SQLite is known to be preparing a statement; see [the rule on ignored errors](../sqlite-ignored-errors.md). Its second page is always an
I/O error. One place, which every reported failure passes, notes that the tenant is gone.

## The test

`a_backup_beside_a_commit_in_doubt_is_busy_and_then_whole` and `every_kind_of_call_fails_once_after_a_restore_and_then_goes_on`, in
`crates/tidewell/tests/sqlite/unreadable.rs`.

## What it cost

Nothing that succeeds does more work.
