# One damaged byte ended PostgreSQL's recovery early

## How it showed

An independent test of PostgreSQL, by a model, changed one byte of a layer after a kill. The next start
was ready with 37 of 200 confirmed orders, and putting the object back did not return the rest.

## The cause

Damage failed only the read that met it. Recovery takes WAL that it cannot read for the end of the WAL,
and writes a checkpoint there. The damage also failed every other page of its fetch, which has up to 128.

## The fix

Until PostgreSQL has written "in production" to `pg_control` on this mount, a failed read in `pg_wal`
fails the whole file system, before the read is answered. That covers branches, restores, standbys and the past.

The first idea was to do so at all times. But an archiver or a slot that needs an old, damaged segment
would then stop every start, although no commit is at stake.

A fetch that meets damage is made again page by page. One that no read waits for is abandoned.

## The tests

`damaged_wal_fails_every_recovery_and_loses_nothing` (`tidewell`, `postgres`) fails without the fix.
`once_recovery_is_over_damage_fails_only_the_reads_that_need_it` guards against the first idea.

## What it cost

The mount cannot tell the kernel's read-ahead from a read. So damage in a recycled segment, shortly beyond
the WAL's end, fails a start too.
