# A stop gave up on a flush that was progressing

## How it showed

It was found by an independent test of the fixes to planned changes, by a model. With 25 MB of WAL
and a link of 1.5 MB/s, the server exited after 10 s and had saved none.

## The cause

Only a finished flush counted as progress.

## The fix

The wait grows by 2 s for each MB of WAL, up to a minute. Bytes handed to sockets were rejected as a
measure, since the buffers of parallel uploads can take them all at once. See [the
design](../planned-changes.md).

## The test

`a_shutdown_gives_much_log_the_time_that_a_slow_link_needs` (engine).

## What it cost

A stop with much WAL takes up to a minute in an outage.

## What remains

Eight tenants that share the 25 MB now keep all of it. One tenant that has it all still saves none
within the minute, and the server exits with 1. Its upload may be timing out and starting again, since
the link is far slower than `--link-mb-s` says. That has not been confirmed.
