# A branch that is only read never frees dropped pages

This bug is open.

## Who found it

An independent test of the engine at high rates, by a model.

## How it showed

A tenant dropped its 25 MB and was branched, and both horizons were raised to the drop. The parent
stored nothing, and the branch still 24.7 MB.

## The cause

`plan_for_horizon` allows a branch no job that writes until it has log of its own.

## What a fix needs

Folding expired drops would free them, but would make an idle branch copy
every layer that its inherited deltas touch, even for a small drop.

## The test

`testing/known-issues/unwritten_branch_never_frees_dropped_pages.py` is expected to fail.

## A fix that was undone

`cf39d0de` rewrote a branch whose expired drops were a quarter of its data, but compared whole pages
with compressed bytes. In an independent test, by a model, a drop of 5% made four branches each copy
their whole parent.
