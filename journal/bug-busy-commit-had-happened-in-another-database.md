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

One case is still open. Under a super-journal, a later database can be full after a tenant has committed. SQLite then
undoes the tenant's commit, but readers may have seen it, and it stays if another writer was quicker than the undo.
SQLite gives a VFS no later moment at which an error would be heard.

## The test

`attached::a_busy_commit_has_happened_in_no_tenant…`, `a_commit_that_is_too_large_for_one_tenant…` and
`a_commit_that_has_happened_in_one_tenant…`, in `crates/tidewell/tests/sqlite`.

## What it cost

Nothing beyond that round trip. A tenant that is overtaken between its two phases gives an I/O error, where it was busy
before.
