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

## The end of the shift

The pragma stayed too high wherever the schemas could not be reset, as under `writable_schema=ON`, or in a transaction
that another database had begun. So the shift is gone. A connection whose history is in doubt now resets the schemas at
any lock, and refuses the lock if it cannot.

A reset under any statement had been rejected, because SQLite defers it within a virtual table's constructor. But
`SQLITE_DBSTATUS_SCHEMA_USED` is 0 exactly if the reset has happened. SQLite then notices by itself, from the schema's
generation, that the statement must be prepared again. So the extension no longer reads a statement's text for this.

That design is in commit `063a8e28`, and its test is `so_it_does_while_the_schema_is_writable`.
[It denied new tables](sqlite-denied-a-new-table.md), and has been replaced.
