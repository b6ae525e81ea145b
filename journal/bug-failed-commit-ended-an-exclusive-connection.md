# One failed commit ended a connection in exclusive mode

## How it showed

Under `locking_mode=EXCLUSIVE`, after a transaction that was too large or a commit that timed out, every statement gave
an I/O error for good.

## The cause

After a failed write everything fails until SQLite unlocks, which in this mode it never does.

## The fix

Before its next transaction SQLite plays the failed one's journal back, and then reads the file's version. The extension
ignores a playback outside a transaction, since it would undo a commit that may have happened. At the read of the
version it drops the draft, settles the commit in doubt, and moves to the newest commit.

## The test

The three tests `endings::an_exclusive_connection…`, in `crates/tidewell/tests/sqlite`.

## What it cost

Nothing.
