# Prefetching for SQLite, and its journals in large transactions

SQLite asks for one page at a time, so whatever the extension does not guess costs a round trip, and on a cold
tenant a request to the store. The figures are from `scripts/time-sqlite` on an AMD EPYC (Zen 5) at a load average
of 30 to 110, with a store of 20 ms and all files in memory.

## Rows by index

Reading 1,000 scattered rows of a cold tenant of 1 GB took 9.4 s in a single run. It now takes 1.5 s (1.40 to 1.52 in
three). The extension parses the index leaf that named the last two rows, and fetches the rows around them in batches.
Downloading the whole tenant at the first miss was not tried, because its cost grows with the database.

Three wrong guesses:

- **That the direction of a scan shows in its misses.** A table leaf holds rows of several entries of one index leaf, so
  the entry that caused a miss is ambiguous. Fetching on both sides needs no direction.
- **That only cold misses matter.** The server downloads an extent after a few, and the scan fell back to single pages.
- **That any read of a row may extend the window.** Each then fetched the one page at its far end, which took 7.2 s.

## Large transactions

A scan waited for each batch of 256 pages before it asked for the next. Up to six are now in flight. The table has
the tenant's time as a multiple of the plain file's.

| | Before, 1 GB, one run | After, 1 GB, one run | After, 1 GB, median of three beside other benchmarks | After, 5 GB, one run | Memory at 5 GB |
|---|---|---|---|---|---|
| Import | 1.3 | 1.0 | 1.1 | 1.0 | 139 MB |
| `CREATE INDEX` | 2.4 | 1.6 | 2.6 | 1.6 | 187 MB |
| A rewrite of every row | 2.6 | 1.9 | 3.0 | 1.0 | 265 MB |
| Two rewrites, one in a savepoint | 2.0 | 2.2 | 3.3 | 1.9 | 227 MB |
| `VACUUM` | 2.8 | 2.6 | 4.5 | 2.9 | 211 MB |

The aim is 2. The load varied too much to settle the middle rows, and `VACUUM` always misses it. It fetches the
database twice, once to copy it and once for a journal that the extension does not need. Over half of the client's
processor time is in the kernel.

The two rewrites took 1,210 MB of memory at 1 GB, because SQLite keeps a statement journal in memory whenever the main
one is. Moving that to a file too brought them to 193 MB. No call of SQLite's gives that journal, so the extension
finds it by its place between two files that are given, and checks both the distance and its table of methods. Running
the pager in another journal mode would need no such knowledge, but would bring super-journals into every commit over two tenants.

## Getting under twice a plain file's time

A profile at 1 GB showed five costs. The changes were timed only together, so the table gives each
one's own evidence, from single runs.

| Cost | Change | Its own effect |
|---|---|---|
| `VACUUM` fetched and journaled every old page. | After `SQLITE_FCNTL_OVERWRITE` and 16 MiB of writes, the journal is discarded and old pages read as zeros. | 163,000 pages are fetched, of 310,000. The journal was 10% of the client's time. |
| A cold scan had 12 MB in flight. | It has 40 MB. | With 12 idle cores, no clear gain. On an overloaded machine, `CREATE INDEX` reached its commit after 3.6 to 5.9 s, and before that after 12 s. |
| Closing the temporary files took 9% of `VACUUM`, and a journaled page took three system calls. | Another thread closes them, and writes are buffered. | Not timed. |
| Each part had a new buffer. | Buffers are reused. | With the next row, a rewrite takes 67,000 page faults, of 321,000. |
| The deeper scan raised the peak memory to 276 MB. | A commit that has spilled first calls `malloc_trim`. | With the row above, 210 MB. |

These are multiples of the plain file's time, on an AMD EPYC (Zen 5) whose cores ran nothing else.

| | Before, 1 GB, two runs | After, 1 GB, medians of three | After, 5 GB, one run |
|---|---|---|---|
| Import | 1.4, 1.6 | 0.9 | 1.1 |
| `CREATE INDEX` | 1.6, 1.4 | 1.3 | 1.5 |
| A rewrite of every row | 2.0, 2.0 | 1.6 | 1.6 |
| Two rewrites, one in a savepoint | 2.1, 2.0 | 1.4 | |
| `VACUUM` | 2.1, 1.8 | 1.3 | 1.3 |

In the "after" runs the server also uploaded eight parts at once, and not four. An import's commit took
1.5 s either way, and a tenant could hold twice the memory in an outage, so that was taken back. The
table was not timed again.

Much of the earlier miss was the load. A tenant needs cores for the server and the store too, and
on an overloaded machine `VACUUM` still takes up to 2.6 times as long. The plain file's own time varies
by a third: against its fastest rewrite, of 2.9 s, the tenant's is 2.1 to 2.3.

Zeros in place of old pages are safe only because SQLite cannot write them back. A rollback must first
ask for the journal's size, which fails, so SQLite drops its cache and the extension drops the draft.
The first version still left a page out of the spill if it equalled the cached old one. With SQLite pages
under 8 KB, such a page could have left the cache half rewritten, and lost its first half. The spill
now keeps them all, so a `VACUUM` of a compact database uploads all of it.
