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
the second phase. If the file comes after the tenant, SQLite calls the tenant's VFS at no later moment. So a tenant that has
committed wraps the next write to that journal, and turns "full" into an I/O error. That is done only for SQLite's own `unix` VFSs,
whose files are known to bear it, and from SQLite 3.39, which can list a connection's databases. The other cases are still open.

## The test

`attached::a_busy_commit_has_happened_in_no_tenant…`, `a_commit_that_is_too_large_for_one_tenant…`,
`a_commit_that_has_happened_in…` and `a_commit_that_cannot_clear…`, in `crates/tidewell/tests/sqlite`. `a_later_file_of_a_foreign_vfs…` shows
an open case, and is expected to fail.

## What it cost

That round trip, and another after a file in WAL mode. A tenant that is overtaken between its two phases gives an I/O error, where it was busy
before.

## Attempts to break it

An independent review's random transactions found that "busy" still came after a plain file in WAL mode had committed, so that the
retry applied its part twice. That is fixed as above. They also found the journal that cannot be cleared, which
the first version of the extension called "full" too.
