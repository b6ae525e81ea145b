# Unmodified PostgreSQL runs on a file system in a tenant

## The problem

Those who want a page server mostly want it for PostgreSQL, and only SQLite ran on Tidewell. Stock
PostgreSQL has no hook for its storage, and a patched one has to be kept up for every version.

## The options

- **A FUSE file system, with `pg_wal` inside it.** This was chosen. The page server needs no change. A
  prototype of 1,100 lines passed the regression and isolation suites of 15 and 18, and lost no commit
  in 48 crashes.
- **`LD_PRELOAD`** needs no device, but still needs a daemon for PostgreSQL's processes to share. The
  server imports about 60 file functions, and one that is missed writes to a local disk silently.
- **Ingesting PostgreSQL's WAL** is unsound with a stock compute that discards its writes. Redo resets
  a row's command id, some index builds write pages before they log them, and unlogged tables have no
  WAL. It was estimated at 25,000 lines, and its commits would be no faster.
- **Posing as a synchronous standby** would spare VACUUM its waits. But PostgreSQL reports a commit
  whose wait for a standby is cancelled as a success.

None of the last three was built.

## The invariants

1. Every entry is a cut through all files, so each LSN is a state that `kill -9` could have left.
2. No cut falls inside a relation's page. That was thought to make `full_page_writes=off` safe, [which it does not](postgres-page-images.md).
3. A sync waits for the bucket only if an outsider may hear of it.
4. A written page stays in memory until it is durable, and fetches name the mount's own durable LSN.
5. A primary first makes an entry with a random name durable.
6. The mount and PostgreSQL end together.
7. Inode numbers are never reused, and garbage is dropped in batches.
8. What PostgreSQL discards at a start stays out of the tenant.

## Where it departs from the prototype

**Half a page is held back, and the cut goes on.** The kernel splits writes of 8 KB. The prototype
made no cut while any page was half written, so one slow or killed backend stopped every commit. The
first part now waits in its inode, where readers see it and cuts do not. Readers must see it, or the
kernel could cache the page's old bytes between the parts.

**Page numbers have three zones.** With `inode << 24 | block`, every file has a leaf of the server's
page table to itself, and most of PostgreSQL's files have under four blocks. The zones put the first
blocks of 32 neighbouring files in one leaf. The fixture's 1,208 pages lie in 43 leaves of 128, and
would lie in 308 without zones. An extent allocator would be denser still, but needs a
block map, a free list, and care about reuse before a drop is durable.

**A file has two lengths in blocks.** The prototype zeroed a truncated file's old blocks when it grew
again, all in one entry, which could pass the 64 MiB of an append, and never freed them otherwise. A
truncation now only lowers `valid_blocks`. The rest is garbage like a deleted file, and a hole is
filled in steps that wait for room.

**A WAL file's sync waits only for that file's writes.** Recycling a segment syncs it twice under a
lock that the backends need, and neither sync has anything to wait for.

**A new database is made locally and imported.** The label comes in the last entry, so a crash in
`initdb` or an import leaves no database, and both take one path.

**A refusal makes commits wait.** The prototype exited on any error. A full tenant or an expired token
would then lose the asynchronous commits, although the writer could have kept them.

**No setting is stored.** An export that carried `full_page_writes=off` to a local disk would be
damaged by its first power cut.

## Speed

[The manual](../docs/postgres.md#speed) has the conditions. Other work kept the machine's remaining
cores busy, and a figure without a range is from one run.

| | Goal | The first version | Now |
|---|--:|--:|--:|
| Selects from memory, against local | 1.0 | 1.0 | 0.9 to 2.0, which is noise |
| Selects that all miss, on 13 cores | 66,000 | 44,000 to 56,000 | 68,000 to 82,000 |
| Asynchronous TPC-B, against local | 0.8 | 0.39 to 0.65 | **0.46 to 0.51** |
| Durable updates | 1,200 | 1,166 to 1,197 | **1,158** to 1,220 |
| `pgbench -i`, against local | 2.5 times | 3.9 to 5.0 times | 2.3 to **2.8** times |
| A start at 10 GB, after a clean stop | 0.5 s | 0.2 to 0.3 s | 0.2 s |
| The same after a crash under asynchronous load | 2 s | 2.7 to 3.2 s | 1.3 to **2.4 s** |

Figures in bold miss their goals. Only the misses were timed in turns with the first version, whose page server was older too.
Most of the load's better ratio is the local side's: its directory was in memory at first, and is now on a disk. The starts at 10 GB
are those of the first version's program, with the old and the new `max_wal_size`. PostgreSQL 18 now gives 0.30 to 0.57 of local in
the asynchronous TPC-B, and takes 2.9 to 3.7 times as long to load.

**The guess was that the bucket or the diffs would limit writes. It was the wake-ups.** The kernel holds
a file's lock during a write, and after each write it asks for the size again at the next `lseek`. So a
file takes one round trip at a time, and PostgreSQL 15 makes three for each page that it loads. This is
the time of one write of 8 KB:

| | Microseconds |
|---|--:|
| Four threads that sleep | 77 to 100 |
| The same, all pinned to the writer's core | 13 |
| Four threads, of which one polls for 150 µs after a write | 39 to 41 |
| Two threads, likewise | 27 to 30 |
| One thread, likewise | 22 to 28 |

The polling alone took the asynchronous TPC-B from 8,500 to 12,700 a second, and `pgbench -i` from 24 to
17 s. A thread that sleeps is still woken for each request, at the writer's expense, so fewer threads
suit writes. Misses want more:

| Threads for the kernel, and for fetches | Misses a second | Asynchronous TPC-B |
|---|--:|--:|
| 1 and 2 | 23,800 | 15,500 |
| 2 and 2 | 34,200 | 12,900 |
| 3 and 3 | 38,500 | 13,200 |
| 4 and 4 | 39,500 | |
| 4 and 1 | 26,400 | |

Polling after reads gained nothing. Under the misses half of the cores were idle, since each select
waits for seven wake-ups in turn.

**A miss is now one task, on the first of three lanes that has room,** and two threads take the kernel's requests. Before,
a fetch and its reply were two tasks, on the lane of one of three such threads. These are three alternating runs on a machine that was
far too busy for its rates to mean much, so the counts decided:

| For each select that misses | The mount's CPU, in µs | Its sleeps | Selects a second |
|---|--:|--:|--:|
| Before | 46 to 54 | 1.45 | 16,800 to 22,000 |
| One task, on the least busy lane, and three threads | 42 to 50 | 1.23 | 17,200 to 23,400 |
| **One task, on the first lane with room, and two threads** | 42 to 44 | 1.03 | 22,700 to 25,900 |
| The same, with threads and lanes that poll for 150 µs | 54 to 63 | 0.63 | 13,100 to 20,900 |

Commit `ac0e0ae9` has all the variants. Polling was not compared on an idle machine. A first comparison there seemed to show a gain
of 20% for the new design, but its build had failed, and both sides were the old program. That one program gave 21,000 to 62,000
selects a second, depending on the host's other guests, so distrust any difference between single runs.

**`commit_delay` nearly doubles the durable updates,** from 646 a second. PostgreSQL has one sync of its
WAL in flight, so without a delay its clients form two groups that take turns.

**Frequent checkpoints are cheap.** With `max_wal_size=1GB`, the load took 15.9 s against 16.4, and the
asynchronous TPC-B gave 11,800 against 12,900. But a start after only 4 s of that load took 2.2 to 2.3 s
against 1.5 to 1.6, and the gap grows with the time under load. So the supervisor needs no connection of
its own to ask for checkpoints.

At 10.7 GB, a start after 6 s of that load took 2.7 to 3.2 s with `max_wal_size=64MB`, and 1.3 to 2.4 s with 32 MB, which is the least
that PostgreSQL allows. Redo replays about 14 MB a second, and spends two thirds of its time in the kernel. The smaller size cost the
asynchronous TPC-B nothing that three noisy pairs could show, and the load 7% in one run.

**A load waits for syncs and for round trips in about equal parts.** Of 13.7 s at scale 40, where a directory in memory took 3.7 s,
the backend waited 38% of the time for the WAL. It syncs 3.5 times for each segment, and each sync waits for the commit in flight
and then for its own. The other 5 s are 240,000 round trips to the mount. These settings were tried with the first version at scale 20, once each:

| Setting | Seconds |
|---|--:|
| The defaults | 6.3 to 7.6 |
| `wal_buffers` of 512 kB to 4 MB, so that the WAL is sent earlier | 6.9 to 8.1 |
| `max_wal_size=1GB` | 7.4 |
| `wal_writer_delay` of 10 or 40 ms | 5.6 to 6.5 |

The last helps, but would multiply the PUTs of asynchronous commits, so it is not the default. A more eager background writer did
nothing for the asynchronous TPC-B, in which half of the backends wait for the lock of the one file that they all write.

**What is left.** FUSE over `io_uring` answers on the caller's core, which is the 13 µs above. It is off
by default in the kernel, and `fuser` lacks it. Threads that take the kernel's requests and fetch on one
event loop would save a miss one wake-up.

The kernel's write-back cache would remove the round trips, and so most of what the load and the asynchronous TPC-B lack. It writes
halves of pages back, but `fsync` holds the file's lock, so the mount could set a file's writes aside until one arrives. What remains
unsolved is a backend that is killed between the halves: nothing would tell the mount, unless every database had checksums.

## Checks

The regression and isolation suites pass on 15.18 (217 and 115 tests) and on 18.6 (231 and 122), and so
does `pg_amcheck` after a crash that follows them.

Four runs of 54 rounds of crashes lost none of 16,140 noted commits, and passed `pg_amcheck` after each
round. After the changes to misses, flushes and drops, so did two runs of 204 rounds, with 32,798 commits. With `synchronous_commit=off`, the same test reports a lost commit. An earlier run failed in its
84th round, because a killed command had left its directory. `rm -r` gives up on a directory when a file
in it vanishes, as PostgreSQL's socket does, so it is now `rm -rf`.

Ten bugs were planted in the volume, the tree and the files, and the tests caught nine. The tenth used a
dropped page that was still in memory as the base of a patch, and now has a test of its own.

## What went wrong

The first round of crashes hung after it had killed the postmaster. The assumption was that the
backends would notice and end. One panicked on the vanished mount while it held the WAL's lock, and two
others waited for that lock for ever, since only a postmaster ends such waits. The supervisor now
kills what a postmaster leaves.

A killed command sometimes left its mount. With `auto_unmount`, `fusermount3` opens the mount when its
parent has gone, and unmounts only on `ENOTCONN`. A request that is under way while the connection closes
gets `ECONNABORTED` instead, as PostgreSQL's own did, which is the likely cause. A shell that waits on a
pipe now unmounts without looking, and removes the directory too.
