# A migration dropped acknowledged commits

## How it showed

It was found by an independent test of SQLite applications, by a model. With two writers under
`synchronous=NORMAL` and no fault, 60 migrations lost 15 of 558 commits for good. With one writer, a
reader missed commits until they were resent.

## The cause

The old owner flushed once, and then went on acknowledging appends until it was detached. The
target's attach dropped them.

## The fix

Appends wait from the start of the last flush. If the move outlasts the pause of 2 s, each is saved
before it is acknowledged. See [the design](../planned-changes.md).

## The test

`however_late_the_successor_attaches_it_inherits_every_acknowledged_append` (engine), and the
simulation's `--orderly` seeds.

## What it cost

Writers wait for the last flush, the last warming and the attach. A move makes up to two more
commits.
