# The real size

## The problem

A real server has 2 TB of disk and 200 TB of history, and every test so far had tens of GB. A prototype that forged
indexes showed that the index holds at that size, and that five other things do not:

1. A hot set of two thirds of the disk, spread over a tenant of 100 times the disk, sent 62% of its reads to the store for good.
2. A cold read under eleven deltas fetched nine block indexes of 1.2 MB each.
3. A standby downloaded the whole index after every commit: 90 MB in 30 s for a tenant of 1 TB.
4. Placement called an idle server with 197 TB of history 98% loaded.
5. A job was one thread at 53 MB/s, so images of 1 TB took five hours.

[The WAL pays for images](paying-for-images.md) covers the sixth, which was the bytes that images wrote.

## Forged tenants

The emulator stores a forged tenant's index, and computes any range of a layer when it is asked for. The encoder is written
from `docs/formats.md`, and shares nothing with the server's.

- **All entries of a run have one size,** because page numbers begin at 2^28 and LSNs at 2^42. So the sizes of three million
  layers are arithmetic, and the indexes of 200 TB are written in 11 s.
- **A page is a function of its number of changes.** The prototype's images did not agree with the deltas beneath them, so
  thinning the past would have changed answers. Now the nth change of a page rewrites slot n modulo 45, and any image
  takes 45 steps.
- **First LSNs are scattered.** The prototype gave all entries of a run one LSN, which a packed block index stores in no bits.
- **The top has two deltas of each size.** With three, as first built, any six neighbours were a run that the planner merges,
  so the first deep moment would have begun a merge of 89 GB that no real owner leaves undone.
- **Forged layers are ordinary entries of the emulator's map,** at 250 bytes each. That costs 750 MB for a full server, and
  gave listings and deletions with no code.

The load tool's WAL goes on from the forged history, and its model begins each page with the forged bytes.

## A scattered hot set

| Option | Verdict |
|---|---|
| A disk cache of single blocks | Not built. A miss would still read a block of every delta, and need 16 GB of block indexes for 1 TB. |
| Smaller extents | Not built. One page in 500 is hot, so even 256 KB would waste 98% of the disk. |
| Spill whatever lies in the range of LSNs that was read remotely | Not built. One remote read would have every base of the tenant spilled. |
| **Mark a base that came from the store, and spill it at its eviction** | Built. A miss is one read, and needs no block index. |

`tests/tenant/scattered.rs` reads 512 pages of a tenant of 50 MB in rounds, with a disk of 16 MB and a cache of 1 MB.
Of the first round 431 reads need the store, and of the next four none. Without spilling, 409 to 416 still do.

That was not enough under WAL. The tails of a large tenant outgrow the memory long before its WAL pays for images, and a page
that loses its tail loses the place of its base too. So a tail that is shed above a spilled base is now spilled, with a
link to that base. The test then appends 1.5 KB to each page before each round:

| Round | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Reads that need the store, with only bases spilled | 0 | 250 | 390 | 390 | 429 |
| With tails spilled too, as first built | 0 | 174 | 344 | 401 | 442 |
| The same, and a load of tails leaves spilled pages alone | 0 | 0 | 45 | 36 | 0 |

**The wrong guess** was that nothing else would touch a spilled page. A load of tails put the page's older records beneath
it, and so replaced its one local read by one of the store. The 81 reads that remain follow the eviction of an extent.

A segment of the spill log began at 1 MiB, so only sixteen tenants could have one open. It now begins at eight records, and doubles.

## Block indexes of cold reads

A block index is one frame with one checksum, so no part of it can be read alone.

| Option | Verdict |
|---|---|
| A partitioned block index | Not built. It changes the format, and adds a third round trip to a p99 that has 300 ms. |
| Prefetch all block indexes of the top | Not built. It does nothing for a new owner, or for history. |
| **End a merge's layers at 16,384 entries, and not at 131,072** | Built. A block index has 150 KB, and not 1.2 MB. |

The index of the tenant of 1 TB grows from 39 to 49 MB in memory. Flushes keep the old limit, since their layers are few and
local. Layers that earlier versions merged keep their large block indexes until they are merged again.

A merge also consulted the block indexes beneath each of its pages, to find long chains. Under scattered records that is all of
them, or 16 GB for a merge of 400 MB. A turn now loads at most a sixteenth of the merge's input, or 8 MB. The first limit was
the whole input, which was a wrong guess: they are loaded one at a time, so a merge of 380 MB waited for most of a minute.

## A collapse

The first run of the tenant of 1 TB failed 150,000 of 182,000 reads, on a server of 800 MB that had less than one core.

- Cold reads had filled the disk with block indexes, and a full disk spilled only pages that were read again. So 25 MB of a hot
  set of 180 MB were spilled, and the rest went back to the store at ten requests a page. A page that took several layers is
  now spilled at its first read. In `scattered.rs` that takes the second round from 500 reads of the store to none.
- The process then grew to 2.2 GB. Readers timed out and returned their loans, but their block indexes stayed in the queue
  for decoding, which waits while memory is short. A block index that must queue is now dropped when its last reader leaves.
  That cause comes from reading and from the rate of growth. A test shows the fix, but the collapse was not run again as it was.

## Jobs in parts

A part is the ordinary job, begun at one page and ended before another, on a task of its own. Each has its own audit, and the
job's audit accepts only parts that meet exactly. Parts of images begin where an old layer does, so sharing works as before.

**A job still loses its work when the owner changes.** The next owner's sweep removes uploads that no index names, and an
index can name neither half a run of images nor half a merge. Keeping them needs a new kind of reference in the root, and a
change to the model of the index. The runners of `compact/beside.rs` and `compact/inline_run.rs` are still separate too.

## Chunks and placement

A server keeps the stored bytes of a followed index's chunks, and not the decoded ones. Those are a fifth of the size and pin no
layer, so the attach can use them too. Each poll still decodes the whole index.

Placement counts the zones of the heat map in place of a hundredth of history. That overstates a scattered hot set, whose
zones count as 8 MiB each. The prices of an extra read and of compaction are estimates.

## Results

`large.toml` ran once at its full size, at `0c3e2f98`, before any of these changes. It uploaded 7,226 MB for 2,400 MB of WAL, and met
every bound but its p99, which was 7.3 ms against 2. The host withheld 0.28 cores, and the calm seconds had 0.96 ms.

The other runs shared a Xeon with builds. They have the workloads' histories, but smaller hot sets, budgets and times.
No run had a wrong answer.

| `terabyte.toml` | Seconds | Hot pages | Memory, MB | Failed reads | Cold p99, ms | Depth at the end |
|---|--:|--:|--:|--:|--:|--:|
| A tenth of its hot reads and WAL, before the collapse was fixed | 60 | 40,000 | 800 | 150,447 | None | 28 |
| A twentieth, afterwards | 60 | 20,000 | 800 | 0 | 185 | 15 |
| Its full rates, with the first limit beneath merges, on crowded cores | 60 | 50,000 | 2,000 | 0 | 669 | 71 |
| Its full rates | 60 | 50,000 | 2,000 | 0 | 176 | 63 |
| The same, on a real disk | 150 | 50,000 | 2,000 | 0 | 188 | 100 |

The last run took 2.5 cores and 1,908 MB, and uploaded 7,791 MB for 7,500 MB of WAL. One hot read in 1,000 needed the store.
Its depth rose by one a second while a merge of several GB ran, and then stayed between 73 and 100. The lower limit beneath merges
let the first merge end within 17 s, but the runs do not show that it lowered the cold p99, which crowded cores explain as well.

`full-server.toml` ran at a tenth of its rates, with 13,000 hot pages and under three cores for all its processes. Before the loss no read
failed, and cold reads had a p99 of 184 ms. **The failover missed every bound.** The attaches took about 30 s, the new owner made only
1,000 requests a second, and it failed 13% of the reads between 20 and 40 s after the loss, and all the cold ones. A second run, with the same
file on idle cores, served every tenant after 15.1 s against a bound of 10, failed 544 reads, and failed none after 20 s. But the full hot set needs about three million requests, so the design cannot meet the bound with one cold successor. A standby that
kept hot pages, and not the extents of every delta above them, is the next thing to try.
