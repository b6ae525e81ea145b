# Small commits that outran the disk took a server past its memory

## How it showed

Forty tenants saved one small change after another, on a disk with a sync of 50 ms. After 190,000 flushes a server of 500 MB took 550 MB, and
counted 12 MB as log.

## The cause

A write that waited for the disk was charged its 65 bytes, but kept about 2.4 KB in tasks and tables. Nothing dropped it while the disk was merely slow.

## The fix

Each write is charged 4 KiB beside its bytes, and [is dropped](writes-to-the-disk-held-appends.md) if there is no room for that.

## The test

`small_commits_that_outrun_the_disk_stay_within_the_logs_memory_and_are_not_held` (`tenant`), which compares the charge with what the allocator counts.

## What it cost

Layers that the disk cannot keep up with are left off it.
