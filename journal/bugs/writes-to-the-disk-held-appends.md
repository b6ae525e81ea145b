# Writes that waited for a slow or hung disk held every tenant's appends

## How it showed

Twelve bulk writers outran a disk of 20 MB/s, and tenants that wrote 25 KB/s were held for 46 s. With `--max-undurable-mb 300` and a hung disk,
no tenant could append at all, although all log was durable.

## The cause

A layer that was uploaded and waited for the disk counted as memory that the log needs, but as no tenant's. So a bulk writer owned nothing after
each commit and was admitted again, which kept the budget full. Such writes were dropped only if the disk was busy with reads or had stalled,
and only above a thirty-second of all memory, which can be more than the log's whole budget.

## The fix

Those writes only fill a cache, so they no longer count towards back-pressure. They may wait while they take at most half of the memory that the
log leaves unused. A further one is dropped, and all are dropped if the log grows into their room. An eviction drops its layer's waiting writes.

## The test

`writes_that_wait_for_a_slow_or_hung_disk_hold_no_append_however_small_the_logs_memory` (`tenant`).

## What it cost

Ingest is no longer slowed to the speed of the disk. If it outruns the disk, some new layers are only in the store, and their first reads wait
for that. `tidewell_skipped_write_bytes_total` counts them.
