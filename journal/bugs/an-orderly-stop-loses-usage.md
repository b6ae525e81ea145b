# An orderly stop lost usage

## How it showed

It was found by an independent test of the operator's tools, by a model. With the store down for 1.5
s after `SIGTERM`, the server saved none of 100 reads, and exited with 0.

## The cause

The save gave up after a second, and its result was ignored. Moves, deletions and restores did the
same.

## The fix

Usage is part of the last flush. A change is refused without it, and a stopping server logs the lost
counts and exits with 1. See [the design](../planned-changes.md).

## The test

`a_shutdown_saves_usage_through_a_short_outage_and_reports_a_long_one` and
`an_owner_that_cannot_save_its_usage_neither_hands_over_nor_stops` (engine). They replace a test
that demanded the old behaviour.

## What it cost

A stop in an outage of the store takes 10 s, where it took up to 4 s.
