# A busy SQLite commit that was repeated succeeded with nothing

## How it showed

A transaction over two databases had lost the lock of the second, and its commit said "database is locked". The program repeated the commit, as is usual with a plain file.
Python's `commit()` then succeeded, and so did the `RELEASE` of an outermost savepoint, but the transaction was gone.

## The cause

[An earlier fix](going-on-after-a-busy-commit-corrupted-another-database.md) returned `SQLITE_BUSY_SNAPSHOT`, so that SQLite rolled back at once. A program sees the usual "busy" in it.
Python's `commit()` does nothing outside a transaction, and after a failed `RELEASE` SQLite keeps an empty one open. Neither repeat reaches the extension.

## The fix

"Busy" again always leaves the transaction open. A tenant that follows another written database renews its lock when SQLite takes its exclusive locks, before anything is synced,
and is busy there. If it finds out only at its sync, it gives an I/O error, as it does under a super-journal. SQLite then rolls back, and no program takes that for a reason to repeat the commit.

## The test

`attached::a_busy_commit_that_is_repeated…`, in `crates/tidewell/tests/sqlite`. `a_program_that_goes_on_after_a_busy_commit…` has both answers.

## What it cost

A commit takes a round trip more for each tenant that is not the first of its databases. If such a tenant was overtaken, the commit waits for its `busy_timeout` in vain, and is busy even if `BEGIN IMMEDIATE` only locked that tenant. In exclusive mode, or after changes
that outgrew SQLite's cache, SQLite does not ask for the lock again, so that commit gives an I/O error although it has happened nowhere.

## Attempts to break it

An independent review repeated busy commits, and changed both databases between the tries. Each stayed busy, or succeeded whole once a rival that had only locked had left.
It found that `BEGIN EXCLUSIVE` also leads to the I/O error, which the documents now say.
