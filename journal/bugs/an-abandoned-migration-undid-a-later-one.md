# A migration whose sender had given up undid a later one

## Who found it

An independent test of moves, deletions and leaders, by a model.

## How it showed

A migration's target warmed slowly, and its command timed out behind a cut link. The operator migrated
the tenant back to its owner, which was confirmed. The tenant then moved to the first target.

## The cause

The request's ticket was checked only before the warming.

## The fix

The moves of one tenant are numbered while they are prepared. A migration is a `conflict` if a later one
to another server has been granted meanwhile.

## The test

`a_migration_that_was_still_warming_does_not_undo_a_later_one` (controller).

## What it cost

Of two overlapping migrations, the earlier can now fail where both used to succeed.
