# A page is compressed once

## The problem

A page image used to be compressed three times on its way through the server: when it entered a memtable, when a flush
wrote it into a block, and when it entered the page cache. A miss decompressed a block and compressed the page again.
With the first synthetic pages that went unnoticed, because they are zeros and noise and LZ4 never ran. [Pages of
rows](real-pages.md) take about 15 µs to compress, and `real.toml` has 40,000 images a second.

## The design

`crates/types/src/packing.rs` defines one *packed* form of a base, which memtables, layer files and the page cache share.

- Ingest packs an image, and so does a cut. Nothing else does unless records have changed the page.
- A flush copies the packed bytes. Such a base begins a block, and that block is not compressed again. This is version 2
  of the layer format. Version 1 is still read, and a test holds a file of it.
- The page cache holds the packed base with the page's later records behind it. A miss copies the base from its block
  into the cache. The page is packed anew only when those records pass 512 bytes, or 1,024 if packing it needs LZ4.
- A compaction passes an unchanged page through without unpacking it.

The price is that the upgrade cannot be undone, since an older server cannot read the new layers.

## When a reader repacks a page

A read that applies many records from memtables can store its result, so that later reads apply fewer. The old rule did
that above a fixed number of records. With LZ4 a refresh costs as much as applying about 200 records, and pays only if
the page is read again soon, which nobody knows. This is the ski-rental problem, and we use its randomised solution: a read
refreshes the page with a probability of the records saved divided by the cost.

## What we tried for the remaining cost

LZ4 is still about a fifth of the server's processor time in `records.toml`, where six million small records a second
change every page constantly. These are the best of five passes over 3,000 inputs of 8 KB on one Intel core. A *mosaic* is
a page after 200 patches, and a *block* holds small records.

| Encoder | Page: bytes, µs | Mosaic | Block |
|---|--:|--:|--:|
| `lz4_flex`, which we use | 4,909, 16.4 | 6,186, 20.2 | 6,654, 19.3 |
| The reference C library | 4,894, 15.9 | 6,140, 19.3 | 6,603, 18.5 |
| The same with an acceleration of 4 | 5,418, 12.8 | 6,743, 12.4 | 7,147, 10.9 |
| The same with 16 | 6,866, 5.9 | 7,730, 4.6 | 7,949, 4.1 |

We had guessed that the C library would be twice as fast. It is 4% faster, and acceleration gives up bytes about as fast as
it saves time, so nothing changed.

Leaving blocks of small records uncompressed would save about one core at 500 MB/s, and store 85 MB/s more. Over 30 days
of history that is 220 TB, which costs far more than a core. They stay compressed.

The record cache's items do not use LZ4, because they are rewritten every few seconds. With it, `records.toml` spent more
time on those items than on the log itself.
