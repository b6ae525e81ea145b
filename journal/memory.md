# Holding a server to its memory

## The problem

The baseline took 10.1 to 10.3 GB of a budget of 8 in `peak.toml`, 3.0 of 2 in `outage.toml` and 1.4
of 0.6 in `thrash.toml`. It had given 60% of the budget to log and cache together, and let the cache
borrow whatever the log did not use.

## What we tried

A small workload with a budget of 300 MB, of which the cache had 180. One run each; resident MB after
seven seconds of reads.

| Allocator | Resident |
|---|---|
| mimalloc without huge pages | 545 to 594 |
| The same, giving memory back after 10 ms | 443 |
| The same, at once | 415 |
| mimalloc, with glibc for 64 KB and up (two settings) | 442, 504 |
| glibc | 950 |
| glibc with two arenas, and `mmap` from 128 KB | 292 |

The last is tight, but every large buffer would be a fresh mapping, and thirty threads would share two
locks. We did not measure that cost, and kept mimalloc. None of these trials was committed.

Later we counted live bytes in a short `steady.toml`: 560 to 790 MB were live while 1,150 to 1,280 were
resident. **The allocator's slack is about 500 MB,** in partly used pages of many sizes and threads.

## What there is now

- Memory is divided once. The cache cannot give borrowed memory back, because what it evicts is
  scattered and frees no whole page of the allocator's. (We reasoned this; we did not isolate it.)
- 22% and 300 MB are left undivided.
- Budgets under 5,000 MB get no huge pages, and freed memory is given back sooner.
- The server watches its resident size and shrinks the cache as that nears the budget. `scan.toml` went
  from 821 MB to 432 against 600 with this and with fewer connections to the store.

## Wrong guesses

- That huge pages were the whole story. Without them `peak.toml` still took 9.5 GB.
- That the buffers of queued disk reads were what grows under overload. Giving a read its buffer only
  when it is submitted took an overloaded 2,000 MB server from 2,640 MB to 2,451, and no further.
- That the cache could shrink to an eighth. In `steady.toml` it did, to 48 MB. Tables no longer fitted,
  each read loaded its own, the process grew to 2.1 GB of 1.5, and so the cache never grew back. It now
  keeps half.

## What was open then

[owned-memory.md](owned-memory.md) has what came of it, and replaces "What there is now".

Under more load than it can hold, a server still passes its budget, by a fifth in that test and by half
in `peak.toml` (12.0 GB, before the last two changes). Shrinking the cache then adds disk reads to a
server that is short of them. The cache and the open layers should own their memory, in large slabs,
and not take it from the allocator a page at a time.
