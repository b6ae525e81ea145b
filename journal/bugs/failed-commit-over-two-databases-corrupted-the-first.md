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

The extension asks SQLite which databases the transaction has written (`Turn` in `connection.rs`). If all are tenants,
the last commits at its sync, as a single database does. Every other tenant only renews its lock there, and commits in the second
phase, after every sync has succeeded. A tenant that has committed refuses to be undone.

If the transaction also writes two plain files with rollback journals, SQLite uses a super-journal, and ignores errors in
the second phase. It commits by deleting the super-journal, and does heed an error from that. So every tenant only renews
its lock at its sync, and commits just before the deletion (`ffi/super_journal.rs`). No commit is ever undone.

## The test

`attached::a_commit_that_fails_in_an_attached_file…`, and the tests there with `super_journal` in their names, in
`crates/tidewell/tests/sqlite`.

## What it cost

One more round trip for each tenant of a transaction, except the last if all its databases are tenants. A temporary table that the transaction wrote, and the
scratch database of `VACUUM`, count as later databases.

SQLite asks only the main database's VFS to delete a super-journal, so the extension replaces that VFS's `xDelete` with a
wrapper, the first time that it is needed. SQLite's documents ask programs not to change a VFS that is registered, and offer no
other hook there. A process that needs this of two VFSs with different `xDelete`s is refused the second, before anything is committed.

## Attempts to break it

An independent review ran random transactions over up to five tenants and plain files, on SQLite 3.40 and 3.55, with full disks,
rivals and crashes of the server in the middle of `COMMIT`. No database was ever malformed. But under a super-journal the first
fix still committed a tenant at its sync and let SQLite undo it, so readers saw commits that had failed. The wrapper replaced that.

A second review used the wrapper from sixteen threads, over four VFSs, with and without tenants. It had closed the connection that
loaded the extension, closed others in the midst of transactions, and forked. Every count was right, and no super-journal was left.
