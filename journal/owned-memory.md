# The cache and the log own their memory

This follows [memory.md](memory.md), which ended by asking for it.

## The problem

The pages of `peak.toml` take about 8 GB in memory, and the server has 8 for everything. Each gigabyte
that the cache lacks is about 7,000 more reads of the disk a second, and the disk's waits pass a
millisecond somewhere between 40,000 and 64,000. The cache had 3.1 GB, since memory was divided once
and for all, and had only half of that once the process neared its budget.

`fio` on the development machine, beside 400 MB/s of writes of 256 KB; one run of 3 s each:

| Reads | Median | p99 |
|---|---|---|
| 40,000 of 4.5 KB a second, with no writes | 107 µs | 325 µs |
| 40,000 of 4.5 KB | 193 µs | 634 µs |
| 40,000 of 8 KB | 346 µs | 782 µs |
| 64,000 of 4.5 KB | 618 µs | 1,449 µs |

So reads are now aligned to the disk's sectors, and not to 4 KB.

## What there is now

- **Chunks** of 64 KiB come from one pool. The log takes what it needs and the cache gets the rest, so the
  cache has 6.2 GB of 8 before the peak's log arrives and 4.5 at its height.
- **Cells** of 512 bytes hold the cache's items. One size means no fragmentation, a page's later records
  go in the slack of its last cell, and a chunk is handed back by moving 128 cells at most.
- **Long records are packed at ingest.** Images are 2% of this log's records and 63% of its bytes.

A log-structured cache was rejected on paper. Retiring layers rewrite tens of thousands of pages a
second, and cleaning up after them needs a fifth of the memory free.

## What to evict

A page near eviction is read once or twice a minute, so its own history is nearly worthless. We
replayed the reads of `peak.toml`, with its warming scan and its ramp, against caches of a million pages
in a throw-away model. Misses a second:

| Policy | First 2 s of the peak | Whole peak |
|---|---|---|
| `quick_cache`, as before | 48,700 | 35,400 |
| Least recently used, of 8 drawn | 43,500 | 35,000 |
| Fewest hits for its age | 43,400 | 34,200 |
| **Its family's hits for each item, scaled by its own** | 36,300 | 29,300 |

The real server misses 24,000 a second as the peak begins and about 31,000 later. The family is the
tenant, or for a block its layer. That helps wherever tenants differ, and costs one shared counter.

## How to pack a page

LZ4 was 26% of the server's time at 500,000 reads/s. On one core, for pages that are half zeros:

| | Fresh: bytes, pack, unpack | After 30 patches |
|---|---|---|
| `lz4_flex` | 4,143, 1.3 µs, 1.2 µs | 4,474, 5.9 µs, 3.3 µs |
| The C library | 4,140, 1.7 µs, 2.9 µs | 4,468, 6.1 µs, 1.4 µs |
| Leaving out zero words (a first version) | 4,231, 0.8 µs, 0.35 µs | 4,594, 1.5 µs, 1.1 µs |

Zeros alone would suit the synthetic pages and no others. So zeros go first, and LZ4 gets the rest unless
a sample of it looks like noise. **Pages that LZ4 does shrink pay for both,** and no workload here has
such pages, so our figures flatter the codec. Files are LZ4 as before.

## Wrong guesses

- That owning the cache would remove the allocator's slack. At the height of the peak about 1.5 GB is
  still neither cache nor log. Counting live bytes put 400 to 500 MB of that down to slack, since the
  open layers' slots and small chunks still come from the allocator. The rest is buffers, the cache's
  index, and chunks that are kept free for the log's next wave.
- That giving memory back every 20 s would spare page faults. They fell by a third, and the process
  began the peak 400 MB larger. It is now 4 s.
- That the cache should shrink by a share of the excess at each look. Freed chunks show late, so it
  overshot to its floor within three seconds of any overload. It now measures what else there is.
- That flushing the largest layer first is best. A small tenant's flush costs only requests, while a
  large one's adds a layer to every page that it touched. The choice now weighs both.

## Huge pages for chunks alone

Counting live bytes at the height of the peak found 1.1 GB in the allocator, and more than that again in its slack. With huge pages, each of its
threads' part-used pages is resident in full. The allocator now asks for none, and the pool of chunks does. In one run each, that left the
cache 4.6 GB where it had 4.2 at the end of the peak. The open layers' slots have since [moved into chunks](lock-free-log.md).
