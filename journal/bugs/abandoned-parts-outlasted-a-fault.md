# Abandoned parts outlasted an outage or a move

## Who found it

An independent test of [the one check for limits](../one-check-for-limits.md), by a model.

## How it showed

The parts of a refused entry were still in the bucket 100 s after an outage of 20 s. So were those
of an entry that a migration had cut off.

## The cause

Only one sweep was tried, and only by the owner that had taken the parts.

## The fix

A failed sweep is repeated, with pauses that double up to 15 minutes. An owner that is sent a later
part of an entry which it does not have also sweeps.

## The test

`abandoned_parts_are_deleted_soon_after_an_outage_or_a_change_of_owner` (`tidewell-engine`,
`tenant`).

## What it cost

If the writer never reaches the new owner, the parts wait for that owner's first sweep, for up to
half an hour.
