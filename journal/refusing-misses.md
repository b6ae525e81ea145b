# Misses are refused before they begin

## The problem

At `7df73c89` a miss that found its tenant behind at the disk [waited in its connection](queues-under-overload.md#3-reads-held-their-buffers-while-they-waited-for-the-disk)
for up to 2 s. It was charged to the budget of the reads that wait for the processor. An overload filled that budget, and any
hit that arrived behind another read was then refused. A soak of 100 s refused 387,000 requests for that budget, and failed 430,000 reads.

The client made it worse. Each refusal halves its limit on old reads, and those went newest first. So a hit that had been
held up for 25 ms waited behind the retries of misses, one at a time.

Without `io_uring` there was no such queue, and [a stopgap](fixed-pools.md#a-backlog-on-the-pool-of-threads) with two timers ordered the pool's reads.

## The design

The connection's queues for the disk are gone, and so is the stopgap. A ring and the pool have the same `MissQueue`, which times
the disk while it has a queue. A request that needs the disk begins only if its tenant's turn would come in time. A burst has the whole
of its deadline, counted from when the queue was last empty, and a queue that outlasts that has 100 ms. CoDel makes the same distinction.
In the client, old reads that have been refused go after those that have not.

## Results

This is [`slow-misses.toml`](../bench/workloads/slow-misses.toml), with three of the tool's threads. For 25 s its misses are three to four times
what the disk gives, and then 80% of it. Each column is one run. **The host withheld 1.4 to 2.4 cores in the first and none in the second,** so
compare the counts and not the medians. The second is a debug build.

| | `7df73c89` | Now |
|---|--:|--:|
| Requests refused a second for the queue's budget, hits among them | 5,000 to 11,000 | 0 |
| Reads answered a second, late in the overload | 56,000 | 57,000 |
| Reads failed in it, of 1.88 million | 526,000 | 529,000 |
| Median in it, ms | 1.05 | 0.13 |
| Reads failed afterwards | 868 | 0 |
| p99 of the 15 s afterwards, ms | 7,800 | 930 |

**No more reads are answered during the overload.** The disk was as busy before, and a client with time to spare retried the hits.

Two more workloads passed, in one run each of that debug build. In `restart-in-outage.toml`, about 220,000 reads waited for the server, and it answered them
in 4.5 s beside 40,000 new ones a second. The load tool was late meanwhile, and was probably the limit. `waves.toml` had a p99 of 1.2 ms in its worst wave.

## The options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A budget of its own for the misses that wait | It frees the hits, but keeps two queues in a row and a backlog of 2 s, and does nothing for the pool. |
| Refusing while the oldest queued read is late | The signal comes a whole queue too late. At ten times the disk's speed it admits a second of work, and then refuses everything for a second. |
| Dropping late reads from the disk's queue | A request of many pages or layers would lose the reads that it has had. |
| Sending the excess to the store | It would absorb a few thousand misses a second. But GETs [take the cores that compaction needs](recovering-from-overload.md), just when it is late. |

## A disk that crawls

The watchdog called a disk stalled only if *no* earlier call ended. It now times the oldest 48 together, and a write as a whole.
`slow_disk_refuses_reads.py` then had all its 1,000 reads answered. `slow_disk_stops_appends.py` had no append refused in 100 s, but its
tenant was slowed from 50 commits a second to between 13 and 47. The merges of its inline layers waited for writes that took under 4 s.
They now write behind, as flushes do, and it kept 46 to 49 commits a second. Each figure is from one run. Other jobs still wait for up to 4 s an extent.

## Wrong guesses

- **That a late miss costs more reads of the disk.** It stayed at 1.0 in every run. A page that is cold is seldom given a new base meanwhile.
- **That the server caused the medians of seconds.** In both runs where we saw one, it followed the load tool's own lateness. The tool sends
  its backlog oldest first, so every read is then of history. A profile of the client with thousands of reads open had no hot spot.

## What it costs

A read that has begun takes about 12 KB where one that had not took 400 bytes. So a burst is now bounded by its caller's share of the
budget for active reads, which is about 1,300 pages on a server of 500 MB and 5,000 on a large one. The client library retries the rest.
