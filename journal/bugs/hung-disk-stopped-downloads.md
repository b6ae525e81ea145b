# A disk that finished no writes stopped reads that needed only the bucket

## How it showed

With writes hung, 2,632 of a stampede's 5,000 reads were refused after 10 s, and so were lone reads of that layer afterwards.

## The cause

A download keeps its buffer until the disk has the extent. Once all buffers waited for the disk, the next download claimed its extents and waited for a buffer for ever, and readers waited for it.

## The fix

The write is [given up at a stall](compaction-waited-for-a-hung-disk.md), even if it has begun, which returns the buffer. The download serves its readers and keeps nothing.

## The test

`a_disk_that_finishes_no_write_stops_no_stampede_and_still_serves_reads`.

## What the fix cost

Nothing more. Such readers still wait for about 4 s once, until the stall is declared.
