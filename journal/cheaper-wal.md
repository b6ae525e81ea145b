# A cheaper path for the WAL

## The problem

On AMD EPYC, `real-steady` took 4.3 cores for ingest and 2.5 for upkeep, against a floor of about 3 together. That left nothing to drain a
backlog with. The aim was 1.5 to 2 cores fewer, by removing repeated checksums, compressions and copies. **There were hardly any repeats, and
the changes below save an estimated twentieth of the WAL's cores.**

All figures are from an Ice Lake guest whose other cores were compiling, with under 0.01 cores withheld. The same work took up to half as long again
in one run as in another, so the main figures compare variants that took turns within one process. **Nothing here was timed on EPYC.**

## Where the time goes

This is one profile of 20 s at `ed4fb125`, without LTO, of 375 MB/s of the WAL of `real-steady` beside 50,000 reads a second. The WAL's
six cores were full, and it lagged by up to 4 s. Cells are thousandths of a core.

| Ingest | 3,177 | Upkeep | 1,823 |
|---|--:|---|--:|
| Inserting records | 1,040 | Image jobs | 580 |
| Of that, waiting for prefetches; moving full tails | 460; 215 | Of that, LZ4 | 255 |
| LZ4 for the WAL's images | 410 | Flushes and their commits | 590 |
| Prefetching the tenants of small appends | 200 | Of that, trials of LZ4; the uploads' CRC | 37; 41 |
| Cuts | 210 | Sending uploads | 190 |
| Sockets and the rest of the kernel | 460 | Cuts that read the disk | 140 |
| Parsing, digests, and handling each append | 860 | Retiring memtables | 90 |

All CRCs on those threads took about 0.2 cores, most of it while they were first to touch cold memory. Page faults were negligible once the
process had stopped growing. Switching and waking threads took about 0.2, of which about half was the runtime's own.

## The passes over a byte

| Pass | A small record | A page image | Why it stays |
|---|---|---|---|
| The frame's CRC; the digest | 1; 1 | 1; 1 | The first guards the connection, and the second names the history. |
| LZ4 | In one block of 17 | 1 | A packed page is only copied. An image job packs only pages that records have changed. |
| The table's CRC, made; verified by the flush | 1; 1 | 1; 1 | It guards memory for as long as a page stays there. |
| The block's CRC; the layer's | 1; 1 | 1; 1 | Both run in the processor's cache. The layer's took 13 thousandths of a core in flushes. |
| The upload's CRC | 1 | 1 | It tells damage in memory, which must end the upload, from damage in transit, which is retried. |
| The request's signature | 0 | 0 | It does not cover the body. |
| Copies: from the socket, to the table, to the layer, to the socket | 4 | 4, and 2 in the processor's cache | |
| A copy for the disk | 1 | 1 | A write that hangs then keeps only that piece in memory. |
| A copy of an append of up to 64 KiB | 1 | 1 | One that has to wait then does not keep its thread's buffer. It took about 30 thousandths of a core. |
| **Moves of a growing tail** | **About 4** | | [See below](#busy-tails-double). |

By its source, `crc-fast` uses `VPCLMULQDQ` on 512 bits on Zen 5. On Zen 3 it uses 128 bits beside three streams of the CRC instruction, and has no form
for 256 bits. By estimate, a kernel of our own for those would save under 0.1 cores on these threads.

## The reference library compresses and decompresses

Cells are bytes, and µs to compress 8,192 bytes, as the mean of 500 inputs in 20 rounds. The variants took turns on a busy core. Earlier comparisons took each
input's best time, which makes the reference library only 6% faster here too. With means, it was 7 to 12% faster in this run, and 8 to 17% in another.

| Encoder | A page of rows | After 112 patches | After 600 | Debian's list of packages | A SQLite database |
|---|--:|--:|--:|--:|--:|
| `lz4_flex` 0.12 | 4,903; 19.1 | 5,802; 19.3 | 6,572; 23.3 | 3,841; 17.7 | 5,348; 18.5 |
| `lz4_flex` 1.0 | 4,926; 19.5 | 5,927; 17.5 | 6,757; 20.0 | 3,898; 15.9 | 5,456; 17.8 |
| The same with its larger table (`3e563c4e`) | 4,926; 17.7 | 5,927; 16.0 | 6,757; 19.4 | 3,898; 15.4 | 5,456; 15.5 |
| **The reference library, 1.10** | **4,888; 16.9** | **5,766; 17.7** | **6,517; 21.6** | **3,821; 16.5** | **5,303; 16.4** |
| With an acceleration of 2 | 5,004; 15.3 | 5,946; 15.4 | 6,756; 17.1 | 4,030; 15.2 | 5,598; 14.9 |
| With 3 | 5,260; 13.9 | 6,175; 13.4 | 6,937; 14.9 | 4,224; 14.3 | 5,843; 13.4 |

The reference library also decompressed its blocks 10 to 24% sooner than `lz4_flex` 0.12 did its own, and `lz4_flex` 1.0 took up to 12% longer. The format is the same, and a
test reads each library's blocks with the other. The cost is a dependency in C, in the clients too, where unsafe Rust was before.

An acceleration of 2 would save about 0.1 cores more, for 2.4 to 5.6% more bytes in the cache, on the disk and in the bucket. Rows are short of cache too, so it lost.

## Busy tails double

A tail [grows by an eighth and 256 bytes](arena.md#how-tails-grow), so one that reaches a cut has moved about 13 times. Moves cost in proportion to records, which go to few pages. Spare room costs in
proportion to pages. So a tail now doubles if it is full again within a second, up to what its chain will need. The time lies in two spare bytes of the entry.

One process filled four page tables in turns, with the skews and half the rates of `real-steady`, and no images or eviction. These are its last 10 of 40 simulated seconds, from one run.

| A tail doubles | ns a record, in appends of 6; of 400 | MB |
|---|--:|--:|
| Never | 376; 328 | 1,433 |
| **If it is full again within 1 s** | **332; 295** | **1,453** |
| Within 3 s | 324; 282 | 1,497 |
| Always | 313; 269 | 1,763 |

The final rule ignores two moves within one tick of 16 ms, so that a large append stays within its footprint. In three stretches of another run it gained 10% in small appends and 4 to 8% in large ones,
for the same 20 MB. A page that gets a burst of records and then no more keeps up to 4 KiB of spare room until its next image. That was not measured.

## Smaller changes

These are thousandths of a core, from one profile before and one after, at 125 MB/s. The later run was slower throughout, by 40%.

| Change | Before | After |
|---|--:|--:|
| A large flush tries LZ4 on one of 65 blocks that keep failing, and not on one of 17. Up to 0.5 MB more stays uncompressed when the data changes. | 14 | 9 |
| A cut that reads several versions from the layers no longer packs them for the cache, just before it replaces that base. | 7 | 0 |
| An image job packs into a new buffer, and no longer grows and copies the old base's. It took 12 at 375 MB/s. | | 0.6 |
| A split that leaves a tail whole does not load it. An insertion works out each entry's rank once, and not three times. | Not isolated | |

## In the whole server

These are single profiles at 125 MB/s, in thousandths of a core. The machine was busier during the later one, which the first row measures. **So the gain was not seen directly.** The last column divides that out.

| | Before | After all changes | Scaled |
|---|--:|--:|--:|
| Unchanged code: digests, and finding and updating the tenant | 55 | 86 | |
| Inserting records | 257 | 362 | −10% |
| Of that, moving tails | 55 | 59 | −31% |
| LZ4 at ingest | 164 | 225 | −12% |
| All of ingest | 937 | 1,385 | −5% |

No answer was wrong in either run. Upkeep does not compare, since the two profiles caught different jobs.

## What lost

| Variant | Result |
|---|---|
| The buckets, entries and tails of a turn's short appends are prefetched together (`e20e94b6`). | It was switched at random every 50 ms for 20 s. Ingest took 1,359 thousandths without it and 1,360 with it, ± 15. The hints took 40, and insertion fell by as much. |
| The tenants of 16 appends are prefetched together, and not of 8 (the same commit and run). | 1,353 without and 1,367 with |
| A tenant's marks are prefetched by their address (likewise). | The functions concerned took 96 without and 92 with, ± 4. |
| Eight adjacent leaves have adjacent buckets. | It saved 2 to 5% of an insertion in large appends, and at most 2% in small ones. The clock hand would then see 512 pages of one tenant in a row, which was not tested. |

## Wrong guesses

- **That small appends wait for one load at a time.** Overlapping their loads gained nothing, so the number of cold lines seems to be what costs.
- **That the runtime's wake-ups and page faults were large.** They look so at a quarter of the load, and while the process grows.

## What stands in the way

Nearly half of the time goes to LZ4, to cold lines of the page table and the tenants, and to the kernel's copies. None of those is done twice. A quarter less would take fewer images,
longer chains, more stored bytes, or [an encoder of our own](cost-of-rows.md#a-fourth-encoder-of-lz4-was-twice-as-fast-and-was-removed).
