# SQLite on a tenant

The promises are in [docs/sqlite.md](../docs/sqlite.md). The hard part is not the pages. It is that log
above durable can be lost and then written differently, while SQLite believes in a file. The options
below were weighed by reading and by tests; only the chosen ones were built and timed.

## Where the commit happens

Writes gather in memory, and become one entry on `SQLITE_FCNTL_SYNC`.

| Hook | Why not |
|---|---|
| `xSync` | It is not called under `synchronous=OFF`. |
| `SQLITE_FCNTL_COMMIT_PHASETWO`, or unlocking | The journal is gone by then, and an error can be ignored. |
| A write-ahead log | It needs memory that all connections share, and checkpoints for what the server does already. |

In a transaction over several databases, most tenants commit in phase two after all:
[that page](bugs/failed-commit-over-two-databases-corrupted-the-first.md) says why.

A sync does not say whether the level is `FULL` or `NORMAL`, so the VFS listens to the pragma. It sees a
pragma even if SQLite then refuses it, as it does inside a transaction. Obeying that one would have lost
commits while `PRAGMA synchronous` still said `FULL`.

We meant to use the `sqlite-plugin` crate. Version 0.11 passes on neither that hook nor the name's
parameters, and needs libclang. `libsqlite3-sys` gives only the types, which cost about 600 lines of
our own in `ffi/`, and the extension builds with Rust and a C compiler alone.

## Reading above durable

A reader at an unsaved position could get one page before a crash and the next from another history.

| Option | Trouble |
|---|---|
| Read at durable | Under `NORMAL`, another connection would see a commit up to a minute late. |
| Read at ingested, and fail if the generation changes | Failovers break readers, and they can see what is later lost. |
| **Have the commit saved, then read** | A reader may wait for a flush. |

A writer reads its own unsaved pages from memory, so no page is ever read above durable.

## A second writer

The server's check of each append is enough for safety, with no lock at all. But then the writer that
began first is the one that fails, at `COMMIT`, and programs expect `BEGIN IMMEDIATE` to settle that. A
lock at the controller would put it on the data path. So the lock is a log entry with a lease, at one
more round trip for each writing transaction. Readers would flush each such entry, were commits not at
multiples of 100.

A conflict does not mean that a commit failed. The server may save it and die unheard, and a rival may
build on it. "Busy" would then have the program make the transfer twice. So every entry carries a random
name, and after a conflict the writer reads the saved history at its own position.

Writers do not queue. In the first run of the bank, a `NORMAL` writer that rested for 10 ms on average made
2,808 commits while two `FULL` ones made 253, since they must first save its log. [The lock has since moved to the server](sqlite-group-commit.md).

## Wrong guesses

- **That a replaced server soon finds out.** It does when it next saves. One with only readers never does,
  and a reader stayed on an old snapshot after a forced move. Connections now check their route.
- **That any cache would do for reading ahead.** `quick_cache` keeps 3% for newcomers, so a batch pushed
  itself out: a scan of 2,000 pages fetched 3,756. With half for newcomers the excess is under 5%.

## Can the check fail?

Seven bugs were planted in the extension, one at a time, and the check was run at seed 1.

| Bug | The bank | Directed tests that failed |
|---|---|---|
| `FULL` confirms once ingested | "confirmed under FULL, and is lost" | 10 |
| A writer builds on an old snapshot | "malformed" | 1 |
| The cache outlives another's commit | "malformed" | 5 |
| A merged patch is one byte short | "malformed" | 0 |
| Every conflict is called busy | passed | 1 |
| Readers read above durable | passed | 1 |
| A writer ignores that its commits were lost | passed | 1 |

The last three need a crash at one exact moment, which one round of random faults did not hit. The
directed tests hold the store's reply or pause a process to get there.

## Times

`scripts/time-sqlite`, with one server and the emulator on loopback. **The machine was busy** with
compilers and other tests, at a load average of 32 and then 45 on 32 cores, so trust the
ratios more than the times. All files were in memory: the plain file's `fsync` cost nothing, and the store
had no delay. Each figure is the median of five runs; the table is about 105 MB, and the cache 32 MB and cold.

| Milliseconds to | Plain file | Tidewell | Plain file, busier | Tidewell, busier |
|---|---|---|---|---|
| load 500,000 rows, in 10 commits under `FULL` | 644 | 1,570 | 1,430 | 2,430 |
| make a point query | 0.012 | 0.26 | 0.014 | 0.33 |
| make a point query, all in one transaction | 0.0054 | 0.072 | 0.0075 | 0.074 |
| scan the table | 57 | 478 | 77 | 865 |
| commit one row, `NORMAL` | 0.034 | 0.45 | 0.057 | 0.46 |
| commit one row, `FULL` | 0.035 | 3.3 | 0.14 | 5.1 |

A point query is a round trip for the marks, and mostly another for a leaf. A scan waits for each batch
before it asks for the next. With the store at a median of 20 ms and a p99 of 100 ms, 200 commits under `FULL`
took 56 ms each: the emulator counted two PUTs for a commit.

## A client from the document alone

`examples/python` was written from `docs/protocol.md` before its author had read the Rust client, and
worked at its first run. But the document did not give the controller's usual port, had no digest of a long
entry, for which XXH3 takes other steps, and did not spell out a route's `address`. The extension showed
two more gaps, in rules 2 and 5: what a snapshot needs, and what a conflict leaves open. All are mended.
