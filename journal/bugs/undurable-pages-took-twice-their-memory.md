# PostgreSQL's undurable pages took twice their memory

## How it showed

An independent test, by a model, loaded a table while the store was slow. The command grew by 497 MiB, and not by the 256 MiB
that the manual allows beside the cache.

## The cause

Each page is kept twice until it is durable: for reads, and in an encoded entry for a resend. Each copy had 256 MiB.

## The fix

Each has 128 MiB. The same load now makes the command grow by 238 MiB.

## The test

`writes_wait_while_too_much_is_not_durable` (`tidewell-postgres`).

## What it cost

During a failover or on a slow store, a bulk load has to wait after half as many pages. The load above, on a store of 1 s,
took about 100 s before and over 200 s after, in debug builds on a very busy machine and with other changes between them.
