# A SQLite connection kept the schema that a rollback had given up

## How it showed

An independent tester of the clients found it. A table `notes` was given up by `accept-rollback`, and the new history then got a table `payments`. On a connection that had been open all along,
`SELECT * FROM notes` returned the payments, and `DELETE FROM notes` erased them.

## The cause

[The earlier fix](sqlite-built-on-a-commit-that-was-given-up.md) made SQLite drop its pages. SQLite keeps its parsed schema for as long as the schema cookie in the header is the same, and both histories had counted that up to the same number.

## The fix

Before a snapshot moves to a log that somebody else has written, it checks that the log still has its witness. It reads the witness of the new position first, since a snapshot can move without reading a page.
If the witness is gone, or cannot be read in 10 s, the connection from then on shows SQLite a cookie that is higher by a random number below 2^30, and takes that off again when SQLite writes the header. SQLite then reads the schema anew, as after any change of it.

To reset the schema by a pragma would free it under the statement that is taking the lock. To end the connection would stop programs that go on rightly today.

## The tests

`a_connection_that_outlives_an_accepted_rollback_forgets_the_schema…` and `a_restart_of_the_server_changes_no_schema_version`, in `tidewell/tests/sqlite/expiry.rs`.

## What it cost

The first transaction after another connection's commit takes two more round trips, to read the two witnesses. We did not measure it. After a rollback, `PRAGMA schema_version` on a connection that was open differs from that on others.
So it does if the witness has expired and the generation has changed, or if it could not be read, since nothing can then show that there was no rollback.

## Attempts to break it

The first fix added a million. Another independent tester showed that two survivors' shifts cancelled out if one of them made the first table of an empty history (`a_schema_that_one_survivor_makes…`).
In 111 rollbacks to histories that were not empty, three survivors each gave no wrong answer in 3,553 reads.

A third tester found [three bugs that this fix had brought](sqlite-witness-failed-sound-statements.md).
