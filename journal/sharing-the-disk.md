# Sharing the disk between readers and everything else

## The problem

One read in ten misses at the peak, so nine misses in ten must take under 1 ms. The server's reads of the disk took 0.34 to 0.48 ms
on average at 30,000 a second, and at 50,000 it collapsed. We had blamed the device. It can do better. This is `fio` reading 35,000 times
4.5 KB a second beside a script that wrote files of 8 MB evenly, for 4 s each, on a virtual disk with one queue:

| Beside | Median, µs | p99 |
|---|---|---|
| Nothing | 90 | 228 |
| 300 MB/s in pieces of 256 KB | 104 | 317 |
| The same, with no `fsync` | 98 | 309 |
| The same with `fsync`, and 300 small files a second | 107 | 354 |
| Pieces of 64 KB | 104 | **240** |
| Pieces of 256 KB, **removing** as many files as it wrote | 93 | **1,105** |

It also held 44,000 beside 330 MB/s for 20 s, with a p99 of 478 µs. So syncs cost nothing. What hurt was that the server wrote in
bursts at the device's full speed, that compaction read in the same way, and that it removed files, whose blocks the file system discards.

## What there is now

Each step is one run of `peak.toml` or of its first two phases, on 32 Intel cores with a shared host.

| Step | Result |
|---|---|
| Large transfers go in pieces of 64 KB, strictly one at a time | Reads took 0.11 to 0.18 ms. But only 260 MB/s were written, the log filled memory, and it collapsed sooner than before. |
| A piece waits 0.4 ms for its turn, and then goes anyway | One run collapsed, under a profiler. The next held for the first time: p99 2.3 ms. |
| Evicted files are written over (in both rows above) | Some 15 to 60 discards a second remained at first, of up to 3 ms. Many files that are wanted are shorter than those that go. |
| A flush puts its blocks of small records in the cache | Transfers for each miss fell from 1.45 to 1.2 late in the peak. |
| Spares that nobody takes are shortened by 1 MB at a time | Misses over 1 ms fell from about 1,000 a second to 100 to 500, and all slow reads from 46,000 to 22,000. |
| The threads that write get short turns, so that they have a core at once | No gain was shown; see [peak.md](peak.md). |

**Blocks at flush** first went in for any tenant with as many misses as blocks. That pushed out pages, and misses rose by up to a sixth. It now takes four
times as many.

A cache in a few large files would discard nothing. We did not build it, since a restart now learns everything from the names of files.

## What is left

[A later page](files-nobody-reads.md) has how a third of the writes were saved.

Layers that compaction or the horizon drops are still removed at once. `sustained.toml` drops 300 MB/s and does not notice, because
it has no misses. A load with both would.
