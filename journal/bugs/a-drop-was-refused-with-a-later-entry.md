# A full tenant refused a drop, because a later entry had joined it

## Who found it

An independent test of the client libraries, by a model.

## How it showed

A writer was given a drop and then a patch while it was cut off for a second. The wait for the drop
gave `full` for ever.

## The cause

The writer sent both in one append, and a full tenant takes only an append of drops alone.

## The fix

An append that begins with entries of drops alone ends with them.

## The test

`drops_are_sent_without_the_later_entries_that_a_full_tenant_would_refuse` (`tidewell-client`,
`scripted`).

## What it cost

The entries after such a drop take one more round trip.
