# A SQLite connection that outlived an accepted rollback corrupted the database

## How it showed

A tenant's index was restored to an earlier version, and `accept-rollback` gave up its last commit. Another connection then made one commit.
A connection that had been open all along showed the rows that were given up, and its next `INSERT` left the database malformed for everybody.
The documents ask for a restart of the tenant's clients, but an operator may not know every program that has a database open.

## The cause

A connection took the database to be unchanged if the newest commit had the position of its snapshot. Commits are at 100, 200 and so on, so
the new history soon has another commit at that position. The connection kept its cache, and sent patches that were made for other pages.

## The fix

A connection remembers the generation and the digest of the saved log that it last saw. In another generation, the database counts as unchanged only
if the log still ends in that digest. Otherwise the next transaction drops the cache, and one that is open is busy when it tries to write.

A read names only a position, so a snapshot also keeps a *witness*: the stamp of a saved entry with no later commit in the snapshot's saved part. A stamp names its writer's random id, and so
a whole history. It comes with the first read at a position, or from the connection's own commit. Pages from a new generation are taken only once that generation has shown the same stamp.

## The test

`expiry::a_connection_that_outlives_an_accepted_rollback…` and `no_snapshot_has_pages_from_both_sides…`, in `crates/tidewell/tests/sqlite`. `a_transaction_that_has_read_may_still_write…` shows that an ordinary restart causes no "busy", and `every_kind_of_snapshot…` that it fails no read.

## What it cost

If a tenant has moved or its server has restarted, and another connection has taken the lock without committing, a connection drops its cache or is busy once for nothing.
The first read at a position carries one more page. A snapshot that meets a new generation takes two more round trips, once. It fails as expired if by then others have committed, and the horizon has passed a witness
that lies a few locks below its position.

## Attempts to break it

The first fix had no witness, and an independent review showed that an open transaction, an exclusive connection and one to the past then joined rows of both histories. With it, seven kinds of
snapshot gave an error or a right answer, whether the new history was shorter, as long or longer.

A second review ran some 4,400 random steps of a writer and of open readers, among kills, forced moves and raised horizons, in both locking modes and under `NORMAL` and `FULL`. No statement failed, and every answer was right.
