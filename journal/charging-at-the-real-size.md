# Charging the engine's memory at its real size

This follows [charging-memory.md](charging-memory.md).

## The problem

Four breaches of `--memory-mb` had one shape: something was counted by a figure that did not bound it.

| What | Was counted by |
|---|---|
| [A small compaction](bugs/small-merges-passed-the-memory-budget.md) | Its compressed input |
| [One page's table](bugs/one-pages-table-had-no-bound.md) | The bytes of its blocks |
| [A reply from the store](bugs/a-pause-took-the-server-past-its-memory.md) | What had arrived |
| [Tails and tables in use](bugs/memory-in-use-counted-as-room.md) | Their limit |

## The options

Only the chosen ones were built, unless a figure is given.

**Small jobs** keep their estimate, which is checked against what they hold. Admitting every job for a full share would be simpler,
but a server of 500 MB would run 2 jobs at a time in place of 32. Enlarging a permit in place needs a wait while memory is held, which can
deadlock, or else the same way out that we have now.

**Runs of one page** are learnt in memory. A count in the index would save one merge in vain after an attach, but needs a new format and
says nothing of older layers. A table's stored size bounds nothing useful, since LZ4 can shrink it 255 times. Dividing a page among
layers would change every reader.

**Replies** are added to the process's account while they are awaited. The pools for downloads bound their sum already, but are larger
than the margin. Smaller pools would slow every failover, also on a server whose memory is free.

## Wrong guesses

- That trims of the heap were the cause after a pause. The first peak that we traced lay inside one. With only the trims and the
  measuring changed, `stall.toml` still reached 7,945 and 7,936 MB, and the profile showed the downloads.
- That any job can end its turn between two pages. The merge of an inline run could not, and
  [lost pages](bugs/a-merge-that-stopped-early-was-committed.md).

## Results

These are peaks in MB, one for each run. The 32 cores were shared with compilers, at a load of 50 to 100 before the fixes and of 180
to 600 after them. Most reads therefore failed, except in `hot-restart.toml`, and the bursts after the fixes were probably weaker.
**So these runs do not prove the bound, and must be repeated on a quiet machine.** `peak.toml` was not run to its end.

| Workload | Budget | Before | After |
|---|--:|---|---|
| `stall.toml` | 8,000 | 7,991, 7,856, 7,903, 7,915 | 7,862, 7,857 |
| `surge.toml` | 8,000 | | 7,818 |
| `memory-500.toml` | 500 | 466 | 463 |
| `hot-restart.toml` | 2,000 | | 1,185 |

## What a client's input sizes in `crates/storage`

The list comes from a search for the collections, charges and limits of those crates, and from reading the code around them. It leaves
out backups, scrubs and upgrades, which run in commands of their own.

| Buffer, table or queue | Charged to, or bounded by |
|---|---|
| A parsed append, and its count of pages | The append's 64 MiB; its memtable bytes are reserved before it is inserted |
| A memtable's records, directory, times and cuts | Memory for log |
| Chains that are carried over to the next memtable | Memory for log; 65,536 groups |
| Marks and flushes that are not durable | Memory for log, as bookkeeping |
| Flushed extents that wait for the store or the disk | Memory for log; one large flush at a time may pass it |
| Retired memtables for late reads | Memory for log; 16 for each tenant |
| A part that is written through, with its sort, drops and table | The pool for those parts; 4 at once, and 512 in an entry |
| The stored pages under a drop, or in a count | A window of 16,384 pages, and 4 tables at once |
| Tails | Memory for tails; 16 KiB for each page |
| A load of tails | 8 at once, of 256 deltas each |
| A job's windows and readahead | Its permit; 128 inputs, or 512 for images from tails |
| A job's output and decoded blocks | Its permit; a large job has fixed buffers, and one block for each input |
| A merge's chain, and the tables beneath it | 121 records; a quarter of its memory for input |
| The list of changed pages of an image job from tails | 8 bytes for each page, whose tail is charged |
| A table that is being built | 131,072 runs, and then those of one page |
| Jobs that wait, and strata with uncut chains | About 2 KB for each job; 1,024 strata for each tenant |
| Tables and blocks that a read loads | Loans of load memory; windows of 128 blocks |
| A table that is being decoded | 3 MiB for each thread, and one larger table in the process |
| Cached tables, blocks and pages | The cache's limit; those in use count towards a shortage |
| Time lists, commits and changed pages | Loans of load memory; 10,000 commits and 8,192 pages |
| Reads that wait for an LSN, and writers that wait for a lock | The server's budget for waiting requests; 256 writers |
| Downloads, readahead windows and writes to the disk | The cache's buffers, a 16th of the memory |
| Replies from the store, and connections' buffers | The process's account; a connection for each 4 MB, up to 1,024 |
| The disk's extent table, its ghosts and its queue | The limit on files; 65,536 ghosts; 16,384 queued reads |
| An upload | 4 parts of 8 MiB in flight, or fewer if its job has less |
| Indexes | Memory for indexes, reserved before an attach |
| An index's ancestors, borrowers, retired indexes, pins and stamps | 32, 1,000, 64, 8 and 256 |
| Tallies of heat | 16,384 zones for each tenant, and about 32 MB in all |
| Receipts of departed tenants; layers shown as leaving | 10,000; those of 8 commits for each tenant |
| Keys that wait for deletion | 1,000,000 in each queue |

## What is left

- Three bounds do not shrink with `--memory-mb`: the tallies of heat, the keys that wait for deletion, and the decoded blocks of large
  jobs and of loads of tails. The keys could take over 100 MB if the store refused deletions for a million commits. The account sees all
  three, and the cache gives way to them. None was driven to its bound.
- A table of millions of runs that an earlier version wrote is still decoded whole, which took 346 MB for 21 million.
- The table of a flush is not reserved beside its memtable. It takes about 28 bytes for each base of the flush's busiest page.
