# SQLite gave an I/O error for a commit that had not happened

## How it showed

A model's review of the manual listed it. A `VACUUM` of a full tenant gave `disk I/O error`, which means "may have
happened", and not `database or disk is full`.

## The cause

A `VACUUM` also writes a scratch database. So the tenant committed late, as one of several databases, when any failure
must allow that the others have committed.

## The fix

A transaction that SQLite has announced with `SQLITE_FCNTL_OVERWRITE` commits as the only database.

## The test

`a_vacuum_that_finds_no_room_is_called_full`, in `crates/tidewell/tests/sqlite/full.rs`.

## What it cost

Nothing.

## What remains

One more I/O error is cautious, and loses nothing. Its fixes were weighed by reading SQLite's source, and not built.

- **A later tenant that has spilled is overtaken.** SQLite already has its exclusive lock, and next calls it when an
  earlier database has been synced. "Busy" would then leave a transaction open that can corrupt that database. An
  earlier tenant could check on its behalf, for a round trip in each commit, but an earlier plain file cannot.
  `a_later_tenant_that_has_spilled_and_is_overtaken_is_busy` is expected to fail.

## Without a journal

`PRAGMA journal_mode=OFF` on a plain main database reaches attached tenants, which then refused to commit. The statement hook now sets
their mode back as such a pragma ends, for a look at each statement's first word. The test is
`a_plain_main_database_without_a_journal_leaves_a_tenant_writable`. The refusal stays for a connection without that hook.

To set the mode back at a lock can make SQLite load the schema through the pager that is taking that lock. To carry the pragma out in the
authorizer would take the journal from the program's files even if the statement is never run.
