# An attached tenant's journal could be turned off

## How it showed

With a plain file as the main database, `PRAGMA journal_mode=OFF` also reached an attached tenant. `PRAGMA
shop.journal_mode=MEMORY` answered "memory" and changed nothing. A `DELETE` that had been rolled back was then saved.

## The cause

SQLite shows a pragma without a database's name only to the main database's VFS. The extension swallowed the pragma that
would have repaired the mode.

## The fix

Any `journal_mode` that a tenant is shown now sets the mode to `MEMORY`, and answers with the mode that there is. The
extension cannot stop the pragma that it is not shown. But it can see that a transaction has no
journal, and refuses to commit it. A SQLite that would not show this [is refused](old-sqlite-gave-wrong-outcomes.md).

Under `locking_mode=EXCLUSIVE`, such a pragma for `WAL`, or restoring a file in that mode, made every later statement fail. The
extension cleared the header's WAL flags in what it committed, but SQLite never read its own copy again. They are now cleared in that copy.

## The test

`pragmas::a_tenant_commits_nothing_without_a_journal…` and `what_an_exclusive_connection_rolled_back…`, and the two
of `endings` with `wal_mode` in their names, in `crates/tidewell/tests/sqlite`.

## What it cost

A program that turns every journal off must say `PRAGMA NAME.journal_mode=MEMORY` before it writes to a tenant.

## Attempts to break it

An independent review reproduced both failures with WAL mode, and fixed them.
