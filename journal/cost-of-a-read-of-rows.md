# What a read of rows costs the processor

## The problem

In `real-steady` the seven read threads take 6.0 cores on AMD EPYC Zen 3, against a floor of about 2.1. The aim was 1 to 1.5 cores
fewer, by removing repeated checksums, copies and system calls. **It was missed. The kept changes save 2 to 3% of a saturated
thread, and nothing that could be measured on one with time to spare.** There are few repeats, and each is cheap.

All figures are from a guest with 32 Ice Lake Xeon cores, of which others were compiling or measuring. The host withheld under 0.01
cores in the runs of workloads, and that was not recorded in the closed loops. Nothing here was timed on EPYC.

## How it was measured

The load tool cannot saturate a server on this machine. It fell behind first, and its late reads then became reads of history. So
two or three clusters of different builds were loaded side by side on the same cores, with a tenth of the tenants of `real-steady` and
25 s of WAL. A client in C then read from each in turn, on one connection, for 0.1 or 0.4 s at a time. It kept 64 reads open to saturate
one thread, or 2 to make small rounds. A ratio is the median over pairs of neighbouring bursts, of the read threads' time for each read.
At most 1.3% of those reads missed.

## Where the time goes

These are percentages of the read threads' samples, before the changes. The first column is 12 s of a fifth of `real-steady`,
without huge pages, in which about a tenth of the reads missed. The second is 6 s of the closed loop, with huge pages.

| Work | At 21 µs a read | Saturated, at 9.5 µs |
|---|--:|--:|
| Sending | 20 | 21 |
| Receiving; of that, bare acknowledgements | 6; 2 | 1; 0 |
| `epoll` and the runtime | 5 | 1 |
| Prefetching, which is waiting for cold memory | 11 | 18 |
| Building pages that cannot be sent packed; of that, LZ4 | 5; 3 | 15; 11 |
| Leaving the zeros out of those | 1.2 | 2.4 |
| The rest of a hit, which is its walk, its copies and its CRC; of that, the CRC | 7; 1.5 | 14; 3.3 |
| The frame's CRC | 0.9 | 2.4 |
| Misses, up to the ring | 23 | |
| Waking the submitter, and yielding to it | 4 | |
| The queue for the processor | | 5 |
| Finding the tenant and checking its lease | 1.5 | 2.8 |

A miss has no hot spot. Its three hash tables take 2.5 points, the block index 1.3, caching its base 1.7, and compressing a page that it had
to compute 2.6. The rest is some twenty loads from cold memory, of about 0.2 points each.

## Passes over a page's bytes

| | Checksums | Copies, with the kernel's | LZ4 |
|---|--:|--:|---|
| A hit that is sent packed | 2 | 2 | |
| A hit that is built, before; now on rows | 2 | Up to 7; up to 5 | Decompressed, unless it is worn |
| A miss of a stored base adds | 1 | 2, and its buffer is cleared | |
| A miss that computes its base adds to that | | 5 | Decompressed and compressed |

Only the first pass is dear, since it waits for memory. A later copy of 8 KB takes about 0.15 µs.

## Answers that are not packed

Temporary counters classed the last 400,000 answers of one thread, in 40 s of a fifth of `real-steady`.

| Reason | Share, % |
|---|--:|
| The base is worn and not compressed, so it is longer than a page by itself | 14 |
| The base and its records are longer than a page | 8 |
| The base was replaced at or below the horizon | 7 |
| Two records share a position | 3 |
| **All** | **32** |

The first and the third were still growing. Each reason follows from a promise that `testing/promise-check` holds the server to. If a packed
page could be longer than a plain one, the first two would be copies. We estimate that at 8% of a saturated thread, for more bytes on the wire.

## What was kept

| Change | Its own gain |
|---|---|
| A built page is sampled, and sent plain unless an eighth of it is zeros. | That step fell from 2.4 to 0.7% of a saturated thread, for 0.2% more bytes. |
| A read that has queued for 10 ms finds its tenant once, and not twice. | The second lookup was 0.9% of an overloaded thread. |
| An assertion in each miss no longer follows the unsaved memtables. | It was 0.3%. |
| A read prefetches the base of an older span. | Not measured, since the closed loop reads only at the tip. |
| An answer's first base begins on a cache line. | None here. See below. |

Together they gave a ratio of 0.973 when saturated, with quartiles of 0.905 and 1.058 in 80 pairs, and 1.001 in small rounds. An earlier
20 pairs of 0.4 s gave 0.906 and 0.978. The older build had the counters.

The last change is a guess about Zen 3, which [copies slowly](elastic-read-threads.md) to a target that lies a few bytes further into its page of memory
than the source. By the allocator's size classes, half of the answers' buffers put a built page 30 bytes beyond its unpacked image. It is now 59.

## The compiler, and the program's own pages

These builds are of `ed4fb125`, and each is compared with thin LTO and 16 units of code generation. Ingest and background are the time for the same
25 s of WAL, in one run side by side.

| Build | Pairs | Saturated | Small rounds | Ingest | Background |
|---|--:|--:|--:|--:|--:|
| No LTO | 12 | 1.00 | 1.04 | 1.01 | 1.01 |
| Fat LTO, one unit | 100 | 0.948 | 0.955 | 0.97 | 0.95 |
| The 51 MB of code copied to huge pages | 12 | 0.90, with quartiles of 0.75 and 1.00 | 0.99 | 1.00 | 0.97 |

**Fat LTO would save about half a core of the whole server, and is not the default.** Its link took 12 minutes on one core of the busy machine, and every
`cargo run --release` after an edit would pay that. `Cargo.toml` says how to turn it on.

Thin LTO with one unit gave 0.80 and 0.87 in 80 pairs, and 0.99 for ingest. **That comparison of reads is void.** Its answers had 6,035 bytes and the
other cluster's 6,574, so the two held different pages, and it probably had fewer to build. In every other comparison the sizes agreed to 0.3%. It was not repeated.

The huge pages came from a preloaded library that remapped the code. That needs unsafe code and 51 MB, and hides the functions' names from `perf`. Its
gain was not shown, so it was not built into the program.

## Not built

- **Combining a base's CRC into the frame's.** It spares half of the frame's CRC, which is about 1% of a thread. The library's way to combine is far too slow, so it
  needs carry-less multiplication of our own, and the CRC would have to pass from the page table through the engine to the frame.
- **Caching a built page.** By the workload's rates it would be read about five times before it is replaced. Compressing it costs as much as that saves, and
  left plain it would add a fifth to the cache.
- **Fewer system calls.** A round has one poll, one receive and one send, and one wake-up if it has misses. Avoiding the bare acknowledgement takes a second receive, which costs as much.

## What stands in the way

A saturated thread spends a fifth of its time sending, a fifth waiting for cold pages, and a sixth building pages that the protocol's promises keep from being copied.
A thread with time to spare spends what is saved on smaller rounds. A miss costs several hits, so **fewer misses** remain the largest gain.

## Wrong guesses

- That checksums and copies were repeated enough to matter. All the repeats together are about 5%.
- That the first profile was the server's. The load tool's threads have the same name, and their clocks came first in it.
