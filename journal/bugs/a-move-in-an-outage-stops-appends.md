# A move in an outage of the store stopped appends

## How it showed

It was found by an independent test of the fixes to planned changes, by a model. After a drain, a
migration or a removal was asked for in an outage, a tenant whose WAL was durable took no appends.

## The cause

With nothing to save, the owner confirmed the hand-over without touching the store. The target's
attach then waited for the store, and so did every append, since it was written through.

## The fix

The owner commits an index before it hands over, even if it has nothing to save.

The bug remains for a removal, which [must work without a commit](unsaved-usage-prevents-a-removal.md),
and for an outage that begins between the commit and the target's attach.

## The test

`an_owner_with_nothing_to_save_does_not_hand_over_in_an_outage` (engine).

## What it cost

The move of an idle tenant takes one more commit, and needs force if its owner cannot commit.
