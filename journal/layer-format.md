# The layer format

## The problem

A read needs a few hundred bytes of records and one page out of files of tens of megabytes, which may
be on the disk or only in the store. The disk gives a third as many reads a second as we must answer,
and the store's round trip is 20 ms at the median and 100 ms at the p99. Neon downloads a whole layer
for one read (7 MB to 1.4 GB in the measurement that we started from), and learns whether it needs the
next layer only after it has read this one.

## What we chose, and what we turned down

The alternatives in this table were weighed by arithmetic, not built.

| Question | Chosen | Turned down, and why |
|---|---|---|
| Deltas and images | One format. An image layer has one base for each page. | Two formats: twice the code for the same bytes. |
| Finding a record | One flat table at the end, loaded whole. A layer ends early at 131,072 runs. | A B-tree: one more round trip for each level. |
| Whether a layer has the page | The table is exact. | A Bloom filter and fence keys are smaller, but a false positive is an I/O, and they cannot say where a chain starts. |
| Where a chain starts | The table starts a new run at every base. | Finding out from the blocks makes a cold read wait once for each layer. |
| Where the table is | Its size is in the remote index. | Reading the footer first is a third round trip. |
| Tiny layers | A 64-bit mask of their pages in the remote index, and one read for table and blocks together. | Loading every table of a tenant that trickles. |
| Block size | About 8 KB before compression, so one page or about 60 records. | Larger blocks compress no better on this data, and every read decompresses all of one. |
| Checksum | CRC-32C of the stored bytes, mixed with the layer's identity and the offset. | A checksum of the bytes alone passes a stale file, or a block in the wrong place. |

A layer's identity is a hash of its name and of its attachment's nonce. We first meant to use the
file's checksum, but that is known only at the end, and a large layer is written to the disk and the
store while it is still being made.

## Measured

- A read that finds nothing local makes two rounds of requests, over 20 layers as over one. A test
  holds the store's requests and counts the rounds.
- In `peak.toml` the reads of archived history are of this kind; see [baseline.md](baseline.md) and
  [read-path.md](read-path.md).
- We tried the C implementation of LZ4 in place of `lz4_flex`, in one profile each on a busy machine.
  Compression was 4.7% of the server's samples against 4.4%, and decompression on the reading threads
  3.1% against 4.7%. The server as a whole used 4.6 cores against 4.2, which is within that machine's
  noise. With no gain to show, we kept the Rust one. The trial was ten lines and was not committed.

## What it costs

A delta of small scattered records has nearly one run for each record. A run took 24 bytes of memory at
first, which made such a table a fifth to a third of its layer's size, and takes about 6 since
[the index was packed](compact-block-index.md). Tables are cached and evicted like blocks.
