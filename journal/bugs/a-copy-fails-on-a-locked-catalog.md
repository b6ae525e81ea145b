# A copy does not start if a prepared transaction has locked a catalog

This bug is open for `ACCESS EXCLUSIVE` locks, where it is PostgreSQL's own limit.

## Who found it

An independent test of PostgreSQL, by a model, on versions 15 and 18.

## How it showed

After `BEGIN; LOCK pg_subscription; PREPARE TRANSACTION 'change'`, every start of a branch ended with "canceling statement due to lock timeout".

## The cause

The first guess was the statement that detaches subscriptions, which passed locked rows but not a locked table. That is right only for the
weaker modes, such as `EXCLUSIVE`.

`LOCK` takes `ACCESS EXCLUSIVE`, and then no statement is reached. A start deletes the files in which PostgreSQL caches its catalogs' descriptions, and the
first session opens the catalogs to write them again. On an ordinary disk, without Tidewell, 15 and 18 both did the same: after a restart, a
client that tried to commit the transaction had no answer in 4 s, and `SELECT 1` in single-user mode ran into the lock timeout. So the original
is lost at its next restart too.

## The fix

With a weaker lock the copy now starts, [in quarantine](a-drop-in-a-copy-took-the-originals-slot.md). With `ACCESS EXCLUSIVE` the refusal names the
cause, and says to choose a point before the transaction was prepared or after it ended.

To start all the same, the command would have to roll the transaction back, which its coordinator may have decided to commit, or to weaken the lock in
PostgreSQL's private state file. Neither was built.

## The tests

`a_copy_reaches_no_publisher_while_a_prepared_transaction_has_kept_it_attached` has the weaker lock, and
`a_copy_that_postgres_cannot_open_for_a_locked_catalog_says_so` the refusal. `testing/known-issues/copy_fails_on_a_locked_catalog.py` shows what remains.
