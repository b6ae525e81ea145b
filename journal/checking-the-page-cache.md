# Checking the page cache

## The problem

The page cache holds finished pages, the *kept pages* of the glossary. They answer most reads, and snapshots and cuts
turn them into durable images. So one wrong cached page can become a wrong page for good. Yet cached pages had no
checksum, nothing compared them with the layers, and four races that a review planted in the cache passed every test.
The simulation cannot reach such races, because it has one thread. No wrong page had been seen in the real code.

## Damage in memory: a checksum

Every item of the cache, whether page or block, has a CRC-32C of its bytes, its position and its identity. It is
verified on the copy that the reader goes on to use. An item that fails is dropped, logged and counted in
`tidewell_damaged_cache_items_total`, and the read goes to the layers. When records are added to a cached page, the
checksum is continued and not computed anew, which would have approved any earlier damage. The field fits in padding
that each entry already had.

Open layers and decoded tables are in memory too, and still have no checksum.

## Wrong pages: a sample

The sample has since been replaced: [nothing durable is made from the cache any more](bugs/a-wrong-cached-page-became-durable.md).

A checksum says nothing about a page that was built wrongly, or that missed a change. Only the layers can tell.

- Comparing every page would be the scan that [snapshots replaced](images-from-memory.md).
- Comparing images after their commit would be too late, since the records below an image can be collected.
- So a sample is compared first: 16 of the changed pages of each snapshot, and one in 256 of the cuts that use a cached
  page. The figures are a judgement, and were not tuned. Sixteen reads are well within the 64 that a layer which was
  [left off the disk](files-nobody-reads.md) may get before it is downloaded.

A difference is logged as an error and counted in `tidewell_wrong_cached_pages_total`, which raises an alert. All of the
tenant's cached pages are dropped. A snapshot is then given up for a scan, and a cut takes its image from the layers.

The sample finds a fault that affects many pages, or one that keeps recurring. **It usually misses a single wrong page.**
Once a wrong page is in an image, the layers agree with it, and no later sample can find it.

## Races: a model checker and a stress test

`loom` runs the real code: retiring a layer, offering, reading, refreshing and evicting a page, and an open layer's
insert, cut and read. We chose it over `shuttle`, which the ledger's tests use, because `shuttle` treats every atomic
as sequentially consistent. The open layer depends on acquire and release, and on x86 no run on real threads can show
that one is missing. The price is a cargo feature that swaps the locks and atomics. Loom cannot see inside `arc_swap`
or `boxcar`, so those two are trusted. The models have one page and three threads.

The stress test drives a whole tenant through its public interface, and so also covers snapshots, flushes and
compaction. A signal pauses a random worker thread about every 100 µs, for up to 4 ms. The first stress test, which
caught the four races in 11 runs of 12, needed sleeps planted at each suspected line of the product's code.

`scripts/plant-races` gave these results, on a busy machine:

| Planted race | Model checker | Runs of the stress test that failed |
|---|---|---|
| `floor-not-checked-again` | caught | 1 of 2 |
| `floor-unlocked-early` | caught | 2 of 2 |
| `extend-a-refreshed-page` | caught | 2 of 2 |
| `retire-into-an-evicted-set` | caught | 0 of 2 |
| `publish-a-version-relaxed` | caught | 0 of 2 |
| `publish-a-cut-relaxed` | caught | 0 of 2 |

The first four are the review's. Neither test found anything wrong in the real code, and nor did the model checker
with three preemptions instead of two.

## The record cache

The record cache is kept current by the same pass as the page cache, and a page that is built from it can become an
image too. A review of it, of packed bases and of the memtable's in-place reads found no wrong answer. It added tests of
whole tenants, a model in which two layers retire beside readers and an eviction, and three planted bugs:

| Planted bug | Caught by |
|---|---|
| `records-apart-from-their-label` | the model checker, and none of 3 runs of the stress test |
| `records-not-kept-current` | the simulation within 3 s, 2 tests of tenants, and the history check |
| `records-skip-a-base` | the simulation within 1 s, 15 tests of tenants, and the history check |

Of 2,000 fresh seeds of the simulation, all passed, and 1,306 used cached records, in 47,725 reads.

The model checker still catches the six earlier races. The stress test now caught only `floor-not-checked-again`, in 3
runs of 3. It missed `floor-unlocked-early` and `extend-a-refreshed-page` in all 13, at idle priority on an overloaded machine.
Run in the same way, the code from before the record cache missed both in all 6, so those misses do not show a weaker test.

## A wrong guess

We also planted a directory entry that gets its value before its page number, so that for a moment it seems to be
page 0's. Nothing caught it, and it is harmless. The entry was free until then, so no search for a page that exists
passes it, and its versions are all above the ingested position, where no read looks.
