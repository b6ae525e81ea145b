# Passes over the WAL

## The problem

On AMD EPYC (Zen 3), the soak's WAL took 4.4 cores, and `records.toml` and `real-steady.toml` collapsed.
[A faster LZ4 had lost](cost-of-writing.md), so we looked for whole passes that could be removed.

## What one MB of WAL causes

The counts come from the server's metrics and the workloads' mixes. The cores are from single profiles on Zen 5 without
LTO, at about 500 MB/s, but 300 in `real-steady`. The two workloads of rows were behind with their image layers.

| | `soak` | `real-steady` | `records` |
|---|--:|--:|--:|
| Page images in the WAL, each packed once | 75 | 60 | 0 |
| Cuts | 7 | 22 | 105 |
| KB flushed | 600 | 820 | 1,500 |
| KB written by compaction | 400 | 280 | 330 |
| Cores for inserting into memtables | 0.30 | 0.26 | 0.54 |
| Cores for packing the WAL's images | 0.07 | 0.35 | 0 |
| Cores for cuts | 0.07 | 0.25 | 1.0 |
| Cores for encoding deltas; of those, LZ4 | 0.28; 0.13 | 0.44; 0.31 | 0.93; 0.53 |
| Cores for extending tails and replacing cached bases | 0.22 | 0.28 | 0.55 |
| Cores for image layers | 0.49 | 1.27 | 0.78 |

Hardly any pass repeats another. These guesses were wrong, or cannot be acted on:

- **That only a hot page's newest cut need be written.** The others bound reads of the past. They are already left
  uncompressed once LZ4 saves less than a quarter.
- **That a fold rebuilds what the image job has built.** The job caches its pages. All repacking took 0.015 cores in the soak.
- **That fresh memory for flushes is dear.** All page faults took 0.06 to 0.19 cores.
- **That yielding causes the background threads' wake-ups.** The profile puts those in the runtime's waking of
  further workers, and only 0.02 cores in the polls that yields cause.

## The changes

| Change | Its own gain | Measured by |
|---|---|---|
| An insertion prefetches its segments, the arena and the inherited chain lengths, for 64 records together. | 104 to 91 ns a record with the soak's mix, and 93 to 74 with small records. It cost 6% on appends of two records, so appends of under six skip it. | A microbenchmark on a busy Zen 5, which drew a variant for each append |
| A large append is packed on up to four threads. A writer has one append in flight, so that time bounds how fast the busiest tenant catches up. | One tenant's top rate on rows: 295, 288 and 289 MB/s before, and 359, 331 and 341 after | Three pairs of runs side by side, on 12 Zen 5 cores each, load tool included |
| A chain that image layers have ended is counted anew before it is cut. Memtables count on across images, so most pages' next cut came early. | Not measured. By estimate, a sixth of the cuts in `records` while images keep up. | |
| A cut that has no room is refused before its chain is walked. Chains are longest just then. | Cuts in an overload: 0.92 to 0.25 cores | One run each of `records` on 12 Zen 5 cores |
| While memtables pile up, a flush compresses only blocks that shrink by a quarter. Small records of rows then take about a quarter more room. | Encoding deltas in an overload: 1.09 to 0.32 cores | The same runs |
| A cut's base may enter the page cache when its memtable is retired. A page that nobody read used to read its own cut back after every flush. | 1 cold cut in 10 in its test. No gain showed in `records`, where every page is cut and the cache is too small: 860 and 884 a second. | The same runs |
| Parsed batches reuse a buffer, packing sizes its output once, and image jobs prefetch their bases. | Not measured. Those functions had taken about 0.1 cores in the soak. | |

The second of the two `records` runs also had other changes, to scheduling and compaction, so only the cores of these stages compare.

Three other ways of finding a page's zero words took 340, 474 and 759 ns, against 369 for the present one, which stays.

## Neither workload of rows passes

These are single runs on Zen 3, before and after the first three changes and the last.

| | Before | After |
|---|--:|--:|
| `records`: cores of ingest in the first 5 s | 3.9 | 2.7 |
| `records`: failed reads, millions | 1.53 | 1.40 |
| `real-steady` with a peak of 35 s: failed reads, millions | 3.52 | 3.03 |

The first figure overstates the gain, since the load tool was late at the start of the earlier run. The host withheld
cores from two of the four runs.

`records` collapsed in this order. After 9 s, at only 11 cores, the disk's writes fell from 500 to 320 MB/s, so flushes
were left off the disk. Reads and cuts then fetched bases from the store, which took over a core, and appends waited for
those cuts. Memtables piled up until cuts stopped for want of memory, and long chains made everything dearer.

With all the changes, and with others to the disk cache and to scheduling, one run of `records` on Zen 3 failed no read. Its
p99 stayed between 0.2 and 9 ms for 36 s, until the deltas overflowed the disk. `real-steady` held for 20 s.

On a machine with 24 cores, `real-steady` measures the load tool: its writers and the emulator fill their four cores
while the server uses 9 of 16.

## Not built

**Keeping superseded blocks off the local disk.** With tails in memory, a read at the tip needs only each page's newest
base from a delta. By estimate that is 85 of the soak's 300 MB/s, and the disk would also ask for image layers less often,
so its writes would halve. But live and superseded blocks alternate within each extent, so this needs a new order of
blocks or sparse extents, and recent history would be read from the store. Nothing smaller that we found reduces the soak's writes.

**Several appends in flight for one tenant** would overlap sending with ingesting. It changes the protocol.
