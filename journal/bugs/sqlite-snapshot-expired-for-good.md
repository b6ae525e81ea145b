# An exclusive SQLite connection failed every read once the horizon had passed its snapshot

Exclusive mode has since been [switched off](../sqlite-exclusive-mode.md), which replaces what this page
says about that mode.

## How it showed

Random transactions, with a fault at a random request of each, left connections under `locking_mode=EXCLUSIVE` failing with `below_horizon` for good.
It took no second connection: one commit under `NORMAL` and a horizon at that commit were enough. In any mode, an open transaction also failed if the horizon had passed
nothing but a write lock, even its own. It needs a short retention, `tenant horizon`, or a connection that is idle for the whole retention.

## The cause

Pages are read at the position that was durable when the transaction began, or at the connection's last commit. An exclusive connection is in one transaction
for life, as far as the extension can see. After a failed read SQLite keeps its lock and its cache, so nothing ever moved the snapshot.

## The fix

After `below_horizon`, the connection looks for a later durable position at which the database is the same, and reads again there. If it has log of its own, only
its writer can tell that, since a rival's commit may have taken the position of one that was lost.

If others have committed, the statement must fail. The extension then sets that database's `locking_mode` to `NORMAL`, so that SQLite unlocks, and the next
statement begins at the newest commit. Nothing else makes SQLite drop its cache after a read.

## What was given up

SQLite refuses a pragma that names a database while it reads a schema, and one that names none would change the attached files too. So an exclusive connection
whose read of the *schema* has expired goes on failing, until the program says `PRAGMA locking_mode=NORMAL` or opens the database again.

## The test

`crates/tidewell/tests/sqlite/expiry.rs`. `an_exclusive_connection_that_must_read_its_expired_schema…` is expected to fail.

## What it cost

A read of an expired snapshot takes two more round trips to fail, and saves the connection's own commits first. An exclusive connection that was left behind is exclusive no longer, so it pays a round trip for each transaction.

## Attempts to break it

An independent review let the snapshot expire under a blob, a backup, a restore, `serialize`, `VACUUM`, `integrity_check`, changes of the schema and large transactions, with and without an open cursor, on a build
of SQLite with assertions. The pragma within a read tripped none, no row was wrong, and each connection went on from the newest commit.
