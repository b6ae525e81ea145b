# A connection showed a wrong schema version after an outage

## How it showed

A model's review of the manual listed it, and the test below reproduced it. A connection that could not confirm
that its history continued added a random number to `PRAGMA schema_version`, for the rest of its life.

## The cause

The extension shifts the cookie so that SQLite [forgets its schema](sqlite-kept-a-schema-that-was-given-up.md).
Nothing ended the shift once SQLite had done so.

## The fix

The shift ends at a lock at which SQLite holds no schema. That is so if SQLite takes the lock to load the schema.
If the lock is for `PRAGMA schema_version` or `BEGIN IMMEDIATE`, and no database has a transaction, the extension
makes it so with `PRAGMA writable_schema=RESET`. Those two statements use no schema. At first the extension
missed a pragma with a comment or a quoted name, as an independent test by a model found.

## The test

`a_connection_that_outlives_a_rollback_reads_the_stored_schema_version`, in
`crates/tidewell/tests/sqlite/expiry.rs`.

## What it cost

While the cookie is shifted, each lock prepares up to three small pragmas.

## What remains

The pragma is still too high in a transaction that began otherwise, as with `BEGIN; SELECT …`, until one of those
locks has come. So it is under `writable_schema=ON`, or an authorizer that forbids that pragma.
`so_it_does_within_a_transaction_that_began_with_a_query` is expected to fail. SQLite then reloads the schema
under the same lock, from the same header that answers the pragma. Two ways round were rejected by reading
SQLite's source:

| Way | Why not |
|---|---|
| Reset the schemas under any statement | Within a virtual table's constructor SQLite defers the reset. A schema that was given up would then pass the check, and a `DELETE` could erase another table. |
| Answer the pragma in the VFS | SQLite names the column after the value, and does not ask for a statement that is already prepared. |
