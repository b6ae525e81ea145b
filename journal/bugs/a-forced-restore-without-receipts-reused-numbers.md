# A forced restore without receipts reused the lost numbers

## How it showed

An independent test of the fixes to backups, by a model, found it. After two adoptions a tenant lost all
its indexes, and the nodes their disks. A forced restore then used numbers of the lost history.

## The cause

The room for lost indexes was added only to a known number. Here the forced attach knew only the label's
floor, which was the adopted generation itself.

## The fix

An adoption sets the floor 10,000 generations above its highest index, which is room for ten million
commits.

## The test

In the index's `tests/remote/backup/only_copy/generations.rs`:
`a_forced_change_that_knows_only_the_floor_skips_the_lost_numbers`.

## What it cost

Nothing.
