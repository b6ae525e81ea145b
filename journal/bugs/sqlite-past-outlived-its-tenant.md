# A connection to the past outlived its token and its tenant

## How it showed

An independent test of earlier leads, by a model, found it. A connection with `lsn=200` went on returning cached rows after a restore, a
purge, or the end of its token.

## The cause

Its snapshot never moves, so its transactions asked no server.

## The fix

Each transaction asks the server for the marks, as every other reader does.

## The test

`a_connection_to_the_past_answers_nothing_from_its_cache_after_a_restore_or_a_purge`, in `crates/tidewell/tests/sqlite/past.rs`, and its
like in `tokens.rs`.

## What it cost

A round trip for each transaction, whatever its size, and the past cannot be read from the cache while the server is down. On a busy machine,
a cached point query took 0.05 to 0.2 ms in place of 0.004. Within `BEGIN` it is as before.
