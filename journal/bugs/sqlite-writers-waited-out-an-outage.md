# Two kinds of writer waited out an outage of the store

## How it showed

An independent test of the extension, by a model, found it. With a temporary table or an attached tenant, an insert was busy only after 73 s, and blamed another
writer. And a transaction that had begun before the outage waited its whole `timeout` at `COMMIT`, and was in doubt.

## The cause

The first begins as a reader, and that way to the write lock never asked whether the server was `storeless`. The second did ask, but of the
route as it was when the transaction began.

## The fix

A reader that finds another writer in its way asks too, and every such question first checks a route that is two seconds old.

## The test

`so_is_a_write_that_began_as_a_reader_or_before_the_outage`, in `crates/tidewell/tests/sqlite/applications.rs`.

## What it cost

A commit may be the one that checks the route, as a query could before. Small commits took 2.8 to 3.6 ms, and 2.7 to 3.8 ms before, on a
busy machine.
