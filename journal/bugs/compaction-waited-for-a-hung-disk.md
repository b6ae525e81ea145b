# A compaction waited for a disk that hung, which stopped its tenant's log

## How it showed

With a hung disk no compaction ended. After 60 flushes the tenant's appends were held for good, although nothing of it was on the disk.

## The cause

A compaction waits for each of its writes to the cache, so that it runs no faster than the disk, and that wait had no end. Nor had its reads.

## The fix

Once [the watchdog](hung-disk-stopped-reads.md) has declared a stall, `DiskCache::keep` gives up: at once if it is new or queued, and without waiting if its write has begun.
A write that was given up removes its file when the disk answers again, since its layer may have been evicted meanwhile.

## The test

`a_compaction_goes_round_a_disk_that_hangs_and_leaves_no_file_behind`, `a_write_that_waits_for_room_on_a_disk_that_hangs_is_given_up`, and the simulation.

## What the fix cost

Layers that are made during a stall are not on the disk afterwards.

## Attempts to break it

An independent review mended a gap: writes that had begun, up to 16 of 8 MiB, kept their bytes in no budget until the disk answered. Such a write now keeps only the piece that is in the kernel, and fails at its next
(`a_write_that_is_given_up_keeps_no_memory_while_the_disk_hangs`). It keeps its room and its name until it ends, so it cannot land on a newer file. A device that hung and came back at random for 90 s, under writes and evictions on a
server of 500 MB, gave 14 stalls, 27,100 exact reads and no refusal. The server kept to its memory, and its files to their account.
