# Prefetch hints are given in bursts

## The problem

Inserting records into the page table took 0.41 of ingest's 1.25 cores in half of the soak, or 430 ns a record. That was on
a Zen 5 guest without huge pages. Over 80% of its samples lay on the prefetch instructions themselves.

A hint retires only when its address has been translated, and in a guest that takes several loads from memory. Each tail's hint
lay between the insertions of two other records, so the processor's window held only one or two. In a burst of hints, the first took
40% of the samples and each later one about 4%.

## The options

These are nanoseconds a record in `pages/examples/soak.rs` with 4,000 MB. The variants of a column ran at the same time, on a machine that was
also compiling, so only the figures within a column compare. Withheld time was not recorded.

| Variant | | | | | |
|---|--:|--:|--:|--:|--:|
| Before | 292 | 304 | 369 | 344 | 401 |
| A group's tails in one burst | 279 | 269 | | | |
| And its entries in another | | 239 | 308 | 271 | |
| **And the next group's buckets with those entries, all for writing** (`783c41e3`) | | | 280 | 267 | 302 |
| The tails in one burst, and tails that grow by a half and not an eighth | 243 | | | | |
| Two bursts, and groups of 32 records | | 257 | | | |
| The kept variant, built for `x86-64-v2` | | | 254 | 239 | 302 |

The kept variant takes about a quarter less. In the server, at five eighths of the soak, ingest took 1.13 cores with 0.09 withheld, against
1.23 with 0.32 withheld. That is one run of each, and the later build also had [other changes](cost-of-rows.md).

## What lost

- **Tails that grow faster** are copied less often, but their spare room comes out of the cache. We estimate that the misses would cost as much.
- **`x86-64-v2`** gives the table an instruction that counts bits. It gained up to 0.06 cores by estimate, and the program would not start on
  the oldest virtual processors. A short cut for full leaves, which needs no count, was within the noise.
- **Fat LTO with one unit of code** had not linked after ten minutes, and was not timed.
- **Answering before the requests are taken out of the socket.** Linux sends a bare acknowledgement whenever a receive empties a socket that got two small
  segments, which was 6% of the read threads. Peeking first would avoid it, for one more system call in each turn. It was not built.
