# A stop gave up while WAL was being saved

## Who found it

The simulation, on fresh `--orderly` seeds.

## How it showed

About one orderly seed in 50 ended with `Unsaved`. In the trace that was read, a server with one
connection to the store committed about twice a second, and its stop failed all the same.

## The cause

A stop counted only the end of a tenant's whole last flush as progress. A backlog of many small
flushes took more than the 10 s that it allowed.

## The fix

A rise of a durable position and an uploaded flush count as progress too.

## The test

`a_shutdown_goes_on_while_a_slow_store_confirms_commits` (`tidewell-engine`, `tenant`).

## What it cost

If the store fails during a stop, the server may wait twice as long as before.

## What remains

A stop still ends after a minute, as the manual says, even if it is making progress.
