# Measurements of the engine before bases and tails

These runs are of earlier commits. [The manual](../docs/performance.md) has the current figures.
Both machines are virtual, with 32 cores, on shared hosts. From [The peak](#the-peak) on, a figure is from
`34f0098` unless it says otherwise. Every run had a new seed, and all runs are shown, in order. Bold misses a bound.
No answer was wrong in any run.

## With numbered indexes

These runs are of `scripts/workloads`, on 32 AMD EPYC cores. No answer was wrong, and each workload
misses its bounds.

| Workload | Figure | Runs |
|---|---|---|
| `peak` | Failed reads | **310,000**, 0, 0 |
| | p99 in the peak, ms (1) | **-, 1,551, 474** |
| | Cores in the peak, of 16 | 13.6, 13.9, 13.5 |
| `soak@0.5` | p99, ms (1); failed reads; cores | **3.7**; 0; 9.3 |
| `hot-restart` | p99 before the crash, ms | 0.26, 0.26, 0.24 |
| | Seconds until it is served again (3) | 1.7, 1.7, 1.7 |
| | Failed reads | **44,000, 62,000, 55,000** |
| | p99 of the last phase, ms (2) | **26, 108, 57** |
| | Memory, MB (2,000) | 1,141, 1,235, 1,156 |

## What the fixes cost

**On the slower machine, which is the AMD one, the server no longer held the peak in any of three runs.** `b87f49a` held it in two, and met every bound in one.
The two commits took turns. The faster machine was not tried.

| `peak.toml` | `b87f49a` | `2918d04` |
|---|---|---|
| Millions of reads that failed | **3.7**, 0, 0 | **0.6, 1.0, 3.7** |
| p99 in the peak, ms (1) | **-, 2.9**, 0.89 | **-, -, -** |
| Median, ms | 167, 0.20, 0.15 | 0.29, 0.47, 3.1 |
| Cores, of 16 | 13.8, 12.9, 12.3 | 13.7, 14.0, 13.8 |
| Memory, MB (8,000) | 7,703, 7,599, 7,616 | 7,612, 7,619, 7,679 |
| Seconds that the cores waited for the host | 172, 55, 2 | 51, 31, 169 |

The same was repeated at `545f93c`, on another machine of that kind, with `outage.toml` beside it. There `b87f49a` also missed the peak's bounds, but failed no read.
**`outage.toml` now misses its bound in every run.** No answer was wrong in any of these runs.
Its late reads [wait for the log of writers that are held](#why-outagetoml-misses-its-bound).

| Workload | Figure | `b87f49a` | `545f93c` |
|---|---|---|---|
| `peak.toml` | Millions of reads that failed (0) | 0, 0, 0 | 0, **3.2, 1.2** |
| | p99 in the peak, ms (1) | **1.4, 29, 43** | **2,740, -, -** |
| | Cores, of 16 | 12.7, 13.7, 13.8 | 13.8, 14.3, 14.0 |
| | Memory, MB (8,000) | 7,650, 7,651, 7,621 | 7,624, 7,657, 7,626 |
| `outage.toml` | Reads that failed (0) | 0, 0, 0 | 0, 0, 0 |
| | p99 of the local tenants, ms (2) | 0.35, 0.33, 0.33 | **14,765, 15,426, 15,136** |
| | Durable lag once healed, s (60) | 45, 45, 45 | 44, 44, 44 |
| | Memory, MB (2,000) | 1,871, 1,872, 1,876 | 1,929, 1,938, 1,938 |
| Both | Seconds that the cores waited for the host | 4, 32, 34 | 3, 62, 45 |

A dash means that over 1% never came. We have not measured which fix costs most. These are known to add work or time:

- Images [are no longer made from kept pages](bugs/a-wrong-cached-page-became-durable.md#what-it-cost), so `alone.toml` fails a quarter of its reads on that machine.
- Each read of the disk [goes through a worker of the kernel](bugs/read-threads-slept-in-the-kernel.md).
- Each commit writes a floor marker, which is one more round trip to the store.
- Every frame has two [checksums](../docs/protocol.md#checksums), which cost each side about 0.14 µs for a
  read of one page. That was measured in a loop, and not in these runs.
- [The serving lease](serving-lease.md) adds 2.1 s to a restart and to a failover.
- Log [no longer spills to the disk](bugs/uploads-were-read-from-the-disk.md#what-it-cost), so writers are held sooner in an outage of the store.

**`restart.toml` now misses its bound in every run,** mostly by the lease's wait. The other three workloads below passed all their runs.
These runs also took turns on the AMD machine. In the first run of `e72a7db`, the cores waited 447 s for the host, and in the others under 30 s.

| Workload | Figure | `b87f49a` | `e72a7db` |
|---|---|---|---|
| `restart.toml` | `served_s` (3) | 2.7, 2.5, 2.6 | **7.4, 5.3, 5.4** |
| | Reads that failed (0) | 0, 0, 0 | **67,501**, 0, 0 |
| `takeover.toml` | `served_s` (10) | 6.1, 7.0, 6.7 | 9.0, 8.8, 8.9 |
| `stampede.toml` | `served_s` | 0.35, 0.36, 0.36 | 0.39, 0.37, 0.39 |
| | GETs | 12, 12, 12 | 12, 12, 12 |
| `thrash.toml` | Median read of the wide tenants, ms | 0.25, 0.26, 0.28 | 0.29, 0.33, 0.31 |
| | A neighbour's p99, ms | 0.29, 0.30, 0.32 | 0.34, 0.40, 0.36 |
| All four | Seconds of processor time, with the load tool's | 1,746, 1,727, 1,676 | 2,011, 1,956, 1,957 |

Three of them were repeated at `b526380`, in the same way. No read failed, and only `restart.toml` missed a bound.

| Workload | Figure | `b87f49a` | `b526380` |
|---|---|---|---|
| `restart.toml` | `served_s` (3) | 2.3, 2.6, 2.99 | **5.0, 5.3, 5.2** |
| `takeover.toml` | `served_s` (10) | 6.9, 7.2, 7.7 | 8.7, 8.6, 8.7 |
| `stampede.toml` | `served_s` (1) | 0.35, 0.36, 0.35 | 0.38, 0.40, 0.36 |
| All three | Seconds of processor time, with the load tool's | 1,059, 1,084, 1,114 | 1,285, 1,268, 1,323 |

### Why `outage.toml` misses its bound

The workload reads each tenant at the position that was due 100 ms earlier, whether or not the server has taken that log. Its outage leaves more log than fits in memory, so the
largest writers [are held](bugs/uploads-were-read-from-the-disk.md#what-it-cost), and the reads of their newest positions wait until the store is back.

We traced that on a copy with a tenth of the reads, the log and the pages, and a server of 500 MB, which has a tenth of the memory for log. Two groups were added. One read the same tenants
22 s behind (`tenants_of` and `lag_ms`), at positions from before the outage. The other read tenants that took no log. These are four seeds on a debug build and a busy machine, where
any read could take some milliseconds, so only the large differences count. No read failed.

| p99 from the 8th to the 19th second of the outage, ms | Runs |
|---|---|
| Lag of ingest | 12,198, 12,542, 12,378, 13,066 |
| Reads of the newest positions | 12,941, 12,797, 13,614, 13,928 |
| Reads of the same tenants at earlier positions | 7, 8, 18, 18 |
| Reads of the tenants that took no log | 7, 7, 16, 18 |

The trace also showed a bug: the waiting reads [got a few reads of earlier positions refused](bugs/reads-that-waited-for-log-shut-out-local-reads.md), which then took 5 to 7 s. The table is from after its fix,
and none of those reads took over 100 ms. `outage.toml` itself has not been timed since.

## Recovery from overloads

`scripts/check-recovery` offers a light load before a workload and for 50 s after it. That is half of the workload's last phase, and for `disk.toml` all of it.
A server that has recovered fails no read in the last 10 s. These are all the runs, on the AMD machine, and most shared it with compilers and tests.

| Workload | Cores for the light load beforehand, of 16 | Reads that failed at the end, `4025ed5` | The same, `485c7ee` |
|---|--:|--:|--:|
| `surge.toml` | 6.1 to 6.5 | **27%, 18%** | None |
| `busy-cores.toml` | 6.7 to 7.2 | **18%** | None |
| `busy-disk.toml` | 7.4 | Not run | None |
| `store-down.toml` | 6.7 | Not run | **3%** |
| `disk.toml` | 5.9 | Not run | **16%** |
| `soak.toml` | | Not run | Not run |

The peak itself is a lack of capacity there. What followed it at `4025ed5` was a lasting state, in which
[merges kept the busiest tenants from their images](bugs/merges-kept-a-tenant-from-its-images.md). The last two failures are a known issue, and have not been traced.
A server that has recovered still takes 9 to 10 cores for the light load, with compactions waiting.

An earlier run of `busy-cores.toml` at `485c7ee` failed 72% of its last reads, having outgrown the workload's bound on the emulated store. The script now allows for what its own phases write.
An independent review found the 20 GB that these runs were allowed to be more than the log of those phases, which is 17.5 GB, or 5.4 GB for `disk.toml`, so the script now adds just that log, and still fails a run that outgrows the sum.

## The present code

### On the Intel machine

These runs are of `6394a6c`. The server had 16 of the 32 cores, and the host withheld none.

| Workload | Figure (bound) | Every run |
|---|---|---|
| `peak.toml` | p99, ms (1) | 0.48, 0.43, 0.44 |
| | In its worst second (10) | 1.8, 0.59, 0.60 |
| | p99 of reads that needed the store (300) | 125, 129, 134 |
| | Cores (10) | 9.1, 8.5, 8.8 |
| | Memory, MB (8,000) | 7,621, 7,643, 7,610 |
| The same with a connection for each tenant and TLS | p99, ms (1); cores | **1.22**; 10.5 |
| The same at `--scale 1.25`, pooled | p99, ms (1); in its worst second (10) | 0.62; **17** |
| `stall.toml` | p99 from 6 s after the pause, ms (1) | 0.38, 0.40, 0.36 |
| | Memory, MB (8,000) | 7,846, 7,867, 7,788 |
| `surge.toml` | p99 afterwards, ms (1) | 0.45, 0.59, 0.48 |
| `busy-cores.toml` | The same | 0.45, 0.40 |
| `store-down.toml` | The same | 0.44, 0.58 |
| `busy-disk.toml` | The same | 0.42 |
| `disk.toml` | p99 before and after the overload, ms (2) | 0.59 and 1.32 |
| | Cores (4) | 3.35 |
| `four-cores.toml` | Fall in throughput at twice the capacity, % (10); p99 afterwards, ms (2) | 1; **2.6** |
| `flood-neighbour.toml` | Calm p99 beside hits, misses and history, ms (2) | 0.29, 1.2 and **3.1** |
| `scan-neighbour.toml` | Calm p99, ms (2) | **3.9** |
| `records.toml` | p99, ms (1); cores (11) | **221**; **13.7** |
| `real.toml` | Millions of reads failed (0) | **9.3** |
| `soak.toml` | The same | **31** |

No read failed in any row above `real.toml`, apart from the excess of a flood or of an overload. This machine answers all 600,000 reads a second of
`surge.toml`, so that workload does not overload it.

**`soak.toml` holds for about 110 s and then collapses.** The disk always counts as busy at the peak, so compaction is put off,
and wrote only about 40 MB/s. The disk reads for each miss rose from 1.03 to 1.6, and then thousands of reads a second needed the
store. Once all 16 cores were in use, compaction throttled the busiest tenants, and the server never caught up.
`real.toml` reaches the same state after about 20 s, because it needs all the cores from the start.

**Answered against offered load.** `sweep.toml` gives a server two cores. With `--scale 1.6` its answers fell by 4% at 2.9 times
its capacity, and with `--scale 2.4` by 6% at 4.5 times. The goal is at most 10% at four times. Neither run passed: the first
offered too little, and in the second the load tool was 21 ms late, against a bound of 20.

![Answered against offered reads](../docs/plots/sweep.svg)

### On the AMD machine

The same work takes about half as much processor time again there, so the peak needs 13 of the 16 cores. Its host also withheld
cores, and the tables give that time for each run, setup included. `aa86afa` is the present code before
[one change to the reclaiming of memory](queues-under-overload.md#7-ingest-waited-for-the-cache-to-shrink). It took
turns with `ccf4777`, the last commit before the redesign.

| `peak.toml` | Goal | `ccf4777` | `aa86afa` |
|---|---|---|---|
| Core-seconds withheld | | 2, 87, 86 | 26, 111, 13 |
| Millions of reads failed | 0 | 0, **1.6, 1.3** | 0, **4.1**, 0 |
| p99 in the peak, ms | 1 | **123, over 1% failed twice** | **54, over 1% failed, 1.57** |
| Cores | 10 | **12.5, 12.4, 12.3** | **12.8, 13.3, 12.7** |
| Memory, MB | 8,000 | 7,816, **8,310, 8,393** | 7,760, 7,799, 7,737 |

**On this machine the present code is no faster at the peak than `ccf4777`,** and in the most starved run it failed more reads.
It does keep to its memory budget.

| `stall.toml` | Goal | `aa86afa` | `6394a6c` |
|---|---|---|---|
| Withheld | | 112, 37, 27 core-seconds | Up to 10 cores; none |
| Millions of reads failed | 0 | **1.7**, 0, 0 | **2.1**, 0 |
| p99 afterwards, ms | 1 | **Over 1% failed, 2.5, 14** | **Over 1% failed**, 0.84 |

These workloads ran once each at `6394a6c`. **The first four, which recover on the Intel machine, do not recover here.**

| Workload | Core-seconds withheld | Result |
|---|--:|---|
| `surge.toml` | 99 | **1.9 million** reads failed afterwards |
| `busy-cores.toml` | 2 | **632,000** reads failed, and 201,000 in the last phase |
| `store-down.toml` | 9 | **293,000**, and 32,000 |
| `busy-disk.toml` | 9 | **1.3 million**, and 212,000 |
| `disk.toml` | 0 | A p99 of 1.3 ms on **5.7** cores, and **61,000** reads failed after the overload |
| `ceiling.toml` | 0 | Passed, with a p99 of 0.40 ms |
| `four-cores.toml` | 0 | Passed; the throughput fell by 6% at 2.9 times the capacity |
| `flood-neighbour.toml` | 0 | A calm p99 of **2.4**, 1.7 and **3.1** ms |
| `scan-neighbour.toml` | 0 | A calm p99 of **4.8** ms |

No run of `6394a6c` on either machine passed its memory budget. [charging-memory.md](charging-memory.md) has the small
budgets. The other workloads have not been run at this commit.

### What the work costs

| | At `ccf4777` | Aim | Now |
|---|---|---|---|
| Processor time for a hit, one page a request | 23 to 29 µs | 15; 25 with a connection for each tenant | [10 to 12; 12 to 17](packed-pages.md) on 4 cores at 100,000 a second, and 16 to 18; 20 to 23 at 40,000 |
| The same for a read from the disk | 54 to 110 µs | 30 | **43** on the Intel machine, where 85% of those reads missed |
| Disk reads for a miss at the tip, with log arriving | 1.7 | 1.1 | 1.02 to 1.08 for 50 s, and then **1.4** as records outgrow their cache |
| Processor time for a small record, compaction included | 2.4 µs | 1 | **1.9** on the Intel machine |
| Memory that is neither cache nor log, of 8 GB | 1.5 GB | 0.5 | 0.3 to 0.4, and **1.0** after a pause |
| Block indexes of 2 TB of images | 10 GB or more | 4 bytes a page | [1.6 GB](compact-block-index.md) |
| Bytes on the wire at the peak | 19.7 Gbit/s | 12 | 11.0, and **13.5** on rows |

The first column is from AMD machines, so the Intel figures flatter the change. On the Intel machine,
`tidewell bench limits` gave 81,000 random reads and 2,300 MB of writes a second, and 2.7 million answers a second over loopback.

## Overload and recovery

These runs are of `dcd28da`, the first version of the redesign. On the AMD machine it took turns with `ccf4777`, the last commit before the redesign.

| `peak.toml` | Goal | `ccf4777` | `dcd28da` |
|---|---|---|---|
| Reads failed | 0 | 0, 0, 0 | 0, 0, 0 |
| p99 in the peak, ms | 1 | **192, 1.28, 1.65** | **1.17, 1,397, 10.2** |
| In its worst second | 10 | **347**, 2.2, **71** | 2.6, **7,537, 428** |
| p99 afterwards | 1 | **1.11**, 0.99, 0.96 | 0.69, **206**, 0.84 |
| p99 of the log's lag, ms | 100 | **336**, 27, 25 | 26, 82, 33 |
| p99 of reads that needed the store, ms | 300 | 132, 138, 133 | 133, 146, 130 |
| Memory, MB | 8,000 | 7,812, 7,817, 7,814 | 7,597, 7,895, 7,780 |
| Seconds that the cores waited for the host | | 1.4, 2.2, 4.4 | 0.7, 22.7, 3.3 |

The redesign has not made the peak faster, and its median run is slower. Neither commit passed.

| `stall.toml` | Goal | `ccf4777` | `dcd28da` |
|---|---|---|---|
| Thousands of reads failed | 0 | **2,200, 1,092, 1,059** | **109, 149, 176** |
| p99 afterwards, ms | 1 | **Over 1% failed in each run** | **23, 40, 152** |
| p99 of the log's lag afterwards, ms | 100 | **Over 1% never came in two runs; 6,361** | 19, 22, 27 |
| Memory, MB | 8,000 | **8,914, 9,481, 9,232** | **8,320, 8,347, 8,278** |

The old server stayed collapsed after the pause. The new one recovers under load, but too slowly to pass.

**Answered against offered load.** `sweep.toml` ran three times on a server with 2 cores. The answers rose to 200,000,
229,000 and 200,000 a second. At 560,000 offered, which is 2.5 to 2.8 times that, they had fallen by **31%, 37% and
34%**, where the goal is a tenth at four times. The machine was not quiet, since a fault test ran on its other cores.
On machines of 8 cores the load tool itself fell a second behind, so those runs are not shown.

**On small machines.** Each of these runs had a virtual machine of 8 cores, which the server shared with the load tool
and the store. The first five workloads are new, and were not run with the old code. The tool may have been short of
cores in them, as it was for `sweep.toml`.

| Workload | Figure (bound) | Three runs |
|---|---|---|
| `four-cores.toml` | Fall in throughput at four times the capacity, % (10) | **86, 85, 84** |
| | Reads failed afterwards (0) | **110,290, 98,898, 117,792** |
| `flood-neighbour.toml` | Calm tenants' reads failed (0) | **129,569, 16,917, 163,920** |
| `scan-neighbour.toml` | Calm tenants' p99, ms (2) | **32, 396, 201** |
| | Memory, MB (1,000) | **1,036, 1,002, 1,045** |
| `memory-500.toml` | Memory, MB (500) | **902, 1,191, 818** |
| | Reads failed afterwards (0) | **35,621, 49,002, 55,034** |
| `memory-1000.toml` | Memory, MB (1,000) | **1,158, 1,088, 1,069** |
| `outage.toml` | p99 of local reads, ms (2) | 0.69, **8.7**, 1.9 |
| `idle.toml` | Cores (0.05) | 0.047, 0.032, **0.050** |
| `thrash.toml` | The neighbour's p99, ms (2) | 0.40, 0.84, 1.2 |
| `takeover.toml` | Served after, s (10) | 6.4, 6.1, 5.6 |
| `takeover-busy.toml` | Served after, s (10) | 5.6, 5.4, 6.3 |
| `steady.toml` | Late p99 at the tip, ms (1) | 0.55, **6.8**, 0.74 |
| | In the past (300) | 54, 55, 49 |
| | In the bucket, MB (6,000) | 3,478, 3,560, 3,162 |

Memory has since been [charged before it is allocated](charging-memory.md). `memory-1000.toml` then passed
with 949, 960 and 957 MB. `memory-500.toml` took 471 to 484 MB in five runs and **502** in one, and still fails reads
afterwards. `idle.toml` took 0.039 cores.

Since log [no longer spills to the disk](bugs/uploads-were-read-from-the-disk.md#what-it-cost), `outage.toml` **fails reads:** its server
has too little memory for the log of that outage, and holds its busiest tenants back. With 4,000 MB none failed.

The rows from `outage.toml` on are all worse than [before the redesign](#on-small-machines), though those runs did not
take turns with these. Reads of the past in `steady.toml` had a p99 of about 1 ms then; we have not found why they now
take as long as a read from the store.
`chains`, `compaction`, `partial`, `moving`, `scan` and `smoke` passed three runs of three.
`surge`, `busy-cores`, `busy-disk`, `store-down`, `bulk-outage`, `compaction-backlog` and the other workloads for large
machines have not been run at this commit.

## The peak

| `peak.toml` | Goal | Intel | Intel, a connection a tenant | AMD |
|---|---|---|---|---|
| p99 in the peak, ms | 1 | **1.05**, 0.86, 0.77 | **Collapsed**, 0.94, **1.05** | **1.17, collapsed, collapsed** |
| In its worst second | 10 | 2.8, 2.1, 8.9 | **-**, 3.7, 4.3 | 1.4, **-**, **-** |
| Median | | 0.11, 0.09, 0.09 | 0.35, 0.10, 0.09 | 0.17, 1.3, 1,585 |
| p99 afterwards | 1 | 0.92, 0.83, 0.72 | **-**, 0.99, **1.08** | **1.17**, **-**, **-** |
| Millions failed in the run | 0 | 0 | **3.5**, 0, 0 | 0, **3.5, 7.2** |
| p99 of the log's lag, ms | 100 | 30, 36, 29 | 48, 27, 26 | 26, **-**, **-** |
| p99 of reads that needed the store, ms | 300 | 135, 120, 136 | **2,421**, 125, 120 | 130, 217, **640** |
| Memory, MB | 8,000 | 7,809, 7,825, 7,783 | **8,335**, 7,821, 7,818 | 7,812, **8,215, 8,410** |
| Cores, of 16 | | 10.0, 9.9, 9.9 | 12.1, 10.5, 10.2 | |
| Seconds that the cores waited for the host | | | | 4, 46, 1,075 |

A dash means that over 1% never came. The waits for the host include the two workloads that followed each run. The worst of the runs in the first column:

![The wait, the log and memory through the peak](../docs/plots/peak.svg)

**The disk binds.** One read in nine needs it, 30,000 to 45,000 times a second beside 200 MB/s of writes, where `fio` held 44,000 beside 330 at a p99 of 0.5 ms.

**Why it collapsed.** Once reads or log are a few hundred milliseconds late, kept pages have moved past them, so they need files, and the busiest tenants' newest files are
[only in the store](files-nobody-reads.md). That makes them later still. The first run on a newly started AMD machine, whose memory is slow until it has been touched, did so too.

`a3e1fb2` had given 0.53, 0.72 and 0.58 ms on the Intel machine when its host was calmer. So we had the code from before the last changes take turns with this, without the last phase or link-time optimisation:

| | `66c5d94` | `34f0098` |
|---|---|---|
| p99, ms | 1.14, 1.98, 3.14 | 1.16, 0.85, 0.96 |
| Cores | 11.5, 12.5, 13.3 | 10.8, 11.0, 11.0 |
| Written to the disk, GB | 8.9, 9.0, 8.9 | 5.9, 5.9, 5.9 |

## Other workloads

| Workload | Figure (bound) | Intel | AMD |
|---|---|---|---|
| `ceiling.toml` | p99 at a million reads/s, ms (1) | 0.23, 0.18, 0.23 | 0.45, 0.68, **collapsed** |
| | With TLS and tokens, on 9.5 cores and not 7 | **1.07** | |
| `sustained.toml` | Late p99, ms (1) | 0.19 | |
| `alone.toml` | p99, ms (1) | 0.36, **216** | |
| `neighbour.toml` | Calm p99 beside reads, ms (2) | 1.2, 1.0, 1.3 | |
| | Beside log (2) | 1.5, 1.4, 1.4 | |
| `overload.toml` | p99 afterwards, ms (2) | 0.79, 0.47, 0.36 | |
| | Thousands answered a second, of 600 (270) | 483, 600, 576 | |
| `shapes.toml` | p99 of flat reads, of what was just written, of chains, ms (1) | 0.38, 0.42, **1.001** | |
| `killed.toml` | Served after, s (10) | **12.0, 11.7, 11.9** | |
| | Reads failed | 40, 54, 828,000 | |

The third AMD run had the starved host. In the slow run of `alone.toml` the log was 0.3 s late, and we do not know why. The Intel machine can nearly answer all of `overload.toml`, so
that is no test of twice its best. On an AMD machine, `a5aa3a8` passed it and `neighbour.toml` in one run of two each, and missed with 2.06 and 2.07 ms.
`cost.toml` passed once on the Intel machine just before `a5aa3a8`, with $2,998 a month for requests (4,600). Floor markers have since [added an estimated $1,150 or more](bugs/rollback-unnoticed-without-floors.md#what-it-cost).
[journal/recovery-runs.md](recovery-runs.md) has stampedes, restarts and failovers, with their misses.

`killed.toml` loses a server at half the peak, on servers of half the size, since three must fit one machine. The survivors need about 30 s to work off what has piled up.
It had been served after 8.3 s at `a3e1fb2` and 10.5 before, in one run each. `66c5d94` now took 10.4 s, so the last changes may have cost over a second. Leaving the background on all cores changed nothing.

![The wait and the answers as a server dies](../docs/plots/killed.svg)

The synthetic pages are half zeros and half noise, which suits [the way that pages are packed](owned-memory.md).
Pages of text would cost more to read.

## On small machines

Twelve workloads ran three times each at `34f0098`, and all 36 runs passed. No answer was wrong and no read failed. Each run had an AMD virtual machine of
8 cores to itself, **which the servers shared with the load tool and the store.** Nothing was tied to cores, except in `smoke.toml`. All runs are shown, in the order of their seeds.

| Workload | Seeds | Figure (bound) | Three runs |
|---|---|---|---|
| `steady.toml` | 20400 to 20402 | Late p99 at the tip, ms (1) | 0.45, 0.49, 0.69 |
| | | In the past (300) | 0.67, 0.83, 1.1 |
| | | In the bucket, MB (6,000) | 2,606, 2,777, 2,689 |
| | | Uploaded in the second half, MB (30,000) | 9,300, 9,371, 9,278 |
| | | Memory, MB (1,500) | 1,394, 1,392, 1,362 |
| `chains.toml` | 20403 to 20405 | p99 of the records that a read applies (128) | 112, 112, 112 |
| | | p99, ms | 0.77, 0.81, 0.84 |
| `compaction.toml` | 20406 to 20408 | p99, ms | 12, 14, 13 |
| `partial.toml` | 20409 to 20411 | Reads that needed the store once warm, % (1) | 0, 0, 0 |
| | | Downloaded, MB (800) | 462, 455, 455 |
| `moving.toml` | 20412 to 20414 | Hot reads that needed the store, % (5) | 1.3, 1.3, 1.3 |
| | | Downloaded once warm, MB (2,000) | 1,395, 1,436, 1,400 |
| | | Memory, MB (600) | 512, 473, 556 |
| | | p99 in the first 15 s, ms | 2,080, 1,812, 1,825 |
| | | p99 afterwards | 28, 27, 27 |
| `scan.toml` | 20415 to 20417 | Hot reads that needed the store, % (1) | 0, 0, 0 |
| | | Downloaded once warm, MB (2,950) | 2,405, 2,398, 2,395 |
| `idle.toml` | 20418 to 20420 | Memory for 10,000 tenants, MB (420) | 210, 211, 208 |
| | | Cores (0.05) | 0.015, 0.012, 0.013 |
| | | GETs and PUTs (0) | 0, 0, 0 |
| `takeover.toml` | 20421 to 20423 | Served after, s (10) | 5.3, 4.7, 5.6 |
| `takeover-busy.toml` | 20424 to 20426 | Served after, s (10) | 4.8, 4.5, 4.2 |
| `thrash.toml` | 20427 to 20429 | Reads that needed the store, % (27) | 18, 18, 18 |
| | | That group's p99, ms (300) | 64, 64, 65 |
| | | The neighbour's p99, ms (2) | 0.28, 0.27, 0.54 |
| | | Downloaded once warm, MB (5,000) | 614, 633, 620 |
| `outage.toml` | 20430 to 20432 | p99 of local reads, ms (2) | 0.83, 0.44, 0.61 |
| | | Of the others, once the store is back (300) | 2.2, 0.69, 1.1 |
| | | Memory, MB (2,000) | 1,862, 1,860, 1,862 |
| `smoke.toml` | 20433 to 20435 | Reads answered (at least 11,000) | 12,169, 11,934, 12,065 |

One earlier run of `steady.toml` on such a machine, at `6c92fa5` with seed 20335, **missed** its late p99 with 1.015 ms. Only documents differ between the two commits.
`cost.toml` was not run there: it needs 46 GB for the disk and the store, and the tool refuses to start with less.

## Against the baseline

The AMD runs above took turns with the baseline. Each commit ran its own load tool and client.

| | Goal | `34f0098` | Baseline, `0319099` |
|---|---|---|---|
| `peak.toml`: millions answered in the peak | 8.9 | 9.0, **7.6, 5.0** | **1.5, 2.1, 2.1** |
| Log taken from the peak, MB | 14,850 | 15,000, **14,433, 14,669** | **9,746, 9,609, 9,165** |
| Memory, MB | 8,000 | 7,812, **8,215, 8,410** | **10,279, 10,075, 10,339** |
| p99 at half the reads and 77 MB/s, ms | | 0.56, 0.61, 0.64 | Over 1% failed |
| `ceiling.toml`: millions answered | 19.8 | 20.0, 20.0, **15.0** | **11.6, 9.5, 10.8** |
| p99 at 300,000 reads/s, ms | | 0.29, 0.32, 5.0 | 4.6, 5.8, 4.7 |

A million answers a second are 54% of the 1,849,000 that bare loopback gave on such a machine.
