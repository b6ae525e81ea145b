# Large appends, entries in parts, and large SQLite transactions

## The problem

An entry could not exceed one append of 64 MiB, so SQLite said "disk is full" above 8,000 pages. And an
append of that size takes over 200 MB as a memtable, which had produced an overdraft, a queue for it,
loans, overdue loans, a second loan, probe uploads and a write-through. Three known issues remained.

## A large append

| Option | For | Against |
|---|---|---|
| Keep the overdraft | A small server acknowledges even the largest append in an outage. | Acknowledged memory cannot be taken back, and each special case followed from that. |
| An immutable memtable, sorted in place (Pebble's flushable batch) | The same, at 115 MB. | It still cannot be taken back. Reads, tails, cuts and the flush need a second kind of memtable. An append above `--max-undurable-mb` would break that limit. Entries in parts need a write-through anyway. |
| **An entry of one part** | One mechanism for both. Nothing is acknowledged, so an upload can always be given up. | In an outage, a small server refuses a very large append. The tenant's caches are emptied. |

Only the last was built. The documents already allowed its refusal. An append still goes to a memtable
whenever one has room, and is written through only if it needs over a quarter of a budget, which
is 11 MB of images on a server of 500 MB, and more than any append on one of 8 GB. So the appends of 8.2 MB in the
independent check's `only_copy_lost` are not affected. Whether its fifth is taken depends on the tenant's
allowance, which was 36 MB when it held 33. With an allowance of all that is free, six are taken.

Two rules replace the loans. A tenant keeps its place in the queue for memory between requests, and an
upload that has stalled for a minute gives its memory to one that waits. Its tenant then stays out of the
queue until the store has taken an empty layer of it. We first left that probe out. Beside a stuck upload
whose writer insisted, every other very large append on a small server then waited up to 65 s. Now only
the first does, where it waited 20 s for a loan.

## An entry in parts

The plan was a *continuation stratum* for each part: several strata at one position, applied in order.
Reads, merges, images, collection, branches and restores would all have had to keep those together. An
entry of 5 GB would also have been 80 to 320 deltas deep at its commit, so a read would have probed that many
tables and back-pressure would have held the tenant.

Changes to different pages commute. So if parts must **ascend by page**, their layers are tiles of one
ordinary stratum, of depth 1, and no other code knows about parts. The format is unchanged, and its reserved
flag is unused. The price is that a writer must sort, and that one page's changes must fit in one part.
A writer must be able to send all parts again after a failover, so it keeps them somewhere anyway.

The digest runs through the parts as through entries. A part names the digest before it, so the server
checks each part without any state, and two writers' parts cannot mix.

## SQLite

Three things grew with a transaction:

- **The draft.** Past 8,000 pages it moves to a sparse temporary file, which is read in the order of pages.
- **The journal.** SQLite never spills it in `journal_mode=MEMORY`, and the manual promises that mode. So
  the extension exchanges the journal's `sqlite3_file` for a temporary file, at 2,000 pages. Doing that
  only as the draft spills took 276 MB for a `VACUUM` of 180 MB.
- **A rollback,** which SQLite carries out by writing the old pages and syncing. Without the old pages in
  memory, that would have been a commit as large as the transaction. The spill keeps a 128-bit hash of each.

The journals of statements and savepoints stay in memory. No call gives a VFS access to them.

One run of `bench/sqlite/large.py` on 24 cores of an AMD EPYC, with a database of 1.2 GB, one server of
4,000 MB and a store of 20 ms. All four failed before. The aim was twice a plain file's time, in 300 MB.

| Transaction | Plain file | Tenant | Ratio | Client's memory |
|---|---|---|---|---|
| Import | 10.5 s | 14.6 s | 1.4 | 131 MB |
| `CREATE INDEX` | 4.8 s | 11.7 s | 2.4 | 169 MB |
| A migration that rewrites every row | 5.7 s | 11.5 s | 2.0 | 202 MB |
| `VACUUM` | 6.8 s | 13.8 s | 2.0 | 214 MB |

`CREATE INDEX` misses it. It writes only a fifth of the database, so the likely cause is its scan, which was not
profiled: the extension waits for each batch of 256 pages before it asks for the next, and the import's layers are
only in the store. Nothing larger was run. By estimate, the spill's two maps take 40 MB more at 5 GB.

## Wrong guesses

- The first version dated an undated entry when its part was taken, which may be after a flush. The model
  of `lsn-at` caught that. It is dated on arrival.
- A test of fairness never ended, because its flood took no simulated time once no loan had to be repaid.
