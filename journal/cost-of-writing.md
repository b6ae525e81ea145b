# The processor's cost of writing

## The problem

Pages of rows ran out of cores. These are single profiles on AMD EPYC (Zen 5), without LTO, and with 16 cores for the
server. The first two are from before the changes below, and the third is from after them.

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

## LZ4

`lz4_flex` already ran with its unsafe code, and [the C library is no faster](compress-once.md). Each cell is bytes and µs for
8,192 bytes on Zen 5, as the mean of 300 inputs' best of nine. The machine was busy, so only figures of one table compare.
A *worn* page has had 600 patches, and resembles a block of small records. The text is Debian's list of installed packages.

| Encoder | Page of rows | Worn page | Text | SQLite page |
|---|--:|--:|--:|--:|
| `lz4_flex` | 4,897; 12.0 | 6,496; 14.3 | 3,834; 12.4 | 6,358; 11.9 |
| Separate passes, and every third position is looked up | 5,030; 9.7 | 6,722; 8.9 | 3,950; 14.7 | 6,467; 9.0 |
| A repeat is dropped whenever it has the last one's distance | 5,406; 7.7 | 6,727; 7.3 | 4,020; 12.2 | 6,705; 6.8 |
| **It is dropped only if it continues that one** | **5,030; 9.6** | **6,722; 8.4** | **3,950; 12.0** | **6,467; 8.3** |

Looking up every second position cost only 1% of bytes, but saved next to no time on pages of rows. Every fourth cost 6%.
Hashing and filtering with AVX2 gained nothing, so the encoder is safe Rust. We had guessed that it would be three
times as fast as `lz4_flex`. It is not, because remembering and looking up the positions alone takes 4 to 5 µs.

