# Compaction: tiered merges, and old images thinned

## The problem

Read, write and space amplification trade against each other, and the tenants differ by six orders of
magnitude. The first planner merged deltas of similar size and made images when they cost at most
twice the deltas under them. Its own simulation then showed the price: it kept two bytes of images
for each byte of log, which would triple the bill for 2 PB.

## The options

All five were built. Commit 5d15d37 has them behind `--compaction-strategy`, and the next removes the
losers.

- **Tiered:** the first planner.
- **Leveled:** each flush is merged at once into one delta above the image.
- **Images alone:** six deltas always get images, and the top is never merged.
- **Rare images:** tiered, but images wait until they cost half the deltas.
- **Thinned:** tiered, but six old intervals that their images outweigh are merged into one, and the
  images between them go. Chosen.

## Sixty days, simulated

`cargo test -p tidewell-tenant --lib stays_cheap -- --show-output` at that commit runs the real planner
on sizes alone, with thirty days retained. No image layer is shared, which is the worst case. Each cell
is: most deltas above the newest image / bytes written a byte flushed / bytes kept a byte of pages
and retained log.

| Tenant | Tiered | Leveled | Images alone | Rare images | Thinned |
|---|---|---|---|---|---|
| 8 MB, trickles | 15 / 10.7 / 2.1 | 1 / 1,027 / 2.1 | 5 / 691 / 2.6 | 17 / 8.5 / 2.1 | 15 / 10.7 / 2.1 |
| 50 GB, trickles | 22 / 8.9 / 1.0 | 1 / 57,592 / 1.0 | 5 / 4 million / 17 | 22 / 8.9 / 1.0 | 22 / 8.9 / 1.0 |
| 8 MB, mean rate | 5 / 5.1 / 1.1 | 1 / 7.6 / 1.1 | 5 / 5.4 / 1.1 | 7 / 4.2 / 1.1 | 5 / 5.1 / 1.1 |
| 1 GB, mean rate | 14 / 6.4 / 3.0 | 1 / 311 / 3.0 | 5 / 209 / 13 | 15 / 6.3 / 1.6 | 14 / 7.4 / 1.5 |
| 1 TB, 3 MB/s | 17 / 8.8 / 2.9 | 1 / 4,071 / 2.9 | 5 / 2,732 / 2,425 | 19 / 8.0 / 1.7 | 17 / 9.8 / 2.1 |

## Real runs

`bench/workloads/compaction.toml`, once each: 320 MB of log, and nothing expires. Layers and records
are those of reads spread over all history, after the writing. The machine had 32 cores and was badly
overloaded, so only bytes and counts are given.

| | Uploaded, MB | Kept, MB | Objects | Layers, mean (p99) | Records, mean (p99) | Jobs | Load average |
|---|---|---|---|---|---|---|---|
| Tiered | 768 | 671 | 3,602 | 3.0 (8) | 17 (96) | 266 | about 110 |
| Leveled | 1,647 | 666 | 3,420 | 2.1 (5) | 18 (96) | 866 | 140 |
| Images alone | 712 | 674 | 3,649 | 5.6 (24) | 26 (112) | 164 | 210 |
| Rare images | 546 | 389 | 2,067 | 6.0 (64) | 47 (128) | 146 | 170 |
| Thinned | 868 | 566 | 2,918 | 3.9 (24) | 36 (128) | 230 | 120 |

With two flushes a second for each tenant, jobs fell behind and took more deltas at once than planned.
That flatters the uploads of leveled and of images alone, and inflates the p99 of layers. The run is
also too short for thinning to show fully, since the newest intervals always await it.

## Why thinned

Leveled and images alone write hundreds of times their log as soon as a tenant is large for its rate.

Rare images were the close rival, and won on bytes in the real run. But they make the *tip* pay. Its
reads rest on the newest image and all deltas above it, which would reach three times the database
instead of one and a half. That is what the disk must hold, and the wait at the tip matters most. In
the real run they also doubled the layers of a read. Thinning plans the top as before, and charges the
past: one more write of each byte, and longer chains, which [the cuts](bounded-chains.md) still bound.
For the tenant of mean size and rate it keeps the least.

The 1 TB tenant still keeps 2.1 times its bytes, because a month is only about sixteen of its
intervals, and the newest six or seven are not thinned yet.

## Nothing grows

![Store size, objects, layers a read and p99 over ten minutes](steady.png)

This is `steady.toml` with its full 24 GB of log, but a tenth of its reads at the tip, because the
machine could not give it the cores for more. After the first minute the store held 2.5 to 3.2 GB in
154 to 190 objects, and a read took 2.4 layers on average and 8 at p99. The late phase uploaded 0.94
bytes a byte of log. The waits are mostly the machine's, whose load average fell from about 160 to 90.
They do not rise, and show no more than that.

That run failed three thresholds: the 1 ms, 210 reads that were refused or late in the stall at 200 s,
and memory (1,640 to 1,800 MB throughout the late phase, against 1,500).

The first complete run of the unchanged `steady.toml`, with a trial of a third less memory for log and
cache, fell behind in its first minutes and never recovered: 47% of reads failed. A second did the same
when the cache was allowed to shrink to an eighth ([memory.md](memory.md)). So this workload is not far
from the edge, and a cache that is too small pushes it over.

At `7e17198` the unchanged workload met every threshold but the 1 ms, in one run (seed 22752) on a
machine that was also building and testing. No read failed. The late phase had a p99 of 10.2 ms at the
tip and 26.5 in the past, and uploaded 11,702 MB of the 30,000 allowed. Memory peaked at 1,382 MB.
These are the medians of the figures for each second:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Store, MB | 2,175 | 2,806 | 2,936 | 2,674 | 2,686 | 2,850 | 2,823 | 2,651 | 2,773 | 2,861 |
| Objects | 131 | 171 | 181 | 176 | 179 | 186 | 185 | 175 | 182 | 187 |
| Layers a read, p99 | 8 | 8 | 8 | 8 | 8 | 8 | 8 | 8 | 8 | 8 |
| Wait, p99, ms | 2.4 | 4.1 | 6.2 | 3.5 | 5.0 | 3.8 | 2.8 | 6.3 | 7.7 | 4.5 |
