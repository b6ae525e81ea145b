# What upkeep wasted

## The problem

Flushes, compaction, uploads, the disk's threads and the upkeep of memory took 2.4 cores in the soak, against a floor of 0.4.
The aim was 1.2, with fewer misses and steadier writes. **It has not been reached.** The profile is flat, and the gains came from
three faults that it did not show: image jobs that lost their input, split huge pages, and a clock hand that spun.

Unless a figure says otherwise, it is from **one run** of the *lighter soak*: the soak's data and its whole WAL, with 120,000 reads a second,
for 95 s. The server had 12 cores of an Emerald Rapids guest, and the other cores were compiling. All builds but the first lack LTO.

## Where the memory is

A temporary pass counted every entry each 5 s. These are typical figures from the last 30 s, with every change below.

| MB | Large tenants | Small tenants | Neither |
|---|--:|--:|--:|
| Current bases | 3,570 | 920 | |
| Bases that unflushed WAL has replaced; that flushed WAL has | 115; 55 | 115; 5 | |
| Current tails, of which a fifth is room to grow | 930 | 470 | |
| Replaced tails | 125 | 150 | |
| Entries; holes in the arena | | | 118; 160 |
| Block indexes and blocks | | | 65 |
| The heap in use, with layers on their way to the store; free in the heap | | | 450; 350 |
| Free below the aim; the margin above it | | | 160; 223 |

The small tenants' tails grow by 4 MB a second, because a page of theirs gets a record only every few seconds. That is why
the soak's misses are still rising after five minutes.

## The changes

| Change | Why | What it gained |
|---|---|---|
| An image job claims the flushed LSN, and waits for its commit. | See below. | The stuck job has not come back. |
| The chunk pool joins its huge pages again. | See below. | Memory on huge pages rose from 65% to 97%. |
| Jobs pause while flushes have all their turns. | On rows the two shared what ingest left evenly, so memtables filled the log's memory and appends were held. | Not measured alone. |
| The hand verifies no tail that it frees whole or leaves whole. A tail's first buffer has 64 bytes and not 256. | In `memory-500.toml` the hand took 0.73 of the log's two cores, half of it for the checksums of unflushed tails. | 0.63 cores. The time moved to the loads that the checksums had made. |
| The hand passes one candidate for each 176 bytes that it frees, and not 24 for each eviction. | It passed as many to free a short tail as to free a base. | Not measured alone. |
| A base that unflushed WAL has replaced goes early, unless its tenant spills. | A small tenant keeps such a base for up to 45 s, and the disk has it. | 65 MB |
| Layers that reuse the heap's free memory no longer shrink the cache. | The estimate added them to a measurement that included that memory. | The process's peak rose from 7,743 MB to 7,781. |
| A job has 5 lookups in flight on the disk, and not 21. | A reader's miss waits behind them. | Not measured alone. |

In the last 25 s, disk reads fell from 15,000 a second to 14,200.

### Image jobs lost their input

Images cover committed deltas. But the table frees a version about 0.4 s after the *flush* of its successor, and the busiest tenant flushes every
0.55 s and takes as long to commit. So a job could begin at an LSN that the table had left. Its estimate counted one read for each such page,
where each needed a block from several deltas, and those had been [written around the disk](write-around.md).

One such job ran for over 30 s at 700 GETs a second. Its tenant's depth reached 65, and its flushed memtables kept 550 MB from the cache
instead of 120. This happened in one of two runs, after a few seconds in which the host withheld five cores. A soak at the full load
also ended with 580 MB retained.

Retiring only what is durable would have cured it with no new state, but would keep about 150 MB more all the time, by estimate.
A job that gives way to another still loses its claim, since a job of hours would otherwise pin its tenant's memtables throughout.

### Huge pages were split and stayed so

The cache fills first, and then the heap grows under load. The slabs that are given back for it are scattered, and each splits a huge
page. Most of those holes were later filled, but `khugepaged` joins only 1.6 MB a second.

The pool now lists the pages that it has split. It fills the holes of the lowest in exchange for free slabs above it, and joins it with
`MADV_COLLAPSE`. The arena's usual passes drain the highest slabs first while any lie above a split page, so this needs no further pass.
A trim of the heap leaves the arena of small blocks alone while that has under a third of the free memory, since the entries lie there.

| The last 25 s | Withheld | Read threads | Ingest | Background | All cores |
|---|--:|--:|--:|--:|--:|
| Before any change, with LTO | 0.98 | 1.66 | 1.85 | 1.56 | 5.66 |
| With the claim and the changes to memory | 0.19 | 1.68 | 1.91 | 1.55 | 5.70 |
| With every change | 0.00 | 1.14 | 1.64 | 1.25 | 4.53 |

**The last row overstates the gain,** because its host was calmer. An earlier experiment gave huge pages 3 to 5% of the read threads' time.
Slabs of 2 MiB would never split a page, but their half-empty ones would take a third of a small server's cache.

### At the full load

These are single runs on AMD EPYC with 16 cores. They had the claim and the changes to memory, but not yet the huge pages or the pause for flushes.
No run of the earlier build was made beside them, and its runs had more withheld, so the gains are not separated from the host's.

| | Withheld | Failed reads | p99, ms | The WAL's lag at the p99 | Background, disk and memory, cores |
|---|--:|--:|--:|--:|--:|
| The soak for 150 s, before, with 10 s of `perf` | 0.67 | 0 | 12.2 | 26 ms | 2.6 |
| The soak for 90 s | 0.12 | 0 | 0.96 | 14 ms | 2.0 |
| `real-steady` for 40 s, before | 0.45 | 1,270,000 | Failed | 14 s | 2.2 |
| `real-steady` for 40 s | 0.05 | 0 | 3,300 | 2.1 s | Not recorded |

A shorter soak costs less, since few images are made in its first half minute.

### The smallest server

These are all the runs of `memory-500.toml`. Its last phase has about 100,000 reads, and none may fail.

| Build | Its four cores | Failed in the last phase | The hand while the WAL catches up, cores |
|---|---|--:|--:|
| Before | Its own, on a host that withheld up to 4 of 32 | 19,867 | 0.73 |
| Fewer checksums, and the smaller first buffer | The same | 19,456 | 0.63 |
| With one candidate for 176 bytes, and the pause for flushes | Shared with compilers, which left it 1.3 | 45,717 | 0.34 |
| The same, with cheaper ingest | Its own, on a calm EPYC | **0** | Not recorded |
| With the two changes below too | Shared with compilers, which left it 2.2 | 4,032 | 0.40 |

The third run showed two faults. With little but the log in memory, the hand looked at every unflushed tail in each revolution. It now skips those
of a tenant that has no flushed tail. And no job committed for 25 s, probably because paused jobs kept the memory that flushes were waiting for. A job now goes on while budgets are cut.
The hand still goes round many times a second when it can free almost nothing.

## What was not worth doing

These are estimates from the profile.

- **More or fewer images.** A megabyte of images costs about 3.5 ms, and a megabyte of tails 0.36 ms a second in misses. The soak spends
  about 0.6 cores on each, which is where their sum is least. Most of its jobs are asked for by depth and not by memory, but those periods
  also go with one over the square root of a tenant's rate.
- **Folding tails into their bases in memory.** With the best period for each page, halving the tails takes 0.3 cores and spares 0.25.
- **Pacing the writes.** Image layers are nine tenths of the disk's writes, at 200 MB/s in about half of the seconds. Spreading them would
  leave the same share of reads behind a write.
- **Combining checksums.** The passes over hot bytes take about 0.02 cores each. The upload's pass takes 0.04, but it is the only check of a layer's memory
  that does not rely on the store.
- **The rest of the profile** is copies into sockets (0.14 cores), checksums that wait for cold bases (0.17), other copies (0.13), and over
  fifty functions with under 0.07 each. Only fewer bytes would lower it much.
