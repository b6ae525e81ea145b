# A restored branch passed for the original one

## How it showed

An independent test of deletions, restores and branches, by a model, found it. A branch at 30 was restored to 10 and written to. A request for a branch at 30 then succeeded, although the bytes at 30 differed from the parent's.

## The cause

A restore kept the branch point, even if it went below it.

## The fix

The restore lowers the branch point to its own position. An undo brings the old one back.

## The test

`a_branch_that_was_restored_below_its_branch_point_is_no_longer_that_branch`, in `crates/tidewell/tests/promises/names/repeats.rs`.

## What it cost

Nothing. A branch that an earlier version restored keeps its old branch point.
