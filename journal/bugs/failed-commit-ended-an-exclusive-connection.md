# One failed commit ended a connection in exclusive mode

Exclusive mode has since been [switched off](../sqlite-exclusive-mode.md), which replaces what this page
says about that mode.

## How it showed

Under `locking_mode=EXCLUSIVE`, after a transaction that was too large or a commit that timed out, every statement gave
an I/O error for good.

## The cause

After a failed write everything fails until SQLite unlocks, which in this mode it never does.

## The fix

Before its next transaction SQLite plays the failed one's journal back, and then reads the file's version. The extension
ignores a playback outside a transaction, since it would undo a commit that may have happened. At the read of the
version it drops the draft, settles the commit in doubt, and moves to the newest commit.

SQLite does all that only after an I/O error. So a rollback whose sync was busy is given one when SQLite repeats it. And a
connection that is overtaken before it first asks for the write lock is let through to its commit, which fails and has the same effect.

## The test

The tests `endings::an_exclusive_connection…`, in `crates/tidewell/tests/sqlite`.

## What it cost

Nothing.

## Attempts to break it

An independent review's random transactions found two more ends, which the second paragraph of the fix closes. A `ROLLBACK` after
another connection's commit left every statement failing, and a connection that had only read before such a commit was busy for good.
