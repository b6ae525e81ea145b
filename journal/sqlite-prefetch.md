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
