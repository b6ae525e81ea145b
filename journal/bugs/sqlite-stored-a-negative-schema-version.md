# A SQLite connection stored a negative schema version

## How it showed

A model's review of the manual listed it, and the test below reproduced it. A connection outlived a rollback
to an empty database, and created the first table. Others read the schema version -934866885.

## The cause

Such a connection adds a random number to the cookie that SQLite reads, and subtracts it when SQLite writes.
SQLite makes up the header of an empty database, so the number was subtracted without having been added.

## The fix

The cookie is not shifted under a lock that found the file empty. SQLite reads the header again at its next
lock.

## The test

`the_first_table_that_a_survivor_makes_is_stored_with_the_first_schema_version`, in
`crates/tidewell/tests/sqlite/expiry.rs`.

## What it cost

Such a connection reads its schema once more.

That connection's own `PRAGMA schema_version` [was too high as well](sqlite-showed-a-shifted-schema-version.md).
