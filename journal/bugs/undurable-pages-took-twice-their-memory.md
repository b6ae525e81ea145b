# PostgreSQL's undurable pages took twice their memory

## How it showed

An independent test, by a model, loaded a table while the store was slow. The command grew far beyond the 256 MiB
that the manual allows beside the cache.

## The cause

Each page is kept twice until it is durable: for reads, and in an encoded entry for a resend. Each copy had 256 MiB.

## The fix

Each has 128 MiB.

## The test

`writes_wait_while_too_much_is_not_durable` (`tidewell-postgres`).

## What it cost

During a failover or on a slow store, a bulk load has to wait after half as many pages.
