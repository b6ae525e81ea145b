# A failed COMMIT over two databases corrupted the first

## How it showed

One transaction moved rows from a tenant with `auto_vacuum` to an attached database, whose part of the commit failed.
The tenant was then malformed for every connection, and rows that had been committed under `FULL` were gone.

## The cause

Each tenant committed at its own sync, in SQLite's first phase. When a later database failed, SQLite played the tenant's
journal back, which became a second commit. A plain file is cut only in the second phase, so SQLite does not journal the
tail that it will cut off. But the extension took the file's length from the new header. SQLite found the file too
short, and extended it by writing zeros over its last page.

## The fix

The extension asks SQLite which databases the transaction has written (`Turn` in `connection.rs`). The last of them
commits at its sync, as a single database does. An earlier tenant only renews its lock there, and commits in the second
phase, after every sync has succeeded. A tenant that has committed refuses to be undone.

One case keeps the old order. If the transaction also writes two plain files with rollback journals, SQLite uses a
super-journal, and ignores errors in the second phase. A tenant then commits at its sync, and can be undone. So the
draft now keeps the file's length across a commit. The undo also raises the schema's version, if the commit had changed
it: a reader that saw the undone schema would otherwise have kept it when a later change reached the same version.

## The test

`attached::a_commit_that_fails_in_an_attached_file…`, `a_commit_that_sqlite_undoes…` and
`a_schema_that_was_committed_and_undone…`, in `crates/tidewell/tests/sqlite`.

## What it cost

One more round trip for each tenant of a transaction but the last. A temporary table that the transaction wrote, and the
scratch database of `VACUUM`, count as later databases. Before 3.39 SQLite cannot list a connection's databases, so
there every commit pays it.
