# The disk's queue, and reusing the cache's files

## The problem

In `soak.toml` one read in ten misses memory, so nine misses in ten must take well under a millisecond,
beside 400 to 500 MB/s of writes and 100 MB/s or more of scans, with a full cache. The cache created,
synced and removed a file for most extents. It measured whether the disk was busy, and then left a
third of the flushed bytes off it. Large transfers took turns only for 0.4 ms each.

All figures are from 32 AMD EPYC cores with one virtio disk, mounted with `discard`. Other work used
the same disk, and each figure is from one run unless it says otherwise.

## What the disk gives

`fio` made about 28,000 random reads of 4.6 KB a second beside 120 MB/s of scans, for 2.5 s each. Its four
readers fell short of that rate when reads were slow, so the slow rows flatter the disk.

| Writes: piece, and pieces in flight | MB/s | p90; p99 of a read, µs |
|---|--:|--:|
| None, and no scans | 0 | 101; 395 |
| 64 KiB, 1 | 370 of 460 | 175; 758 |
| 128 KiB, 1 | 460 | 138; 206 |
| 128 KiB, 2 | 460 | 121; 179 |
| 1 MiB, 1 | 460 | 103; 569 |
| 128 KiB, 1, unpaced | 661 | 146; 239 |
| 128 KiB, 2, unpaced | 1,567 | 177; 218 |
| 128 KiB, 2, into a preallocated file | 460 | 173; 317 |
| 128 KiB, 2, into a new file | 460 | 276; 963 |
| 128 KiB, 2, with a sync for each MiB | 460 | 237; 1,012 |

One row of plain sequential overwrites had a p99 of 864 µs, so only large differences in the p99 mean anything.
Beside 30,000 reads a second, removing 300 files of 256 KiB a second changed nothing. Removing 40 of
8 MiB took the p99 from about 0.6 to 1.5 ms.

## The queue

A device serves what it has been given roughly in order, so a share of the bytes in flight is a share
of its time. `io/queue.rs` bounds the bytes in flight for each class, and needs no figure for the device.

| Design | Outcome |
|---|---|
| Deficit round robin over a probed speed | Not built. Readers would pass a server-wide lock, and a shared or throttled disk changes its speed. |
| Each class always takes its share: pieces grow with the readers' queue | **It lost.** A burst of writes and scans takes 43% of the device at once. At 45,000 misses a second the rest is too little, so the readers' queue grows, and the pieces with it. It is commit `426c9b5f`. |
| **One piece in flight, doubled for each 200 ms that the work has waited, up to the share** | Bursts are spread out, and nothing starves. |

These are two runs of the soak cut to 75 s. The second also had other changes, which cut the misses by a quarter
and the readers' work by a third, so **it overstates this change's own gain,** which was not measured alone.
This disk also stalled for up to 0.45 s while the server wrote nothing, so the worst seconds prove little.

| | Shares at once | Shares after waiting |
|---|--:|--:|
| Mean wait of a miss in the median and the worst 6 s, ms | 0.6; 3.5 | 0.3; 0.6 |
| p99 of the worst second, ms | 251 | 30 |
| Written in the busiest 6 s, MB/s | 467 | 577 |
| Flushed bytes left off the disk | 0 | 0 |

With the second design, `slow-disk.toml` met every limit but one p99, which such a stall spoilt. In `busy-disk.toml`
no read failed, and the p99 was 4 to 26 ms during the fault. But writes fell to 200 MB/s, 2.6 GB of flushes
were dropped in the run and its setup, and the p99 afterwards missed its limit. Writes that have waited may therefore have 1 MiB
in flight however few the readers are. That change has not been measured.

Small changes and small background reads have classes of their own. Otherwise making room for one extent
could wait for thirty rounds of large writes, and a cut for a scan of 4 MiB.

Small background reads have at most ten in flight, which is less than their share once hundreds of reads queue.
Bounding the reads that have no ring to 32 (commit `57230359`) was meant to help them in the simulation's
overloads. It made two seeds worse and none better, and is not in the product.

## Reusing files

Files have eight lengths in each doubling. A write goes over a *spare* of its length, or on a full disk
over a superseded file of its length. Nothing is synced: checksums are tied to the layer and the
offset, so a torn file costs a download. A file never leaves its size class, so any name that a power
cut brings back still says what room it takes. The price is about 4% of the disk, by estimate.

| Design | Outcome |
|---|---|
| Spares in a 64th of the disk, for some 70 lengths (commit `2dfc168`) | No gain in three runs, and as much was discarded as before. A full disk left the spares only 78 MB. |
| **Spares are ordinary entries of the extent table, and superseded files are indexed by length** | Any dead file can be reused, and a restart need not remove the spares. The server asks for no flush of the device, where it asked for about 150 a second. |
| A few preallocated files with an allocator | Not built. It would end all discards, but needs a stored table of contents, and must evict live neighbours to make room. Small discards did no harm. |

Discards have not ended: with the other users of the disk, the device saw 40 to 300 a second, much as
before. They come from tiny files, and from large files that make room for other lengths.

Eviction used to judge a sample of 32 extents. Superseded layers are a few hundred among tens of thousands
of small files, so the sample seldom had one, and a live extent went. They now have a sample of their own.

## The miss

A reader finds its file in a sharded map, and counts its read only if the extent table is free. The watchdog
hears only of reads that are over 50 ms old. That removes five holds of server-wide locks from each miss.
Its own gain was not measured.

A prototype with six threads made 30,000 reads a second in several ways, twice each. The time is beyond
the 23 µs that its pacing took.

| Submission | µs of processor a read | Median; p90, µs |
|---|--:|--:|
| Inline | 22 to 25 | 112 to 134; 224 to 301 |
| Workers on the reader's own core | 29 to 32 | 127 to 165; 218 to 412 |
| The same with one worker for each ring | 29 to 30 | 128 to 129; 218 to 221 |
| And with registered buffers | 27 | 119 to 130; 213 to 339 |
| All workers on one other core | 30 to 33 | 138 to 140; 228 to 237 |

Inline submission would save about 0.2 cores, but [can put a read thread to sleep](bugs/read-threads-slept-in-the-kernel.md).
Registered buffers would save under 0.1. The guess that one core for all workers would be cheaper, through
warm caches and no contention, was wrong. So was the belief that a mask of all cores frees the workers: they keep to
their reader's core unless the mask leaves that core out, which it now does.
