# SQLite lost a confirmed commit if a refusal came while it closed

## How it showed

A connection committed under `synchronous=NORMAL`, its server crashed, and it closed. The first two appends that it sent again were garbled in transit. The close returned after 2 to 5 s of its
`timeout` of 60, and the commit was gone, although a third append would have saved it. A token that was renewed a moment late had the same effect.

An independent tester found it while attacking [an earlier fix](garbled-appends-made-the-writer-drop-its-log.md).

## The cause

The writer keeps its log through `invalid`, `unauthorized` and `corrupt`, but ends the wait that is under way, and its caller is meant to repeat that wait. A statement leaves that to the next statement.
A close made one wait too, and then dropped the writer.

## The fix

While a confirmed commit is not durable, a close repeats its wait after each of those three refusals, until `timeout` has passed.

## The tests

`a_connection_that_closes_saves…` in `tidewell/tests/sqlite/garbled.rs` for `invalid`, and in `tokens.rs` for `unauthorized`. Both lost the commit before. `corrupt` takes the same path, and has no test of its own.

## What the fix cost

A close that holds such a commit and is refused for good, as with a token that is never renewed, now takes the whole `timeout`, as it does when the cluster is out of reach.
