# A SQLite connection that outlived its cluster corrupted the next tenant of the name

## How it showed

An independent tester of the clients found it. A program kept a database open while `tidewell up` was stopped, and started on an empty directory at the same port. Another connection filled the new tenant with as many commits as the old one had.
The first then returned the old rows, and its `INSERT` left the new database malformed.

## The cause

A connection looked at digests and at [its witness](sqlite-built-on-a-commit-that-was-given-up.md) only in a new generation. Both tenants had incarnation 1 and generation 1.

## The fix

The witness is checked whenever the log ends in another digest than the last that the connection saw, both before a snapshot moves and before a writer begins. Every read of pages also brings the stamp, which must be the witness.
The connection thus treats the new tenant as it does a history after a rollback. A witness that the horizon has passed cannot be checked, and the generation is then believed.

## The test

`a_connection_that_outlives_its_cluster…`, in `tidewell/tests/sqlite/expiry.rs`.

## What it cost

Every request for pages asks for one more, which is nearly all zeros and so travels packed in few bytes. The round trips are those of [the fix for the schema](sqlite-kept-a-schema-that-was-given-up.md).

## Attempts to break it

Another independent tester showed that a snapshot which had moved past a lock took the new tenant's stamp for its witness, unchecked. The former witness must now be found again first (`nor_does_one_whose_snapshot…`).
Seven runs of random transactions on three versions of SQLite, with 140 faults, gave no wrong result.
