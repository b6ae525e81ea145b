# A COMMIT that said "database is locked" had happened in another database

## How it showed

A transaction took 10 from an account in one tenant, and logged that in another, whose lock it had lost. `COMMIT` was
busy, but readers saw the new balance. After the documented rollback and retry, the account had paid twice.

## The cause

Each tenant committed at its own sync, and the second reported "busy" or "full" whatever had gone before.

## The fix

[The new order of commits](failed-commit-over-two-databases-corrupted-the-first.md) commits nothing before the last
step that can be busy or full. Every later failure is an I/O error, which means "may have happened". So is "busy" under
a super-journal.

A plain file in WAL mode commits at its own sync. A tenant that comes after one therefore renews its lock when SQLite asks for
the exclusive locks, before any sync, and turns every later failure into an I/O error.

In the second phase SQLite overwrites the header of a plain file's journal, if it keeps that journal (`journal_mode=PERSIST`,
or exclusive mode). A copy-on-write file system can be too full for that. So beside a plain file, even the last tenant commits in
the second phase. If the file comes after the tenant, SQLite calls the tenant's VFS at no later moment. So a tenant that has
committed wraps that journal's next write or truncation, and the sync after it, and turns "full" into an I/O error. Each method of the
wrapper puts the file's own table back before it calls the VFS, so an application's own VFS never sees the wrapper.

All of this needs the names of a connection's databases, so [a SQLite that cannot list them is refused](old-sqlite-gave-wrong-outcomes.md).

## The test

`attached::a_busy_commit_has_happened_in_no_tenant…`, `a_commit_that_is_too_large_for_one_tenant…`,
`a_commit_that_has_happened_in…` and `a_commit_that_cannot_clear…`, in `crates/tidewell/tests/sqlite`. `a_later_file_of_a_foreign_vfs…` has a VFS
that knows its files by their table.

## What it cost

That round trip, and another after a file in WAL mode. A tenant that is overtaken between its two phases gives an I/O error, where it was busy
before.

## Attempts to break it

An independent review's random transactions found that "busy" still came after a plain file in WAL mode had committed, so that the
retry applied its part twice. That is fixed as above. They also found the journal that cannot be cleared, which
the first version of the extension called "full" too.

A second review found that the first wrapper covered only the write, and only SQLite's own VFSs. Another VFS may also be full when it cuts or
syncs the journal, which is now covered too.
Both wrappers bore some 5,700 random transactions from six threads, over five VFSs and changing journal, locking and sync modes, with freed memory overwritten.

A third review found that with `journal_size_limit`, SQLite cuts the journal after that sync, where another VFS's "full" still got through. The wrapper now stays for that too (the test's variant `limit`).
