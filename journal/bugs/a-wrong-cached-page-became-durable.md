# A wrong page in the cache became a durable image

## How it showed

The documents admitted it, and no real run has shown it. To reproduce it, a test makes redo miscalculate while one page is read, as a
faulty processor or a race in the cache would. The layers stay right, and the cache keeps the wrong page under a valid checksum. After
the next compaction, or the next cut of that page's chain, a new server with nothing but the bucket gave the wrong page, for good.

## The cause

A busy tenant's images came from [a snapshot of its kept pages](../images-from-memory.md), and a cut took its image from the kept page.
[Only a sample was compared with the layers](../checking-the-page-cache.md): 16 pages of a snapshot, and one cut in 256. So a cache
decided what was saved.

## The fix

Nothing durable is made from the page cache or the record cache. Every image job scans its layers, whose blocks have checksums, and
snapshots are gone, with their hold on the cache and their share of the log's memory. Comparing every page of a snapshot would have
cost more than the scan. A cut is built from the memtables if they have the page's base, and otherwise from the layers, in the
background. It then compares its image with the kept page, and a difference drops the tenant's cached pages and raises the alert.

A processor that miscalculates in the very job that writes an image can still spoil that image. No cache has a part in that.

## The test

Both tests in `tenant/tests/tenant/verify.rs`. The tests of snapshots beside appends, reads, evictions and an outage now try the scan,
in `images.rs`.

## What it cost

Speed. A tenant whose pages are all in memory reads its deltas back to compact them, and the first cut of a page in each memtable reads
a file. Images are no longer left off a busy disk. The metrics `tidewell_images_from_cache_total` and `tidewell_diskless_images_total`
are gone.

The commit was measured alone against `b87f49a`, in turns, three runs each, on 32 AMD cores:

| Workload | Before | After |
|---|---|---|
| `alone.toml`: one tenant with 300,000 reads a second and 250 MB/s of log | No read failed. The p99 was 95 to 422 ms, which misses its bound. | **2.2 to 2.3 million of 9 million reads failed.** The p99 of ingest's lag was 4.2 to 5.4 s, against 0.2 to 0.5 s. |
| `chains.toml` | Passed, with a late p99 of 1.02 to 1.15 ms | Passed, with a late p99 of 0.77 to 1.26 ms |

So one tenant can no longer take 250 MB/s of log on that machine. That is what [the scan gave before snapshots](../images-from-memory.md), when one core
could not compact as fast. `peak.toml` and `sustained.toml` have not been measured since.

Availability. If a kept page's base is only in the store, and the store is down, its chain cannot be cut. After 512 records in one memtable its reads need
the store too, and are refused until that is back. Such a chain stays long until a merge cuts it.

## Attempts to break it

An independent review found no other path from either cache to a layer: a merge reads through a view that has no caches. With the store's reads held, a flush waited
its one second for the cuts. But the cuts went on waiting after the flush, and kept the memory of every memtable in their view. They are now given up once
their memtable has been flushed (`cuts_that_wait_for_the_store…`, in `leaks.rs`).
