# Log still counted as undurable after it had been reported durable

## How it showed

A test of SQLite failed once on a busy machine. A tenant's state had megabytes in `undurable_bytes`, though all but a few hundred bytes of
its log had been reported durable.

## The cause

A flush gave up its charge on that count when its task ended. That is after the commit has been published, so another thread could see
the new durable position with the old count.

## The fix

The commit takes the charges, and drops them once it is confirmed and before it is published.

## The test

`log_no_longer_counts_as_undurable_at_the_moment_when_it_is_reported_durable`, in `tenant/tests/tenant/limits.rs`, reads the count from
within the wake-up of a watch. The test of SQLite is unchanged.

## What it cost

Nothing.
