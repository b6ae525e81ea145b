# A compact block index in memory

## The problem

A read that misses the page cache looks its page up in the block index (`Table`) of each layer, from the newest down to
one that has a base. In memory that index took 24 bytes for each run and 8 for each block, so 32 bytes for each page of
an image layer. A disk of 2 TB holds about 444 million images of 4,500 bytes, whose indexes needed 14 GB. When the
indexes that are being read do not fit in the cache, a miss first reloads up to 3 MB of index, and the server collapses.

The aim was 4 bytes a page for images and 8 bytes a run for deltas, with the stored format unchanged, and with lookups
about as fast as before when the processor's caches are cold.

## What we chose

We use frame-of-reference bit packing, in groups of 64. A packed value can be read without its neighbours, so a lookup
is a binary search of the packed form and unpacks nothing else.

- **Runs** (`crates/layer/src/table/runs.rs`). A directory has 16 bytes for each group, with the group's last page. The
  group has three columns: pages, first LSNs and record counts. Pages and LSNs are differences from one value of the
  group, and each column is as wide as that group needs. Two words of flags mark the bases and the runs that open a
  block, so the start of a chain is a count of leading zeros, and a run's block is a population count.
- **Block offsets** (`offsets.rs`). Each group has a straight line, and each offset is its distance above the line.

Decoding and building pack each group as soon as it is full, so no unpacked copy of the index exists. The words are
copied once at the end into an allocation of the exact size, which keeps `Table::memory_bytes` exact.

## Measured

`cargo run --release -p tidewell-layer --example block_index` decodes copies of one index until they hold 30 million
runs, and looks pages up in random copies. A lookup is `Table::chain` at the tip, and `Table::span` if that finds a
chain. Images compress to between 3,500 and 5,500 bytes, small records have 100 bytes, and a tenant has 2^20 pages.
Building is the whole of `LayerWriter`, compression included.

Times are in nanoseconds, and are medians of three runs. The four variants on this page ran side by side, on a virtual
machine with 32 AMD EPYC cores and a load average of about 30. Single runs differed from their median by up to a half,
so small differences mean nothing.

| Shape | Bytes a run, before | After | Lookup, before | After | Found | Decode a run, before | After | Build a record, before | After |
|---|---|---|---|---|---|---|---|---|---|
| Images at one LSN | 32.0 | 3.6 | 814 | 993 | 100% | 21 | 15 | 5,153 | 5,326 |
| Images, LSNs within 1 GiB | 32.0 | 7.4 | 781 | 1,048 | 100% | 20 | 16 | 4,716 | 4,447 |
| Images, LSNs within 1 TiB | 32.0 | 8.6 | 819 | 1,224 | 100% | 16 | 15 | 3,953 | 4,104 |
| Delta, Zipf 0.9, 2% images | 24.7 | 6.0 | 1,681 | 845 | 62% | 17 | 13 | 233 | 237 |
| Delta, Zipf 0.9, small records | 24.2 | 5.8 | 1,246 | 710 | 62% | 10 | 13 | 146 | 170 |
| The same, read uniformly | 24.2 | 5.8 | 331 | 406 | 8% | 11 | 12 | 143 | 165 |
| Delta, uniform, small records | 24.1 | 5.2 | 394 | 410 | 11% | 11 | 12 | 157 | 173 |
| Delta, 4 hot pages, 2% images | 31.8 | 6.4 | 4,909 | 1,585 | 100% | 14 | 18 | 204 | 219 |
| Delta, 4 hot pages, small records | 32.0 | 6.2 | 7,932 | 4,570 | 100% | 15 | 20 | 126 | 138 |

Compaction writes all pages of an image layer at one LSN, so the first row applies: **the indexes of 2 TB of images
take 1.6 GB.** If each page had an LSN of its own, anywhere in 1 TiB of log, they would take 3.8 GB. No exact index can
reach 4 bytes a page in that case, because such an LSN alone is 5 bytes of information.

## What it costs

- A lookup in an image layer is 0.2 to 0.4 µs slower. It follows a directory to reach the runs, and another to reach the
  offsets. Lookups of popular pages in deltas are faster, because a hot page's runs cover far fewer cache lines.
- A lookup of a page that is probably absent from a delta is up to 0.1 µs slower.
- Decoding is up to two fifths slower for most deltas (1 to 5 ns a run), and a little faster for images.
- Building a delta measured 2% to 16% slower. That may be noise: the branchless variant below has the same builder, and
  measured within 4% of the old one.
- An index of one run takes 208 bytes, where it took 104. The packed form is the smaller from about 7 runs on.

## What lost

Each cell has the bytes a run, and then the nanoseconds a lookup.

| Shape | Groups of 64, search with branches (chosen) | Groups of 64, branchless search | Groups of 32, branchless search |
|---|---|---|---|
| Images at one LSN | 3.6; 993 | 3.6; 1,043 | 4.8; 1,048 |
| Images, LSNs within 1 TiB | 8.6; 1,224 | 8.6; 1,252 | 9.8; 1,252 |
| Delta, Zipf 0.9, 2% images | 6.0; 845 | 6.0; 909 | 6.8; 924 |
| The same, read uniformly | 5.8; 406 | 5.8; 576 | 6.6; 611 |
| Delta, uniform, small records | 5.2; 410 | 5.2; 602 | 5.9; 631 |

- **A branchless binary search** within the group was our first guess, because its comparisons cannot be predicted. It
  is slower with cold caches. The likely reason is that a conditional move makes each load wait for the one before,
  whereas the processor speculates past a branch and starts the next load early.
- **Groups of 32** are no faster, and miss the aim for images.
- **Varint differences** were not built. A lookup would decode half a group on average, and a run would take at least
  3 bytes before its block's length, which is more than the aim for images allows.
