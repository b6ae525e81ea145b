# An exclusive SQLite connection confirmed commits that had no effect

Exclusive mode has since been [switched off](../sqlite-exclusive-mode.md), which replaces what this page
says about that mode.

## How it showed

An independent tester of the clients found it, with no fault. A connection under `locking_mode=EXCLUSIVE` had seen a row say `no`. Another set it to `yes`. The first then set it to `no` and was told that this had been committed, but the row stayed `yes`.

## The cause

On the first connection's old snapshot the statement changed no byte, so there was no entry, and only an entry shows that a connection has been overtaken. Other connections make one as they take the write lock.
An exclusive connection asks for that lock only once.

## The fix

A write transaction that has made no entry by its end makes one, which gives up the write lock, and fails if that is refused. SQLite takes no "busy" at that point, so it is an I/O error. The connection then goes on from the newest commit.

A rollback can also make an entry, for changes that it leaves in free pages, and SQLite does not say which of the two it is ending. That entry must not count for the next transaction.
A rollback is known by SQLite asking for the file's length amid its writes, and then writing within that length.

## The tests

`an_exclusive_connection_that_was_overtaken_confirms_no_commit…` and `an_exclusive_connection_confirms_no_such_commit…`, in `tidewell/tests/sqlite/endings.rs`.

## What it cost

In exclusive mode, a write transaction that changes nothing takes up to two round trips where it took none. In normal mode the entry was made anyway. But if it is refused or times out, `COMMIT` now gives an I/O error, where it used to succeed.
In exclusive mode such a commit also fails once after a rival has merely taken the lock, as one with changes does. And its two entries now count towards [a bug of normal mode](sqlite-locks-pass-for-a-commit.md).

## What remains

Another independent tester had 1,079 such commits refused out of 1,079, after random spills, savepoints, vacuums and rollbacks. Two ways remain, both for an exclusive tenant that is attached to a plain file.
They are given up, since SQLite leaves the extension no call that could fail. Each has a test in `attached.rs` that is expected to fail (`such_a_commit_also_fails…`).

- Under `journal_mode=PERSIST`, SQLite makes no call on the file from the start of such a transaction to its end. A tenant refuses that mode, but SQLite applies a pragma without a database's name to it unasked.
- If the transaction also writes two plain files, SQLite makes only the call that ends the commit, and ignores its outcome. The files have committed by then.

A commit hook would see both, but would displace the program's own.
