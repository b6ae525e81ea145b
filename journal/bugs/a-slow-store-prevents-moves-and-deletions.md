# A slow store prevented moves and deletions

## How it showed

It was found by an independent test of the fixes to planned changes, by a model. With a store that
took 3 s for each request, a tenant that was being read could be neither migrated nor deleted.

## The cause

The commit of the usage was allowed 10 s, which was too little. Each try found new usage to save.

## The fix

That commit is allowed 25 s, which fits into the leader's call. A store that needs longer for one
commit still prevents these changes. The limits of a removal and of `SIGTERM` have not changed.

## The test

`a_slow_commit_of_the_usage_prevents_neither_a_hand_over_nor_a_stop` (engine).

## What it cost

In an outage, each try of a deletion or a restore can hold appends for 25 s instead of 10 s.
