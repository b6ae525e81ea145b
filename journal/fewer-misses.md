# Fewer misses

## The problem

The soak has 1.82 million pages of about 4.3 KB, and a server of 8,000 MB kept half of them. Its misses grew from 27,000 to
45,000 a second, until the disk gave way. The aim was 18,000. **It has not been reached.**

## The roofline

These are misses a second for the soak's rates, if the pages that rank highest are cached. Each ranking is made from
Poisson counts of 120 s of reads, which is about what the clock remembers.

| Cached pages | 0.8 million | 1.0 million | 1.2 million |
|---|--:|--:|--:|
| By their true rates | 37,200 | 26,100 | 17,400 |
| By their tenant's mean alone | 45,900 | 33,200 | 22,800 |
| By their own counts alone | 40,000 | 29,200 | 20,300 |
| **By the clock's estimate, from the leaf and the page** | **39,300** | **28,200** | **19,400** |
| By the tenant's mean and the page | 39,100 | 27,900 | 19,000 |

So a better estimate could gain a tenth at most, and a practical one 2%. Memory is what counts: 100 MB spare about 1,100 misses a second.

## Where the memory is

The soak ran for 100 s at its full load on AMD EPYC, with the cache's directory in memory. A temporary pass counted every
entry. Each column is one run, and the mean of two counts near its end.

| MB | `7df73c89` | `0a605238` |
|---|--:|--:|
| Current bases | 3,868 | 4,251 |
| Replaced bases, flushed | 300 | 114 |
| Replaced bases, unflushed | 204 | 149 |
| Current tails, of which a fifth is room to grow | 1,616 | 1,526 |
| Replaced tails | 383 | 278 |
| Entries; holes in the arena | 118; 211 | 118; 197 |
| Block indexes and blocks | 94 | 114 |
| Layers that wait, and other log outside the table | 128 | 60 |
| The rest of the process, with the heap's free memory | 663 | 823 |
| Free below the aim; the margin above it | 193; 223 | 146; 223 |
| **Misses a second, in the last 15 s** | **34,800** | **29,800** |

Rounding loses 1.3% of the bases. The runs took 11.2 and 11.3 cores, and their requests cost $3,098 and $3,084 a month.

## The options

These ran with an eighth of the soak's pages, rates and layers, in 1,400 MB. Each is one run of 90 s, and the misses are those of the last
30 s times eight. Each row adds to the last bold one. The rows of a table ran side by side.

| | Misses a second | Uploaded, MB |
|---|--:|--:|
| Before | 20,200 | 4,381 |
| **The clock evicts a flushed base that a later one has replaced** | 16,700 | 4,394 |
| **Busy tenants are flushed early while the cache is short** | 14,100 | 4,668 |
| Tails keep an eighth of the cache and not a quarter, blocks 1/128, and nothing is kept free for recent peaks | 10,400 | 5,570 |

| | Misses a second | Uploaded, MB | p99, ms |
|---|--:|--:|--:|
| **With a filter for draining slabs** | 13,000 | 4,717 | 1.23 |
| Nothing is kept free for recent peaks | 12,200 | 4,701 | 1.67 |
| The same, and the hand evicts one candidate in 64, not 24 | 11,900 | 4,779 | 1.47 |
| The same as the second, with early flushes at 0.3 of the size times age | 12,900 | 4,927 | 1.40 |

- **A replaced base** counts for 1/32 of its page's reads. So hot pages keep theirs for late reads, and the clock needs no watermark.
  That was later [narrowed](write-around.md#two-wrong-guesses) to the bases that a flushed one has replaced.
- **Early flushes** go by size times age, which makes the fewest flushes for the memory that they free. A lower target for all memtables
  would flush tenants that only trickle, as in `cost.toml`, so a memtable must have 4 MiB. In the small runs that was 0.5 MB, and requests cost a fifth more.
- **The filter** is for the cost of eviction. About 40% of the hand's samples were in looking at slabs' headers. Its
  threads took 0.051 cores before and 0.043 after, in different series.
- **More images** spared about 3,000 misses a second for 80 MB/s of writes, on the same cores. That is no gain while images
  cross the disk that serves the misses, or while compaction is behind. The share stayed a quarter.
- **The reserve for recent peaks** stayed. It costs 6% in misses, but all three runs without it had a higher p99, and small servers were not measured.

## Wrong guesses

- **That the policy was at fault,** and that a page's own history says little. It says more than its tenant's mean does.
- **That the cache is short only while it evicts.** At the full size, early flushes added 7 flushes a second where about 17 were expected.
  We infer that eviction comes in bursts there. The cache now counts as short for a whole flush period. The figures above are from before that change.
- **That an eighth of the soak stands for the whole.** It had more memory for its size, and gained 30% where the whole gained 14%.

## What remains

18,000 misses need about 1,100 MB more. Tails hold 1,800 MB, which only images free. With a real disk, compaction fell behind
and they grew further, so that comes first. In the small runs, free memory in the heap was about 40% of the rest of the process.
