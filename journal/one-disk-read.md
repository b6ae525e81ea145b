# One read of the disk for a miss

## The problem

A real server has ten times more pages than memory, so most reads miss. A miss at the tip needs the page's base and its
later records, and with log arriving those are spread over several deltas. At `ccf4777` a miss took 1.7 reads of the disk.

## The designs

| Design | State | Memory | Disk writes and uploads | After a restart |
|---|---|---|---|---|
| **Cached blocks.** A flush puts its blocks of small records in the cache. | Built. Last in `086ff36`. | Whole blocks, with the records that later bases have made dead | None more | Cold |
| **The record cache.** Each page's records above its newest base are kept by themselves, as Bf-Tree keeps mini-pages. | Built, and kept. | Live records only, and 7 bytes for each | None more | Cold |
| **A local store of finished pages,** as in Socrates. | Not built. | None | One read and one write for each page that a flush changes | Warm |

We rejected the third by arithmetic. `disk.toml` changes about 100,000 different pages a second. Reading and writing each
would need twice the requests that the whole disk can serve.

The record cache (`crates/cache/src/memory/record_cache.rs`) has one item for eight neighbouring pages, because a page has
only a few hundred bytes of records. The pass that brings cached pages up to date when a memtable is retired also extends
the items, so both have the same invariant. A tenant whose reads do not miss gets no items. A miss then looks in one place
in memory, and in the tables only for the base.

## The numbers

These are single runs on a machine with 32 cores, of which the server had 16.

| | Cached blocks | Record cache | With admission |
|---|--:|--:|--:|
| `peak.toml`: disk reads for each miss | 1.1 to 1.2 | 1.05 | 1.05 to 1.08 |
| `disk.toml`: the same, at the start and the end of `steady` | 1.08, 1.34 | About the same | 1.02, 1.15 |

The last column is from another machine, so only its ratios can be compared with the others. With the final code, whose cache
is 250 MB larger, `disk.toml` took 1.02 and 1.08, and 1.4 after its overload.

## What went wrong on the way

**The record cache alone did nothing for `disk.toml`.** Every miss put its page in the cache, and eviction takes the least
useful of twelve random items. Now and then all twelve were record items, so 55,000 misses a second wore those away although
each was worth far more than a page. A missing page is now admitted with a probability that falls with the cube of its
worth relative to the victim's (`Place::admit`).

**Misses waited 200 ms while the disk was idle.** A read thread submitted its queued reads once in each round of its tasks,
24 at most. On a busy thread a round takes milliseconds. Each turn of a connection now drives the ring.

**An overload of the disk evicted the record cache.** Ten thousand reads that had begun held about 250 MB while they waited
for the disk. The cache gave that up, a miss then took 2.2 reads, and the disk could no longer serve the ordinary load.
A read now [waits before it begins](queues-under-overload.md).

## What is left

The records above the bases grow until a compaction writes images. In `disk.toml` they fill the cache in about 100 seconds,
because that workload has a hundredth of a real server's memory and all of its log. Compaction is not yet started by the
size of the record cache, and an evicted item is not rebuilt from the deltas. In `soak.toml` a miss takes 1.6 reads after
two minutes.
