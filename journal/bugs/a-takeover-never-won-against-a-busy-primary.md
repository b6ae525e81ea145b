# A takeover never won against a busy primary

## How it showed

An independent test of PostgreSQL, by a model, started a primary 30 ms from the server while another
committed all the time. It gave up after 60 s.

## The cause

The fence continues the end of the WAL, which had always moved by the time that it arrived.

## The fix

A successor that has lost once takes the write lock, and a primary
[appends nothing new while another holds that](../postgres-lease.md#winning-against-a-busy-primary).
The same takeover is now ready after 5.1 s, of which 3 s are the wait for the lease.

## The test

`a_busy_primary_leaves_the_end_of_the_wal_to_whoever_holds_the_write_lock` (`tidewell`, `postgres`). The test
of crashes takes over under load, but without the distance.

## What it cost

A successor that dies while it holds the lock holds up commits for 5 s. The primary makes no more requests than before.
