# Recovering from an overload

## The problem

A server that was short of cores for 40 s at the peak [never caught up](late-images.md#with-the-readers-changes). Nobody had profiled that state.

To reproduce it, give `soak.toml` `cores = 11` on a Zen 5 EPYC, where it needs about 8, and add a `busy_cores` event on all 11 from
20 to 60 s. The server gets about 4 cores meanwhile, and then has about 8 GB of late log to take beside the usual load.

## What sustained it

A temporary patch logged each turn of each job. An image job needs about 0.4 s of a core, and took 10 to 25 s. Compaction had 0.15 of
the background threads' 3.1 cores, and ranged GETs had about 1.

| Cause | Change |
|---|---|
| A read that was queued for the disk kept its file from being evicted. Those queues were 0.5 to 10 s long, and every write that needed room waited for them. So flushed layers never reached the disk, reads went to the store, and image jobs stalled. | A queued read holds its file weakly, and asks the store if the file has gone. A late write evicts small files together. |
| Log and buffers lowered the tails' limit from 2.6 to 1.4 GB. Tails were shed, and misses then read many files each. | Tails keep a third of the memory, within three quarters of the room for caches. |
| Slow reads and jobs kept what had been shed, so each review shed more, until thousands of tenants had none. | Shedding stops once the current tails are at 5/8 of the limit. |
| A tenant that had lost its tails once scanned all its deltas, however many its new tails covered. | A first job ends where the tails begin, and a second needs no scan. |
| Merges of 700 MB ran beside long image jobs, and jobs gave way when half done. | While compaction is late, those merges wait, and a job may take 60 s to finish. |
| A job had one turn of the runtime among hundreds of tasks, 16 reads of the disk beside the readers' 168, and 64 connections to the store. | While compaction is late, images and retirements keep their thread eight times as long as other tasks. Readers halve their reads in flight, and jobs' small GETs use the readers' lane. |
| Downloads of 100 to 300 MB/s brought back layers that were soon evicted or superseded. | While upkeep is late, one miss in 1,024 may start one. |
| A request that needed many files waited for as many rounds of all tenants, and kept its snapshot. | Among hundreds of tenants, a turn has several reads. |
| A few reads are always late in an overload, and up to 1 GB of memtables was kept. | After 4 s they get little of that memory, if under a quarter of the tenant's reads are late. |

## Results

Each column is **a single run** of the workload above, while builds used the same disk. The changes were not timed one by one.
The third run also has ingest threads that are tied to cores.

| From 66 to 126 s | Before | Without the first and third rows, and with a quarter of the reads in flight | All changes but the retirements' weight | All, and reads throttled |
|---|--:|--:|--:|--:|
| Flushes that missed the disk, MB/s | 17 to 302 | 186 to 426 | 8 to 44 | 0 to 38 |
| Times that tails were shed | About 1,500 | About 8,000 | 16 | 0 |
| Most GETs a second | 12,000 | 9,600 | 6,300 | 3,200 |
| Backlog at the end, GB | 26, rising | 29, rising | 22, nearly level | 7, after a peak of 12 |
| Failed reads in 130 s, millions | 21 | 25 | 23 | 27 |

**None of these runs recovered within 70 s of the fault's end.** The counts of shed tails lack those that a retirement gave up at the
hard limit, which the metric has counted only since.

On 16 Zen 3 cores, with all of them busy for 30 s, the third column's changes ran together with background threads that are tied to cores
in a shortage. In that single run the backlog peaked at 11 GB and ended at 6.3, and GETs fell from 4,600 a second to 9. So the
state drained, but reads failed for 75 s.

## The merged changes

These are single runs on 16 Zen 3 cores, with the changes to [writing](passes-over-the-wal.md) and to
[the read threads](elastic-read-threads.md) as well. The first whole soak showed that **the new rules had made a stable state of their own.**
After 160 s the backlog passed 6.5 GB, so compaction counted as late. Readers then halved their reads in flight, and the submitter lost
its core. Reads failed until the end, on a host that had become calm, and images came no faster: 160 to 180 MB/s, against 210 before.

So readers now keep their depth, and the submitter keeps its core. The two changes were not timed apart, and the host favoured the second column.

| | With the lower depth | Without it, and with the submitter's core |
|---|---|---|
| `soak`: failed reads; p99; withheld | 1.9 million; past the deadline; 69 s | 0; 2.0 ms; 28 s |
| Its images, MB/s, and its backlog, GB, at the end | 180; 6.8 | 270; 4.9 |
| `busy-cores`: failed reads; p99 afterwards; withheld | 250,000; 3.6 s; 10 s | 81,000; 5.4 ms; 3 s |

A second soak of the kept design failed no read either. It had a p99 of 24 ms, and of 716 ms in its last minute, and the host withheld up to 69 s.
`peak` had a p99 of 63 ms in its busiest phase on a calm host, which was not traced. `stall` took **8,105 MB of 8,000.**

These are 75 s of the soak at half its rates, three times in turns.

| | `1d36d9b` | `414c7aac` |
|---|---|---|
| p99, ms | 2.75; 7.47; 5.09 | 0.48; 0.50; 0.66 |
| The worst second's | 585; 979; 1,155 | 2.3; 8.8; 1.7 |
| Cores | 9.95; 9.75; 9.58 | 6.60; 6.76; 6.90 |

The following ran only with the lower depth.

| Workload | Result |
|---|---|
| `memory-1000`, `hot-restart`, `overload` | They passed. |
| `surge`, `store-down` | No read failed, but the p99 afterwards was 13 and 7.5 ms. |
| `stall` | No read failed, but it took **8,040 MB of 8,000.** |
| `memory-500` | 6,600 reads failed in its last phase. |
| `records` | No read failed. It fell behind after 36 s, and had a p99 of 1.1 s on 12.5 cores. |
| 75 s of `real-steady` | It fell behind after 20 s of its peak, and 5.3 million reads failed. |

Four writes of flushes now run at once while those are late, where two did. That was not timed by itself. With it, `records`
wrote 800 MB/s for half a minute, where its writes had fallen to 320.

## What lost

- **A fixed cost for each eviction** (`d65fec8e`), so that few large files would go in place of many small ones. In one run of
  `busy-cores`, from which the host withheld 40 s, discards still reached 385 a second, and GETs 1,000.
- **Fewer reads in flight, by itself.** It lengthened the queues that evictions waited for, and writes fell to 50 MB/s on an idle device. That is
  how the first cause was found.
- **Throttling reads** (`ef74431f`). Read threads slept four fifths of the time while the deltas overflowed the disk and background
  tasks waited for a thread. That ended the backlog, but failed the most reads. The background threads gained little, and 3 to 5 cores lay idle,
  probably because those were reserved for the sleepers again. One tenant that outruns its images could also have slowed all others for good.

## Wrong guesses

- **That cuts, loads of tails or small tenants' jobs took the background's cores.** GETs, flushes and retirements did.
- **That late reads keep most of the flushed memtables.** As much was kept once stragglers no longer counted. Retirements were probably starved too.

## What remains

- Read threads that never run out of work leave each background thread under a third of a core, and a job then waits about 100 ms for each read.
  A throttle should be tried again with the background threads tied to the cores that it frees.
- The cache stays near 3 GB until the backlog has gone, and its misses alone then exceed what the disk gives.
- About 12,000 reads wait for the disk at once. Refusing misses earlier would free their memory and their snapshots.
