# A leader without records called off a move that was under way

## How it showed

It was found by an independent test of the fixes to planned changes, by a model. The controller
restarted on an empty directory while the target's attach index was delayed. Ten acknowledged
appends were lost.

## The cause

The leader knew nothing of that attach, and told the owner to take appends as usual.

## The fix

The owner first commits an index, which takes the number that the delayed attach needs. See [the
design](../planned-changes.md).

## The test

`a_call_off_takes_effect_only_once_the_owner_has_taken_the_next_number` (engine).

## What it cost

One PUT for each move that is called off.
