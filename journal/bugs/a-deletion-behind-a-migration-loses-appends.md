# A deletion or restore behind a migration lost appends

## How it showed

It was found by an independent test of administrative requests, by a model. A deletion that queued
behind a migration kept none of the ten rows committed during it, in 32 of 60 rounds.

## The cause

The migration dropped acknowledged WAL, and the deletion flushed the new owner before the writer had
resent it.

## The fix

A migration leaves nothing to resend. See [the design](../planned-changes.md).

## The test

`however_late_the_successor_attaches_it_inherits_every_acknowledged_append` (engine), and the
simulation's `--orderly` seeds.

## What it cost

Nothing beyond [the fix of the migration](a-migration-drops-acknowledged-commits.md).
