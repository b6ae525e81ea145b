# SQLite 3.37 and 3.38 could save what was rolled back, and misreport a commit

## How it showed

Four fixes did nothing on those versions:

- [A journal that was turned off](attached-tenant-lost-its-journal.md) went unnoticed, so a `DELETE` that had been rolled back could be saved.
- A plain file in WAL mode went unnoticed, so ["busy" could follow that file's commit](busy-commit-had-happened-in-another-database.md).
- If a later plain file could not clear its journal, `COMMIT` said "full" although the tenant had committed.
- [The position just after `BEGIN`](position-after-begin-was-not-the-one-read.md) was not always the one that the transaction read.

## The cause

Each of them asks SQLite about a database by its name, and SQLite before 3.39 has no call that lists the names.
`PRAGMA database_list` does, but may first load a schema with a statement of its own, which must not run within a commit. A list that was
taken earlier would miss a file that was attached since, because SQLite does not tell a VFS of another's `ATTACH`.

## The fix

The extension refuses to load into a SQLite before 3.39, and says so. Refusing only attached tenants would not do, since a file can be attached to a tenant unnoticed.

## The test

`attached::the_extension_loads_only_into_a_sqlite_that_names_its_databases`, in `crates/tidewell/tests/sqlite`. It has the system's SQLite pass for 3.38.5 and for 3.39.0.

## What it cost

A program with SQLite 3.37 or 3.38, such as one that uses Ubuntu 22.04's own, needs a newer SQLite, even if it never attaches a database. Its tenants need no change.

## Attempts to break it

An independent review read the change and its test, and found nothing. The version is checked before any routine of 3.39 is touched.
