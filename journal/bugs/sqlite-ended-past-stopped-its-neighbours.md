# An attached past stopped the other databases after a restore

## How it showed

An independent test of the clients, by a model, found it. A program attached its tenant's past and restored the tenant. Every
`BEGIN IMMEDIATE` was then an I/O error. After a `VACUUM` or a rolled-back `CREATE`, so was every query of the main database.

## The cause

Since [an earlier fix](sqlite-past-outlived-its-tenant.md), every lock of a past fails once its tenant or its token has ended. But `BEGIN IMMEDIATE`
and `DROP … IF EXISTS` lock all databases, even read-only ones, and SQLite prepares no statement until it has every schema.

## The fix

A past keeps its first page and the pages of its schema for as long as it is open. If its lock fails for one of those three purposes, the lock
is granted all the same, and SQLite is made to drop its cache. It can then load the schema, which cannot have changed. Any other read beyond
the first page fails for the reason that the lock did, and so does `sqlite3_serialize`.

To show an empty database would have needed no kept pages. But a name without a schema could then silently mean a table of a later database.

A second independent test found that a pragma without a database's name, such as `table_info`, locks all databases too. It now counts among those purposes, unless the past is itself the main database.

## The test

`a_past_that_has_ended_stops_no_other_database_and_gives_no_rows`, in `crates/tidewell/tests/sqlite/unreadable.rs`.

## What it cost

The schema's pages stay in memory beside `cache_mb`. Within `BEGIN IMMEDIATE`, an ended past still answers what needs only its first page
or its parsed schema, such as `user_version`. SQLite does not call the file for those.

No cost in time showed on a very busy machine, where runs differed by more than the builds. In four runs each of a debug build, attaching a past took 2.6 to 14 ms
before and 3.0 to 6.7 ms after, a point query 0.09 to 0.2 and 0.08 to 0.45 ms, and a scan of 20 MB 12 to 59 and 8 to 122 ms.
