# Packed pages on the wire, and what a hit costs

## The problem

A plain answer takes 8,214 bytes, so the peak's 300,000 reads a second take 19.7 Gbit/s. The aim was 12. The page cache
already holds each page compressed, but as a packed base with small records above it, and the memtables hold more
records. With log arriving, a hit rests on five or six records, so the base alone is seldom the answer. Compressing the
finished page again with LZ4 takes 14.6 µs, which is as much as the whole read.

## Designs

- **A. The server applies the records.** It copies the base if no record lies above it. Otherwise it builds the page and
  leaves out the runs of zeros.
- **B. The client applies the records.** The server copies the base and the records.
- **C. B for bases that took LZ4, and A for the others.**

Commit `4699d6e` has all three. The workload has 5 tenants of 32,768 pages and 1,000 of 128, with the skews of
`peak.toml`, 65 MB/s of log and 100,000 reads a second of one page each, nearly all hits. The server had 4 of the 8 cores of
an AMD EPYC virtual machine. CPU is that of the read threads, kernel included. The designs took turns, on three seeds.

| | Synthetic: bytes a read | µs a read | Rows: bytes a read | µs a read |
|---|---|---|---|---|
| Plain pages | 8,214 | 12.5, 12.3, 13.8 | 8,214 | 15.0, 15.8, 14.7 |
| A | 4,270 | 10.3, 13.7, 13.8 | 7,600 | 16.5, 15.7, 14.9 |
| **B** | 4,570 | 10.3, 12.8, 12.8 | 5,630 | 13.9, 13.8, 13.1 |
| C | 4,270 | 13.7, 13.9, 12.0 | 5,630 | 10.3, 12.8, 11.6 |

On rows, B and C run the same code for nearly every page, so the gap between them shows how noisy the CPU figures are. A
run in which the threads happen to wake less often is up to 3 µs cheaper. The bytes varied by less than 0.3%. In two of A's runs on synthetic pages, the
10.3 and the 13.7, the load tool itself sent reads over 20 ms late, and we did not find out why.

A reaches the aim only because synthetic pages are half zeros. On rows it saves 7%. C saves 300 bytes on synthetic pages
alone, for one more rule and a page that must be built. **We kept B.** At 300,000 reads a second its answers come to 11.0 Gbit/s on
synthetic pages and **13.5 on rows, which misses the aim:** a base of rows is 4.7 KB by itself, and the rest is records and the pages that are
not copied.

## What B costs

- **Clients apply records.** The four changes are part of the protocol already, since writers encode them, and a client
  that does not ask is not affected. The server still keeps redo behind its trait. A server with a real database's redo could not send
  records to these clients, but it would need no new format: a packed page with no records is A. It would need a
  new request for clients that have that redo.
- **An answer shows earlier versions of the page.** Those are versions that the same token may read, unless they are below the
  horizon. So a cached page notes the position of its first record, in 8 bytes, and a base that was replaced at or below the
  horizon is not sent. Such a page goes as in A. A tenant with a very short retention therefore saves less.
- **The client does the unpacking,** which is 2.2 µs for a page of rows, and allocates the page.

Every copy out of the page cache is still checked against its checksum. A miss, a read that refreshes the cached page, and a
page whose records would outgrow it are built as before, and sent as in A.

A client asks once for each connection, and does not wait for the response. An old server refuses that one frame and sends
plain pages, which the client must take anyway. A new kind of read would have needed a fallback and a retry.
