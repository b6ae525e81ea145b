# A COMMIT that said "database is locked" had happened in another database

## How it showed

A transaction took 10 from an account in one tenant, and logged that in another, whose lock it had lost. `COMMIT` was
busy, but readers saw the new balance. After the documented rollback and retry, the account had paid twice.

## The cause

Each tenant committed at its own sync, and the second reported "busy" or "full" whatever had gone before.

## The fix

[The new order of commits](bug-failed-commit-over-two-databases-corrupted-the-first.md) commits nothing before the last
step that can be busy or full. Every later failure is an I/O error, which means "may have happened". So is "busy" under
a super-journal.

A plain file in WAL mode commits at its own sync. A tenant that comes after one therefore renews its lock when SQLite asks for
the exclusive locks, before any sync, and turns every later failure into an I/O error.

In the second phase SQLite overwrites the header of a plain file's journal, if it keeps that journal (`journal_mode=PERSIST`,
or exclusive mode). A copy-on-write file system can be too full for that. So beside a plain file, even the last tenant commits in
the second phase. One case is still open: if the file comes after the tenant, SQLite says "full" when the tenant has committed. It
calls the tenant's VFS at no later moment.

## The test

`attached::a_busy_commit_has_happened_in_no_tenant…`, `a_commit_that_is_too_large_for_one_tenant…` and
`a_commit_that_has_happened_in…`, in `crates/tidewell/tests/sqlite`. `a_commit_that_cannot_clear_a_later_files_journal…` shows
the open case, and is expected to fail.

## What it cost

That round trip, and another after a file in WAL mode. A tenant that is overtaken between its two phases gives an I/O error, where it was busy
before.

## Attempts to break it

An independent review's random transactions found that "busy" still came after a plain file in WAL mode had committed, so that the
retry applied its part twice. That is fixed as above. They also found the open case.
