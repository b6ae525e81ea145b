# A writer that died while it waited for the rate held the log

## Who found it

An independent test of [the one check for limits](../one-check-for-limits.md), by a model.

## How it showed

A writer's connection closed while its second part waited for the rate. Other appends were refused
for over a minute, even after the limit was lifted.

## The cause

The wait marked the writer as heard until the end of its `wait_ms`, in advance.

## The fix

A waiting part wakes every second, notes the present time, and reads the limit again.

## The test

`a_writer_that_dies_while_its_part_waits_for_the_rate_is_silent_from_then_on` (`tidewell-engine`,
`tenant`).

## What it cost

One wake-up a second for each append that waits for the rate.
