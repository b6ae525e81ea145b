# Readers of the log take no lock

This is the change after which the peak first passed. The figures are single runs of `peak.toml` without its last phase, on
a virtual machine with 32 Intel cores whose host was shared.

## The problem

With [the disk](sharing-the-disk.md) no longer saturated, the peak held, at a p99 of 4.4 to 4.6 ms. We wrote out every read
that took over 1 ms. More than half fell in some seventy bins of 20 ms, in which the busiest tenants were as slow as the rest,
though all their pages were in memory. So the whole server was stopping.

A preloaded library then logged each wait of over 1 ms on a reader's thread, with its stack. In 30 s:

| Waiting for | Times | In all | Longest |
|---|---|---|---|
| **A part of an open layer** | 1,930 | 4.9 s | 30 ms |
| The kernel to take a read of the disk | 166 | 0.8 s | 32 ms |
| A shard of the cache | 136 | 0.3 s | 8.5 ms |
| The ledger | 29 | 0.08 s | 4 ms |

A writer held a part's lock for 32 records, which is microseconds. But if the kernel stops it there, for a tick of 4 ms or a slow
page fault, every reader soon meets the busiest tenant and stops too. We did not find out which of the two it mostly was.

## The options

- **Sixteen parts with a lock each** is what there was, up to `802bc59`. More parts only change how soon every reader has met the
  locked one.
- **Keeping background work off the log's cores** had [already lost](peak.md), and does nothing about page faults.
- **An immutable index for each append** was rejected on paper: a read would search hundreds of them.
- **One writer, and readers that take no lock.** Chosen.

Everything is atomic words in an arena that only grows: records, each page's list of versions, and a hash table of pages. Readers
copy a record out word by word, so there is no data race to reason about. The one unsafe line views a chunk as words.

| | Locks | No locks |
|---|---|---|
| p99 in the peak | 4.58 ms | **0.73 ms** |
| Reads over 1 ms, of 9 million | 304,000 | 46,000 |
| Readers' long waits for an open layer | 4.9 s | None |

The lists of versions now lie in chunks too, as [owned-memory.md](owned-memory.md) had asked.

## Wrong guesses

- That the disk's interrupts were the stall. They all land on one of the log's cores, and its `ksoftirqd` had used 16 minutes. During
  a peak it ran and waited for 1 to 4% of the time.
- That a short hold of a lock is a safe one. What counts is the share of the time that it is held, times how often its holder is stopped.

## What is left

The cache's shards and the ledger still have locks, which cost readers 0.15 to 0.25 s of such waits in a peak.
