# A stop did not count the reads during its last commit

## How it showed

It was found by an independent test of the fixes to planned changes, by a model. A server exited
with 0 and had saved 1,391 of 1,580 reads. A deletion did likewise.

## The cause

Reads were answered during the commit that saved their count.

## The fix

After one save has succeeded, the owner refuses reads and saves again. A move still serves reads
throughout. See [the design](../planned-changes.md).

## The test

`a_stop_and_a_shutdown_count_every_read_that_they_answer` (engine).

## What it cost

Reads are refused one commit earlier. Each read tests one more word, in a cache line that it already
loads.
