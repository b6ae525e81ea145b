# A kill after dropping a BRIN index ended the database

An independent test of PostgreSQL, by a model, found this.

## How it showed

On PostgreSQL 16 to 18, a table with a BRIN index was vacuumed and dropped, and the command was killed before the next
checkpoint. Every start, branch and past then died with a segmentation fault.

## The cause

We set `full_page_writes=off`, so redo met a page that was gone. PostgreSQL's `brin_xlog_insert_update` uses the invalid
buffer that it then gets.

## The fix

[Page images](../postgres-page-images.md) are on again.

A database that is already in this state starts too. If the last checkpoint had no images, the command has `pg_waldump`
list the BRIN pages that redo will touch. Each that is missing gets a stand-in whose position is past every record, so
redo skips it, and removes it with the index. That brought back a database which 0.3.0 had stopped. It does not cover a
database with data checksums, which only an import can have, or an index outside the default tablespace.

The test is `wal_without_images_is_replayed_over_a_brin_index_that_has_been_dropped`, which can fail only from version
16 on.

The first version of the stand-ins stopped a standby for good, as a second test by a model found: a standby replays `DROP DATABASE`
without a restartpoint, so their directory was gone. It is now made again. That test is
`a_standby_replays_wal_without_images_over_a_database_that_has_been_dropped`.

## The cost

Uniform updates send three times as many bytes to the tenant. A start after a crash without images reads that WAL twice.
