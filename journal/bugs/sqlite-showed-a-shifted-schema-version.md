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

## Within a transaction

After `BEGIN; SELECT …`, SQLite reloaded the schema under the same lock, from the same shifted header. The extension
now resets the schemas at that first statement, and refuses its lock once with `SQLITE_SCHEMA`. SQLite prepares the
statement again, and loads the schema under a lock of its own, which ends the shift. If the reset was deferred, no such
lock comes and the shift stays, so no old schema can pass the check. The test is
`so_it_does_within_a_transaction_that_began_with_a_query`.

## What remains

The pragma is still too high where the schemas cannot be reset: under `writable_schema=ON`, under an authorizer that
forbids that pragma, or if another database of the connection has begun the transaction, or another statement is
running. `so_it_does_while_the_schema_is_writable` is expected to fail. Two ways round were rejected by reading
SQLite's source:

| Way | Why not |
|---|---|
| Reset the schemas under any statement, and end the shift at once | Within a virtual table's constructor SQLite defers the reset. A schema that was given up would then pass the check, and a `DELETE` could erase another table. |
| Answer the pragma in the VFS | SQLite names the column after the value, and does not ask for a statement that is already prepared. |
