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

A transaction that is open during the rollback, or a connection to the past, can still read pages of both histories, since a read names only a position. It can write nothing.
So the documents still ask for the restart.

## The test

`expiry::a_connection_that_outlives_an_accepted_rollback…`, in `crates/tidewell/tests/sqlite`. `a_transaction_that_has_read_may_still_write…` shows that an ordinary restart causes no "busy".

## What it cost

If a tenant has moved or its server has restarted, and another connection has taken the lock without committing, a connection drops its cache or is busy once for nothing.
