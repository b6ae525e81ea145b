# A branch behind a migration lacked acknowledged commits

## How it showed

It was found by an independent test of administrative requests, by a model. A branch at the newest
LSN lacked the rows committed during its parent's migration, in 22 of 24 rounds.

## The cause

The new owner's ingested LSN was taken for the newest, before the writer had resent what the
migration had dropped.

## The fix

A migration leaves nothing to resend. See [the design](../planned-changes.md).

## The test

`however_late_the_successor_attaches_it_inherits_every_acknowledged_append` (engine), and the
simulation's `--orderly` seeds.

## What it cost

Nothing beyond [the fix of the migration](a-migration-drops-acknowledged-commits.md).
