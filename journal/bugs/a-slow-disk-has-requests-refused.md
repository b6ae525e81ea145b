# A slow disk has reads and appends refused

An independent test of disks and standbys, by a model, found this.

## How it shows

This bug [is fixed](../refusing-misses.md#a-disk-that-crawls). With 100 ms for each read of the disk, most of a batch of 200 reads is refused. With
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
