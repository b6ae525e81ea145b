# One structure for each page

## The problem

At `4db144c2` a page's recent versions lay in three places: the memtables, the tails and the page cache.
A read looked into each of them. A record was written to a memtable, gathered for its layer, and gathered again
into a tail, so recent WAL was in memory twice. Rules had to keep the three in step: retiring a memtable,
rebasing cached pages, carrying pages over a compaction, and holding stale views for late reads.

Three whole soaks of that commit failed 8.8, 0 and 18.5 million of their 90 million reads, on 13 cores.
Fifteen patches to it gained nothing together. The design that lost is in that commit, under
`engine/src/memtable/`, `engine/src/tails/` and `cache/src/memory/page_cache.rs`.

## The design

A page has one *entry*, which fits a cache line. It holds *spans*: a packed base, and a contiguous tail of the
records above it. An append adds to the newest tail, a read copies one base and one tail, and a flush walks
the same spans. A memtable is now only a set of changed pages and two LSNs.

A prototype had the same spans, but kept a slot for every page and never shed a tail. A real server has
15 times more pages than memory, so here everything that is flushed can go. Three invariants make that safe:

1. An entry has every change above the start of its oldest span.
2. A page without an entry has not changed above the table's *floor*.
3. The layers have whatever the table lacks.

So there is one operation, the *walk*. It gives a page's versions, or names the LSN at which the layers have the
page, above which the table has the rest. Reads, flushes and image jobs all use it. The prototype gave wrong
answers when a trim left a gap between two spans; `trim-leaves-a-gap.patch` plants that bug.

## The options

These were weighed by arithmetic. Only the chosen ones were built.

| Question | Chosen | Against |
|---|---|---|
| Finding an entry | A fixed hash of buckets, whose leaves pack their entries by a bitmap | Dense leaves take 64 bytes for every page of a leaf. A hot set that is scattered over a large tenant would pay kilobytes for each page. |
| Older spans | A deque that exists only while there are some | A linked list makes a late read of a hot page walk thousands of spans under the lock. |
| What a miss knows | Only the base's LSN. The view and the layer's block index give the place. | A stored place must be rewritten by every merge, and by every eviction from the disk. The entry has room for a hint, if the lookup proves dear. |
| The disk | Layers stay in the extent cache | A store of single pages would be a second cache beside it, since history and standbys need layers. It would have to survive restarts too. |
| Tails that do not fit | They are read from the deltas | A local copy would be one more thing to write, and the disk is what gives way first. |
| Memory | [An arena](arena.md) | See that page. |

## What it gained

    cargo run --release -p tidewell-pages --example soak

That times the table alone, on one thread and in 5 GB, with the soak's large tenants. In one run on a busy Xeon, an append
took 342 to 372 ns a record, a flush 147 to 167 ns a record, and a read 1.3 to 1.4 µs. Eviction took 0.2 s for each second of load,
and 6% of the reads missed. At the soak's rates, that is 1.4 cores in all.

**In the whole server it has gained next to nothing so far.** These runs of the soak were cut to 150 s, and taken in turns on
AMD EPYC, with the old division of the cores. No answer was wrong.

| Three runs each | `4db144c2` | The page table |
|---|---|---|
| Failed reads, of 45 million | 5.5, 4.9, 1.8 million | 4.1, 8.2, 1.1 million |
| Cores | 12.7, 12.3, 12.3 | 12.5, 12.4, 11.9 |
| Of those: reads; ingest; upkeep | 6.5; 2.1 to 2.3; 2.2 to 2.5 | 5.7 to 6.2; 2.6 to 2.9; 1.7 to 2.3 |
| Reads of the disk | 5.4 million | 5.8 to 6.1 million |
| Cores withheld by the host | 0.23, 0.10, 0.03 | 0.64, 0.12, 0.03 |

Both collapse after 45 to 60 s, when misses have grown from 27,000 to 45,000 a second beside 390 MB/s of writes. With the cache's
directory in memory and [fixed pools](fixed-pools.md), a run of 90 s failed no read, and had a p99 of 0.45 ms on 11.6 cores. So the
disk causes the collapse. The table does not yet ask less of it: flushes still write whole deltas, and the bases have no more memory.

After 44 s of the soak on `dd4b3220`, the WAL had 1,441 MB of the server's 8,000, flushed tails 1,049, and the process itself 629.
That left under 4,200 MB for bases, of about 7,400. Image jobs and cuts made only about 1% of the disk's reads.

## What it costs

- A small record for a page that has no entry takes about 450 bytes until its flush, where a memtable took 55.
  WAL that is scattered over very many pages is therefore flushed sooner.
- A base and a tail can stay in memory for days and then become a durable image. Both have a CRC that every use
  verifies. A failure ends the attachment, since unflushed WAL has no other copy on the server.
- An image job puts its pages into the table before its [audit](auditing-new-layers.md). If the audit refuses the job,
  the table sheds everything that is flushed.

## Wrong guesses

- **That the structure would give most of the prototype's gain.** Read threads [fill whatever time they are given](elastic-read-threads.md),
  and most of theirs is spent [outside the table](submitting-on-the-same-core.md#where-the-time-goes).
- **That written pages could simply stay cached.** Tenants that nobody reads then pushed out the pages of those that are
  read. Their spans are freed after the flush, as before.
- **That a memtable should be retired only once it is durable.** That kept WAL in memory twice during an outage of the store.
  The table now counts a layer as having the versions as soon as the view does.
- **That a slow read could take a newer view.** The horizon had moved meanwhile, and the read failed as `below_horizon`. A
  memtable now remembers the run that it became, so the old view stays good.
- **That a base which is read back from the layers is only a cached copy.** If it came from the WAL, it is also a change, and a
  walk from an earlier LSN must show it. A span keeps its origin when its base is evicted.
- **That one look at the floor is enough when an entry is made.** A trim can raise the floor, and miss the new leaf. The floor
  is read again once the leaf is listed. `loom` has a model of it.
- **That the table holds nothing beneath the newest images.** It does until late reads have passed them. The audit refused
  the next job, since it could not count those records. Such a page now starts from its old image.

## How it is checked

`pages/src/tests.rs` compares random operations with a model that keeps every version. `loom` runs appends, flushes,
trims, image jobs and evictions against each other on one page, with two preemptions. With three it took 381 s, and passed.
`scripts/plant-races` plants four races, and it catches each. The feature `testing` lets a test flip a bit of a page in memory.
