# The processor's cost of writing

## The problem

Pages of rows ran out of cores. These are single profiles on AMD EPYC (Zen 5), without LTO, and with 16 cores for the
server. The first two are from before the changes below, and the third has all three of them.

| Cores | `soak` | `real-steady`, at about 60% of its log | `records` |
|---|--:|--:|--:|
| Ingest threads | 1.44 | 1.95 | 2.77 |
| Background threads | 2.21 | 3.49 | 4.05 |
| Of both: LZ4 compression | 0.11 | 1.34 | 1.2 |
| Insertion into memtables | 0.28 | 0.25 | 0.53 |
| Fetching the state of a small append's tenant | 0.07 | 0.14 | |
| Sockets and other system calls | 0.43 | 0.38 | 0.57 |
| Waking threads | 0.21 | 0.23 | 0.28 |
| The allocator and page faults | 0.40 | 0.38 | 0.45 |
| CRCs | 0.14 | 0.16 | 0.25 |

The rest is dozens of functions, nearly all under 0.1 cores. In `real-steady`, LZ4 took 0.60 cores for images, 0.30 for the
log's own images, 0.27 for blocks, 0.10 for cuts and 0.08 for cached bases. Packed bytes were already only copied, and
nothing was verified by doing it twice except a cut that had read the disk.

The floor for synthetic pages is about 0.8 cores by estimate: one hash, four copies, one sort and three CRCs of each byte.
Rows add LZ4 to that, at about 0.15 cores for each 100 MB/s that it takes in.

## An LZ4 encoder with few branches lost

`lz4_flex` already ran with its unsafe code, and [the C library is no faster](compress-once.md). Each cell is bytes and µs for
8,192 bytes on Zen 5, as the mean of 300 inputs' best of nine. The machine was busy, so only figures of one table compare.
A *worn* page has had 600 patches, and resembles a block of small records. The text is Debian's list of installed packages.

| Encoder | Page of rows | Worn page | Text | SQLite page |
|---|--:|--:|--:|--:|
| `lz4_flex` | 4,897; 12.0 | 6,496; 14.3 | 3,834; 12.4 | 6,358; 11.9 |
| Separate passes, and every third position is looked up | 5,030; 9.7 | 6,722; 8.9 | 3,950; 14.7 | 6,467; 9.0 |
| A repeat is dropped whenever it has the last one's distance | 5,406; 7.7 | 6,727; 7.3 | 4,020; 12.2 | 6,705; 6.8 |
| It is dropped only if it continues that one | 5,030; 9.6 | 6,722; 8.4 | 3,950; 12.0 | 6,467; 8.3 |

Looking up every second position cost only 1% of bytes, but saved next to no time on pages of rows. Every fourth cost 6%.
Hashing and filtering with AVX2 gained nothing. We had guessed that it would be three
times as fast as `lz4_flex`. It is not, because remembering and looking up the positions alone takes 4 to 5 µs.

The last variant was built into the server, with buffers for 16 KiB, and was then timed on a quiet Zen 3 machine. Six runs agreed within 0.3 µs.

| µs on Zen 3 | Page of rows | Worn page | Text | SQLite page |
|---|--:|--:|--:|--:|
| `lz4_flex` | 13.9 | 17.1 | 13.8 | 14.6 |
| Ours | 17.2 | 15.3 | 20.0 | 15.2 |

There it is slower on three inputs of four, and still writes 3% more, so it was removed. Commit `3fde2d2d` has it.

## Appends and cuts

| Change | Verdict |
|---|---|
| Up to 12 appends of a round prefetch their tenants, directory entries and segments together | Removed, since small appends cost the same with it. Commit `3fde2d2d` has it. Our guess is that rounds are short unless the server is behind. |
| A cut looks for its base in the heads of segments, where it used to parse its chain four more times. A retirement and a fold prefetch the cache's entries of 16 pages together. | Kept. Their own gain was not measured. |

Both changes and the encoder ran together, three times in turns with the earlier code, on Zen 3.

| Cores | Before | With all three |
|---|---|---|
| 100 MB/s of small appends to 3,960 tenants: ingest threads | 1.71, 1.47, 1.65 | 1.58, 1.53, 1.64 |
| 250 MB/s of the log of `records.toml` to 50 tenants: ingest threads | 1.98, 1.84, 1.86 | 1.81, 1.74, 1.65 |
| The same: background threads | 1.76, 1.59, 1.63 | 1.52, 1.49, 1.45 |

That log makes worn pages, so some of its gain was the encoder's.

## What is left

- **The disk seems to bind in `records.toml`.** One run on Zen 5, from before late images got a larger share, took 10.1 cores and failed no read, but
  ended with a p99 of 1.8 s. Flushes wrote 700 MB/s, about half of it for 50,000 cuts a second, and the disk took 820 to 900. Images
  got about 150 MB/s, so tails displaced bases, and cuts that read the disk rose to 6,000 a second.
- **Images pack every page that has changed.** Carrying short tails behind the old packed base would save an estimated half a core
  in `real-steady`. It was not built, because cached bases and packed answers would have to carry them too.
- A small append still takes about 10 µs of an ingest thread on Zen 3.
