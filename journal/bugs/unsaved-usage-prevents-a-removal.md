# Usage that could not be saved prevented a removal

## How it showed

It was found by an independent test of the fixes to planned changes, by a model. A server whose
conditional writes all got 409 could not be removed, although its WAL was durable. [An earlier
fix](an-orderly-stop-loses-usage.md) caused that.

## The cause

A move demanded that the usage be saved, and this fault leads to no failover.

## The fix

A server that is being removed tries for 10 s, logs the lost counts, and hands over if its WAL is
durable. Usage is now saved before appends are held. See [the design](../planned-changes.md).

## The test

`usage_that_cannot_be_saved_holds_up_neither_a_removal_nor_the_writers` (engine).

## What it cost

The call for a hand-over has one more optional field.
