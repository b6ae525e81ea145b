# The cost of WAL in the page table

## The problem

With the [page table](page-table.md), half the soak still took 1.12 cores for ingest and 0.47 in the background, which is about
three times the estimated floor. These are single profiles of 14 s on an Emerald Rapids VM, with seven cores for the server
and few reads. Each workload is a smaller copy of the one that it is named for. Cells are thousandths of a core.

| | Soak, 150 MB/s | `real-steady`, 200 MB/s | `records`, 125 MB/s |
|---|--:|--:|--:|
| **Ingest threads** | **740** | **1,331** | **1,131** |
| Prefetching, inserting and the arena | 220 | 368 | 341 |
| LZ4 | 0 | 318 | 269 |
| The kernel, apart from page faults | 168 | 131 | 133 |
| Parsing, digests and CRCs | 81 | 132 | 143 |
| **Background threads** | **326** | **1,074** | **827** |
| LZ4 | 31 | 370 | 342 |
| The kernel | 118 | 219 | 191 |
| CRCs, with the first load of each cold base | 30 | 85 | 66 |

The soak's copy was still growing, and 73 of its ingest were page faults. Most of the rest of ingest belongs to small appends,
which wait for about nine dependent loads each, from the tenant's name to the end of its tail. Nothing stands out but LZ4.

## The changes

| Change | Its own gain | Its cost |
|---|---|---|
| A cut is not compressed if the base beneath it is over three quarters of a page, as before the page table. | In `records`, LZ4 at ingest fell from 0.27 to 0.04 cores, and ingest from 1.08 to 0.83. In `real-steady`, LZ4 at ingest fell from 0.32 to 0.28. One run each. | 9% more bytes uploaded in `records`, and 3% in `real-steady` |
| An insertion prefetches the end of its memtable's times together with its pages. | 1,347 to 1,209 cycles a record in appends of under 32 records | |
| A record's CRC is taken from the WAL, and not from its copy in a cold tail. | 360 to 350 ns a record in the page table's benchmark | |
| A large append is divided among up to four threads by leaves. Each packs, inserts and cuts. Before, only packing was divided. | See below. | Every thread scans the whole append. An append to one leaf gets one thread. |

One tenant was offered 550 MB/s of rows for 4 s, on a server with 16 cores. Both programs left worn cuts uncompressed.

| MB/s that it took, in two runs each | Only packing is divided | Shards |
|---|--:|--:|
| Small records | 114, 136 | 212, 219 |
| The mix with page images | 292, 338 | 386, 422 |

It then uses under two cores. Our guess is that receiving an append and checking it, which are not divided, take half of its time.

These pairs ran side by side, with all four changes. The later program also had other changes, above all the fixed pools of
threads, so only the cores of ingest compare. With two threads for ingest, an append is not divided.

| Cores of ingest | Before | After |
|---|--:|--:|
| Soak, 150 MB/s | 0.55 | 0.62 |
| `real-steady`, 200 MB/s | 1.38, 1.45 | 1.27, 1.28 |

So the soak gained nothing. Page faults are over half of the difference between its two profiles. In `real-steady`, the p99 of the
WAL's lag was 170 and 517 ms before, and 627 and 2,029 ms after. Seven cores seem too few for
that load, more so with fixed pools: one run of the later program on 14 cores had a lag of 13 ms.

That run's five ingest threads took 1.64 cores for the work that two did in 1.28. We guess that more threads sleep more often and
share more lines, but did not profile it. If so, fewer ingest threads would save more than any change above.

## What did not help an insertion

One server drew a variant at random for each batch, so all had the same pages and the same neighbours. The cells are cycles of
2.3 GHz for a record, in appends of 32 to 1,024 records. Two copies of the unchanged code agreed within four cycles.
Commit `88d57308` has the code as a patch.

| Variant | `real-steady` | `records` |
|---|--:|--:|
| Unchanged | 758 | 553 |
| Locking the buckets of 32 records once, for all three steps | 722 | 539 |
| Prefetching for writing | 784 | 582 |
| Prefetching into the second-level cache | 753 | 556 |
| Prefetching the slab's header of a tail that must move | 749 | 554 |
| A CRC loop of our own, with the processor's instruction | 705 | 509 |

We had guessed that the three locks for each record were a third of its cost. They are 3 to 5%, and holding 32 buckets at once
made small appends 4% dearer and would keep readers waiting. The rest is the wait for cold memory and for its addresses.
Groups of 16 or 64 records, prefetching the arena's next slots, and freeing moved tails in batches all gained nothing.

Our own CRC loop would save about 0.03 cores more than the kept change in the soak. It needs unsafe code and a second path for
other processors, so it was left out.

A flush that locks each leaf once to prefetch, and also prefetches older spans, took 5,414 cycles for a page of `real-steady`
in place of 5,821. It gained nothing in `records`, and was left out too. Prefetching whole bases added nothing to it.

## Encoders of LZ4

Cells are bytes and µs for 8,192 bytes, on the same machine. Inside the server a page takes about 25 µs.

| Encoder | Page of rows | After 112 patches | After 600 |
|---|--:|--:|--:|
| `lz4_flex`, which stays | 4,935; 15.8 | 5,887; 19.1 | 6,511; 19.4 |
| The C library | 4,920; 15.6 | 5,849; 18.7 | 6,459; 19.1 |
| The same with an acceleration of 2 | 5,034; 14.6 | 6,034; 16.4 | 6,691; 15.7 |
| With 4 | 5,441; 12.7 | 6,429; 12.7 | 7,046; 11.7 |
| With 8 | 6,124; 10.0 | 6,955; 9.0 | 7,453; 7.8 |
| [Our encoder with few branches](cost-of-writing.md) | 5,072; 12.5 | 6,077; 12.0 | 6,734; 11.2 |
| The same without bounds checks | 5,072; 11.4 | 6,077; 10.9 | 6,734; 9.7 |

LZ4 takes about 1.7 cores in the whole of `real-steady`, by scaling the profile. An acceleration of 2 would save about 0.2 of
them, and cost 2.4% of the cache, of the disk's writes and of the bucket.

Our encoder would save about 0.5 cores on this processor. With a table twice as large it writes only 2% more than `lz4_flex`.
But it then took 9% longer on real text and 22% longer on blocks like the soak's, its pages took 20% longer to unpack, and
it had already lost on Zen 3. A gain that depends on our own generator of rows and on one processor is not worth an encoder.

## Not built

- **Image jobs allocate and copy each page several times.** All copies and allocations of the background threads are 7% of
  their time in `real-steady`, and most of that is the first load of cold memory.
- **Repacking a page from the matches of its old base** might halve the cost of an image of a page with few records. That is
  about 0.2 cores in `real-steady` by estimate, and a shift defeats it.
