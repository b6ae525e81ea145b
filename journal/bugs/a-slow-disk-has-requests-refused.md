# A slow disk has reads and appends refused

An independent test of disks and standbys, by a model, found this.

## How it shows

This bug is open. With 100 ms for each read of the disk, most of a batch of 200 reads is refused. With
writes at 0.5 MB/s, compaction falls behind until appends are refused. The tests are
`slow_disk_refuses_reads.py` and `slow_disk_stops_appends.py`.

## The cause

The watchdog declares a stall only if no call ends. Readers and compactions wait for a disk that makes
any progress.

## What was tried

The commit "Try going round a disk that crawls" has two attempts, and was reverted. The first sent the
queue of a ring to the store once a read had been in flight for a second. Still 148 of 200 reads were
refused. It does not cover reads on the pool of threads. The second let a late compaction give up a write
after 4 s, and skip the disk for 36 s. Still 8 appends were refused in 100 s. The likely reason is that
the cache was told of lateness only for memory and disk space, and not for the depth that holds appends
back.

## What is left to try

Tell the cache when a tenant nears that depth, and repeat the second attempt. For reads, bound the whole
wait for the disk. That contradicts
`a_disk_that_is_merely_busy_has_not_stalled_and_sends_no_read_to_the_store`, and must be measured under
overload, where it could flood the store.
