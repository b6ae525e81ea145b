# A page's records lie side by side in the memtable

All figures are from a virtual machine with 32 AMD EPYC (Zen 5) cores, without LTO. A load that misses
the processor's caches takes 300 to 450 ns there. Only the profiles of whole workloads ran alone. The other
runs shared the machine with compilers, so only figures that were taken side by side compare.

## The problem

The memtable kept records in the order of the log, and gave each page a list of 16-byte slots that led
to them. Every address went through a table of chunks. In a profile of `soak.toml`, insertion took 0.55
cores and the flush 0.94. **Readers spent 0.77 cores in the memtable, more than the writer did,** nearly
all of it waiting for one record after another.

## The options

| Design | Verdict |
|---|---|
| Link each record to its page's previous one, and scatter them at the flush | This was the plan, and its prototype halved the cost of an insertion and a flush. It was not built. A read would wait for each record in turn: 10 records at 300 ns are 0.9 cores at 300,000 reads a second. The sorted copy would also be a third one, beside the memtable and the layer. |
| Four interleaved links for each page | It was not built. Four waits overlap, but the directory doubles, and every record still costs its own cache lines. |
| **Segments** | Chosen. A page's short records are appended to room of its own, so a read, a flush and a retirement wait once for a segment. Words hold addresses, so there is no table of chunks. |

A base begins a new segment, so a read finds the start of its chain without parsing a record. A cut is a
segment whose base arrives later. It now follows the 112th record, where it used to replace it.

## Each change's gain

A benchmark filled memtables in turn, read 200,000 chains in groups of eight, and wrote the layers.
*Big* is 10 memtables of 250,000 records of the default mix on 32,768 pages, *small* is 2,000 of 800
records on 128 pages, and *patches* is 10 of 400,000 records of 62 bytes on 4,096 pages.

| Slots → segments | Big | Small | Patches |
|---|--:|--:|--:|
| Records in a chain | 10.5 | 8.5 | 46 |
| Read of a chain, ns | 880 → 720 | 1,210 → 560 | 2,260 → 1,420 |
| Insertion, ns a record | 77 → 83 | 294 → 202 | 53 → 41 |
| Flush, ns a record | 142 → 139 | 203 → 135 | 70 → 83 |
| Bytes beside a record's own | 31 → 31 | 76 → 61 | 23 → 14 |

Repeated runs differed by up to a half, but the reads' order never changed. In the soak, the segments and the
new layer writer together took insertion from 0.55 to 0.40 cores, the flush from 0.94 to 0.46, and the
readers' share to about 0.5. That run also had a new compaction planner and a new queue for the disk.

| Further change | Gain |
|---|---|
| A segment adds half to a page's room, and does not double it | 4 to 10 bytes a record, for about a tenth more time in a read |
| A small memtable grows by an eighth, and takes pooled chunks only from 256 KiB on | Part of the 15 bytes above. Before, a memtable of 20 KiB took a chunk of 64. |
| No hint at a record's segment | 238 → 203 ns a record in a running server |
| Blocks are built in place, and LZ4 backs off after a block that has not shrunk | A flush of noise took 45 ns a record for 52. Compressible blocks gained nothing clear. |
| A tenant's state is asked for in three rounds | 18% of the time in an append of about ten records, over 3,960 tenants |
| A hot page's cuts are not compressed once that saves under a quarter | On a tenth of `records.toml`, cuts took 0.14 cores for 0.21, and flushes wrote 3.4% more. Reads of the disk did not rise. |
| The second pass of a long append hashes nothing, a long patch meets LZ4 only in its block, and the lag is noted once for each memtable | Not measured |

The price is in the worst case. A record of four bytes on a page of its own takes 52 bytes, where it took 40.

## Wrong guesses

- **That insertion would wait less with deeper hints.** A server chose among eight variants at random for each
  append. Distances of 4 to 32 records made no difference, and the best variant had no hint at the segment at
  all. Three fifths of the insertion's samples had been on that one instruction. Our guess is that it waits
  for the walk of the page tables, which a store does in the background.
- **That a Fenwick tree would still do for the skips.** Cuts triple the segments of a hot page, and a search
  took 102 steps. Myers's skips take under 50, and cost the writer as little.
- **That small tenants are flushed in waves.** The soak has 96 to 113 flushes a second in every stretch of 6 s
  after its first, so nothing was changed.
- **That the memtable's layout decides the log's memory.** The bytes beside a record are a sixth of a large
  memtable. The rest is the log itself, and follows the size and the period of flushes.

## What is left

- In one run of `records.toml` by itself, insertion took 0.49 cores, which is 80 ns a record, and the flush about 1.1. The
  run held for 29 s on 11 cores, and collapsed when tails were shed behind 150 waiting image jobs. LZ4 took 2.4 cores.
- A small append still waits about eight times for memory, three of them to find its tenant. Only hints across the
  appends of a round can remove those, and rounds are short unless the log's threads are paced. Commit
  `92c123ad` has such pacing behind a switch. It has not been timed, and would slow a writer that waits for each append.
- A layer's bytes get three checksums: by block, by layer, and by the upload. The first two now read
  the processor's cache. The third is the check of the memory in between, and stays.
- Blocks of patches are still compressed with LZ4, which is 0.8 cores of `records.toml`, for the reason in
  [compress-once.md](compress-once.md). Huffman coding was not tried.
