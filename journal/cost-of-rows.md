# What pages of rows cost the log

## The problem

In the whole of `real-steady`, ingest takes about 4 of the log's eight cores and the background 2.5, and misses rise to 45,000 a
second. One run failed 18.5 million reads. Another, on memory that had been touched before, failed none and had a p99 of 11 ms.
The aim was to remove large pieces of work. **The kept changes are small: a tenth fewer misses, and one merge fewer.**

Unless a figure says otherwise, it is from one run of *half* a workload, with half the tenants, rates, memory and disk. The server had
12 cores of an AMD EPYC guest whose other cores were compiling. *Withheld* is the mean number of cores that the host kept.

## Where the work goes

These are thousandths of a core in 20 s of half of `real-steady` at `5ccf073b`, with 0.14 cores withheld.

| | Ingest | Background | The clock hand and the division of memory |
|---|--:|--:|--:|
| LZ4 compression | 308 | 422 | |
| Inserting records | 330 | | |
| The kernel | 285 | 362 | 105 |
| **All** | **1,628** | **1,633** | **290** |

No other function has a tenth of a core. A temporary log gave the jobs of about 100 s, before the changes below.

| Tenants | Job | Asked for by | Jobs | Written, MB | Their flushed tails, MB |
|---|---|---|--:|--:|--:|
| Large | Images | Depth | 47 | 8,026 | 2,125 |
| Small | Images | Memory | 565 | 431 | 408 |
| Small | Images | Heavy deltas | 30 | 25 | 165 |
| Small | Images | Misses that read the setup's deltas | 1,460 | 955 | 151 |
| Small | Merges under the newest images | Small files | 1,431 | 2,265 | |

The server also downloaded 2 to 3 GB of whole extents in each run. We infer that those were for the 0.2% of the replicas' reads that
needed a replaced base from a layer that had been written around the disk. That was not changed.

## What was kept

### Materialized pages count towards an early flush (`8f89d7f7`)

With small records, every 9 KB of WAL materializes a page of 8 KB, and each of those replaces a base and a tail that only a flush frees.
The [early flush](fewer-misses.md) counted only the WAL, and wanted 4 MiB of it. It now counts both, and wants 2 MiB.

| | `real-steady`, before | After | The soak, before | After | After, again |
|---|--:|--:|--:|--:|--:|
| Withheld | 0.06 | 0.25 | 0.08 | 0.07 | 1.05 |
| Misses, millions, without about 0.91 of the setup | 1.34 | 1.21 | 1.43 | 1.42 | 1.32 |
| The log's memory at the end, MB | 1,461 | 1,251 | 522 | 502 | 523 |
| Cores | 7.06 | 7.25 | 5.08 | 5.29 | 4.90 |
| p99, ms | 2.3 | 37 | 2.0 | 56 | 71 |

The runs lasted 103 and 85 s, and the later ones also had the hand's prefetch. **All three had a far worse p99.** In the slow seconds of the
first two, the load tool's writers overslept by 15 to 80 ms, on four cores that they shared with the emulator. The third had its slow seconds
while cores were withheld. Its 45 calm seconds had a median p99 of 0.6 ms and at worst 3.8, against 0.8 and 184 before. So we blame the machine, but
have not shown that. A new owner finds more deltas in such tenants, and no failover was timed.

### Files wait for the merge of their intervals (`85273005`)

A small busy tenant's files were merged within each interval, and merged again once six small intervals had collected. The newest six now skip
the first merge, if all their files have 1 MiB. The figures are from the planner's model of sixty days, for a tenant of 1 MiB with flushes
of 2 MiB. The change was not measured in a server.

| | Bytes written for each byte flushed | Files |
|---|--:|--:|
| Before | 3.1 | 4,802 |
| After | 2.2 | 4,822 |

A first version let the larger files of any small interval wait. That also took a tenant with flushes of 850 KiB from 3.6 to 3.2. But it broke
two bounds of the planner's tests, with 44 files in place of 34 and a depth of 16 in place of 15.

### The hand prefetches older spans (`ceef83d3`)

In the first pair of runs above, searching the lists of older spans took 33 thousandths of a core, and prefetching them takes 19. The hand's two threads
fell from 239 to 192, with fewer evictions too. The table's own benchmark showed no gain, probably because it keeps few older spans.
The same prefetch before a trim gained about 7, and was left out.

## A fourth encoder of LZ4 was twice as fast, and was removed

[Earlier encoders](cost-of-writing.md#an-lz4-encoder-with-few-branches-lost) used few branches but no wide vectors. This one (`59dcc660`) uses AVX-512 to
hash, to choose matches by a running maximum, and to place sequences by a running sum. It looks up every second position.
Cells are bytes and µs for 8,192 bytes on a busy Zen 5, as the mean of up to 1,000 inputs' medians of seven.

| Input | `lz4_flex` | Ours |
|---|--:|--:|
| A page of rows | 4,890; 14.5 | 4,926; 7.0 |
| After 112 patches | 5,898; 17.2 | 5,979; 7.8 |
| After 600 | 6,500; 20.7 | 6,611; 8.5 |
| Debian's list of installed packages | 3,870; 15.5 | 3,898; 8.4 |
| A SQLite database with two indexes | 6,438; 18.5 | 6,467; 8.7 |
| PostgreSQL's catalogs | 2,219; 9.9 | 2,301; 11.1 |

Those are of the prototype. Two timings of the tidied code, on a busier machine and before it was compiled with `popcnt`, were 1.5 to 2.5 times as fast on rows.
With scalar loops for choosing and placing, it was 1.3 to 1.8 times as fast. Its fresh pages took a quarter longer to decompress.
In the server, with 1.0 cores withheld, the encoder's four functions took 140 thousandths of a core at ingest in place of 308. That would be about 0.7 cores in the
whole workload, with the background's share.

It passed 400,000 random inputs. But it is 400 lines of a second, unsafe encoder of durable data, beside a library that other processors need anyway,
so `6ba11c09` removed it. It remains the largest single gain that is known for rows.

## Not built

- **Fewer images of large tenants.** They free a quarter of a byte of tails for each byte written. Doubling their periods would save 0.6 cores of the log
  by estimate, and cost the read threads 0.3 in misses. The read threads are as full as the log's.
- **Materializing pages sooner.** At 40 records in place of 112, that would take about 0.45 cores and 130 MB/s of the bucket, by estimate.

## Wrong guesses

- **That half the soak stands for the whole.** With under 5,000 MB a server uses no huge pages. Insertion then took about 400 ns a record, and 215 in half of `real-steady`.
- **That a long queue of jobs meant late images.** In the runs with a log of jobs, it was longest when fewest merges had run, and those queue last.
- **That the bucket outgrew its limit because deletion is slow.** Half of `real-steady` deleted 15 of the 28 GB that it uploaded. History goes only
  beneath images, so we infer that the failed run kept too much because its images were late.
