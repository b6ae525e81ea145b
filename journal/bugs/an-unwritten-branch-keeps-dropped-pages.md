# A branch that is only read never frees dropped pages

This is partly open.

## Who found it

An independent test of the engine at high rates, by a model.

## How it showed

A tenant dropped its 25 MB and was branched, and both horizons were raised to the drop. The parent
stored nothing, and the branch still 24.7 MB.

## The cause

`plan_for_horizon` allowed a branch no job that writes until it had log of its own.

## The fix

Such a branch now folds expired drops of over a quarter of its data. Smaller ones stay until it is
written or `tenant compact` is run. Folding those would make an idle branch copy every layer that
its inherited deltas touch, to free a few pages.

## The test

`an_unwritten_branch_frees_a_large_drop_and_copies_nothing_for_a_small_one` (`tidewell-engine`,
`tenant`). `a_small_drop_is_freed_in_an_unwritten_branch` is expected to fail.

## What it cost

The branch copies the pages that remain, and no longer shares them with its parent.
