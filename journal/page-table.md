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

FIGURES

## What it costs

- A small record for a page that has no entry takes about 450 bytes until its flush, where a memtable took 55.
  WAL that is scattered over very many pages is therefore flushed sooner.
- A base and a tail can stay in memory for days and then become a durable image. Both have a CRC that every use
  verifies. A failure ends the attachment, since unflushed WAL has no other copy on the server.
- An image job puts its pages into the table before its [audit](auditing-new-layers.md). If the audit refuses the job,
  the table sheds everything that is flushed.

## Wrong guesses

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
