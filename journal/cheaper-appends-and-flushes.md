# Cheaper appends and flushes

## The problem

At `7df73c89` the soak's WAL took 2.1 to 2.3 cores of ingest and 1.1 to 1.4 in the background. The goal was 2.5 in all.
**The changes below missed it by far: they gained about 0.3 cores on one processor, and nothing that showed on another.**

Unless another machine is named, figures are from an Emerald Rapids VM, with 500 MB/s of WAL, few reads, and the cache in
memory. Each is from one run.

A cold cache line costs a core about 11 ns there, however well it is prefetched, and the first line of each place 23 ns. A small
record touches its bucket, its entry and three lines of its tail, and its tail's moves copy several more.

## Appends waited for cuts

An append waited whenever it left a cut to the job and that page's chain had over 128 records. In a large append that is
true of nearly every such cut. So a tenant that fell behind would send larger appends, wait for a base in each, and fall further behind.

An append now waits only for a page that is 2,048 records past its base, which a read could no longer build in one time slice.
The job still makes the same cuts at the same positions. The gain has not been measured beside a slow disk.

## What was kept

Cells are thousandths of a core. Those marked * were switched at random every 100 ms within one run, in a build without LTO.

| Change | Its own gain | Its cost |
|---|---|---|
| A block of padded noise is encoded as LZ4 by its runs of zeros alone. | 160 less in `lz4_flex`, for 57 more* | Other blocks are scanned once more. Only data like the soak's gains. |
| A large flush always gives up gains of under a quarter, and not only while memtables pile up. | Not timed by itself. See the rows below. | Small records of rows take a quarter more room until a merge. |
| A record's CRC is one loop of the processor's instruction. | 70 less in the library*, for what the loop takes | Unsafe code, and a second path |
| An append of one batch hashes no pages to estimate its memory. | 16* | It reserves up to 1 MB for some microseconds. |
| A page's zeros are found with AVX2. | 739 to 192 ns a page, in a microbenchmark | Unsafe code, and a second path |
| A memtable lists its pages in the order of arrival, and its flush sorts them. | The B-tree's search took 40. | Up to 32 bytes a page, in place of 40 a leaf |
| That list has each tail's length and CRC, so a flush loads and verifies only the new records. | 165 to 193 ns a record before, and 140 to 160 after, in alternate seconds of the table's benchmark | Damage to a flushed record is found by its next read, cut or image, and not by a flush. |

## In the whole server

| | Before | After |
|---|--:|--:|
| The soak's WAL, in a profile of 8 s: ingest; background | 2.10; 1.11 | 1.93; 0.99 |
| Half of the WAL of `real-steady`, likewise | 2.48; 1.75 | 2.59; 2.01 |
| The same: LZ4 in the background; MB uploaded | 0.70; 6,977 | 0.55; 7,860 |
| The whole soak on AMD EPYC: ingest; background | 2.88; 1.62 | 2.84; 1.56 |
| `real-steady` there, with a peak of 40 s: failed reads, of 13.5 million | 1.97 million | 1.15 million |

These pairs do not isolate the changes. The later builds also flush busy tenants earlier. In the first three rows the later one had
no LTO, and in the first row it had four ingest threads in place of six. On AMD EPYC the soak lasted 120 s before and 60 s after.

`real-steady` still fails because its appends are held for memory. Ingest takes 3.7 of the log's seven cores and the background 1.8.

With three ingest threads in place of six, the whole soak on AMD EPYC took 2.48 cores of ingest for 2.84. But the p99 of the WAL's
lag rose from 13 to 81 ms, and rows need more than three cores. Packing the log's connections by their load, as those of reads are,
might gain as much without that.

## What did not help

`variants-of-insertion.patch` has the first four, against `2bee5f32`.

| Variant | Result |
|---|---|
| A table of hints gives an entry's address with no lock, which spares one of an insertion's three locks. | 25 more* |
| A tail that began in the open memtable grows by doubling. | No change* |
| A flush prefetches older spans too. | No change* |
| A base is prefetched whole before its CRC. | 26 more for the hints, and 24 less for the CRC* |
| Every tail grows by half, or doubles. | 9% and 10% off an insertion in the table's benchmark. The [slack](arena.md#how-tails-grow) would cost about as much in misses. |
| Three ingest threads in place of six, and jemalloc's thread caches up to 256 KiB | Ingest took 11% less, but so did the background in that run. |

A third LZ4 encoder lost, as [two](cost-of-writing.md) had [before](cost-of-wal.md). It hashes all positions with AVX2, remembers each hash's first position
in a pass of stores alone, and parses several parts of a page at once. On a busy machine it took 36 µs for a page of rows against
26 for `lz4_flex`, and wrote 3% more. The patch has it too.

## Wrong guesses

- **That a closure is inlined into a function with `#[target_feature]`.** It inherits the feature, and then cannot be inlined into
  an iterator's `fold`. The first search for zeros with AVX2 took three times as long as the one that it replaced.
- **That a lag of seconds with the cache in memory was the wait for cuts.** It fell from 2.5 s to 90 ms with that change, and then
  was 15 s in a later run. In both slow runs the load tool's writers had filled their three cores, and with more cores the lag was 13 ms.
  A writer that is behind joins its entries by copying them, so it stays behind.

## Not built

- **Several long appends of one tenant in flight.** After a failover, dozens of tenants resend at once and can keep every ingest
  thread busy. More frames in flight would then only compete for memory. One tenant alone would gain about a third, by estimate.
- **An append that also flushes.** If it is answered only once it is durable, the writer's next append and its readers wait for the
  store. If it is answered at once, it saves one round trip to the server of a commit that takes over 20 ms.
