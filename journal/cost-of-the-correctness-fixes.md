# What the fixes of lost data and untrue answers cost

The fixes add three clock readings to each request, a look at the budget to each append, and a round
trip to the leader to each commit. They also change how a leader's term is renewed. This page times
them together. [SQLite's cost](sqlite-reads-only-durable-commits.md) is on its own page.

## The peak, and the loss of a leader

`scripts/workloads peak leader-lost` ran on `152a20a0` and `da359f86` in turns, three times each, on
fresh seeds. The machine had 32 AMD EPYC cores and ran nothing else. *Withheld* is the time for which
its cores waited for the host during both workloads.

| | `152a20a0` | `da359f86` |
|---|---|---|
| Withheld, s | 18, 10, 7 | 26, 37, 12 |
| `peak`: failed reads | 0, 0, 0 | 0, 0, 0 |
| `peak`: p99, ms | 541, 1.1, 0.83 | 79, 7.6, 1.4 |
| `peak`: memory, MB of 8,000 | 7,860, 7,792, 7,801 | 7,830, 7,793, 7,795 |
| `peak`: disk, MB of 16,000 | 15,482, 15,361, 15,372 | 15,368, 15,379, 15,368 |
| `leader-lost`: all tenants served, s | 3.54, 3.71, 3.78 | 3.50, 3.67, 3.72 |
| Processor time of both, with the load's, s | 2,463, 2,326, 2,309 | 2,368, 2,358, 2,357 |

The median p99 is worse, and the worst is better. The host withheld more from the new code in each
pair, and the old code's own runs differ by a factor of 650. So these runs can neither show a cost in
latency nor rule one out.

## Restarts, stampedes and thrashing

These ran once on each version, in turns, on another quiet machine of 32 cores. Every run met all of
its bounds, and failed no read.

| | `152a20a0` | With all the fixes |
|---|--:|--:|
| `stampede`: served after, s | 0.40 | 0.41 |
| `hot-restart`: served after, s | 1.24 | 1.35 |
| `restart`: served after, s | 1.94 | 1.93 |
| `thrash`: p99 of the wide tenants, ms | 62 | 62 |

## With the fixes of memory and limits

`scripts/workloads peak stall` ran on `152a20a0` and `1fafb616` in the same way as above. The host
withheld so much during the first pair that both versions failed reads.

| | `152a20a0` | `1fafb616` |
|---|---|---|
| Withheld, s | 600, 45, 26 | 338, 73, 11 |
| `peak`: failed reads | 7,380,575, 0, 0 | 260,975, 0, 0 |
| `peak`: p99, ms | failed, 1.1, 2.5 | failed, 6.5, 1.2 |
| `peak`: memory, MB of 8,000 | 7,910, 7,797, 7,809 | 7,859, 7,801, 7,816 |
| `stall`: failed reads | 248,906, 0, 0 | 0, 0, 0 |
| `stall`: memory, MB of 8,000 | **8,098, 8,125,** 7,950 | 7,858, 7,860, 7,862 |
| `stall`: p99 afterwards, ms | 2,328, 1.7, 1.1 | 0.63, 0.74, 0.75 |
| Processor time of both, with the load's, s | 2,949, 2,999, 2,988 | 2,905, 3,030, 3,000 |

The restarts ran once more on each version, in turns. Every run met its bounds, and failed no read.
`restart` was slower, and one run cannot say whether that is chance.

| | `152a20a0` | `978222f0` |
|---|--:|--:|
| `stampede`: served after, s | 0.45 | 0.39 |
| `hot-restart`: served after, s | 1.29 | 1.28 |
| `restart`: served after, s | 1.70 | 2.38 |
| `thrash`: p99 of the wide tenants, ms | Not rerun | 63 |

## With the fixes of recovery

`scripts/workloads peak failover` ran three times on each version, in turns and on fresh seeds. No read
failed. The fixes of `8d9fa878` include all the earlier ones.

| | `152a20a0` | `8d9fa878` |
|---|---|---|
| Withheld, s | 18, 2, 3 | 5, 6, 14 |
| `peak`: p99, ms | 287, 0.70, 0.94 | 1.3, 1.5, 9.8 |
| `peak`: memory, MB of 8,000 | 7,833, 7,807, 7,798 | 7,797, 7,801, 7,812 |
| `failover`: p99 of migrating tenants, ms | 0.82, 1.0, 0.75 | **168, 211, 209** |
| `failover`: their slowest read, ms | 17, 27, 16 | 443, 393, 433 |
| `failover`: served after the death, s | 2.5, 2.8, 3.0 | 2.7, 2.5, 3.0 |
| Processor time of both, with the load's, s | 2,958, 2,756, 2,748 | 2,808, 2,800, 2,847 |

Migrations now delay reads, and miss that workload's bound. Those reads
[wait for appends that the move holds](bugs/a-move-delays-reads-of-the-newest-wal.md). The p99 of
`peak` follows the withheld time on both versions, so these runs cannot show a cost there or rule one out.

### The restarts again

These ran in turns on fresh seeds, beside other work that kept the load average between 4 and 19.
No read failed, and every run of `hot-restart` kept to its memory. Bold figures miss their bounds.

| | `152a20a0` | `8d370087` |
|---|---|---|
| `stampede`: served after, s | 0.37, 0.38, 0.35 | 0.35, 0.53, 0.36 |
| `stampede`: p99 of the others, ms | **2.7,** 1.7, 1.4 | **2.3,** 0.67, 1.1 |
| `restart`: served after, s | 2.95, 2.62, 2.71 | 1.99, 2.69, 2.27 |
| `restart`: p99 afterwards, ms | 0.90, 1.6, 0.96 | 1.4, **2.5,** 1.8 |
| `hot-restart`: served after, s | 1.39 | 1.37, 1.38, 1.48 |
| `hot-restart`: p99 afterwards, ms | 0.22 | 1.2, 1.4, 0.48 |
| `thrash`: p99 of the wide tenants, ms | 63 | 63 |

The p99 after a restart was worse in every pair. That has not been traced.

## With all the fixes

`scripts/workloads peak` ran three times on each version, in turns and on fresh seeds.

| | `152a20a0` | `aa80bdd5` |
|---|---|---|
| Withheld, s | 31, 70, 18 | 64, 72, 129 |
| Failed reads | 0, 0, 0 | 0, 0, **1,121,403** |
| p99, ms | 26, 23, 2.5 | 7.9, 11, failed |
| Memory, MB of 8,000 | 7,850, 7,829, 7,804 | 7,825, 7,823, 7,861 |
| Processor time, with the load's, s | 1,913, 1,771, 1,791 | 1,769, 1,790, 1,809 |

In its third run the new code fell behind, and still failed reads after the peak. The host withheld
most in that run, and `152a20a0` has also failed when the host withheld more still. But the two have not been
compared under the same shortage, so the fixes may have made the server less tolerant of one.

## The soak with the fixes of 0.3.1

The soak ran once on each of three commits, on machines of 32 AMD EPYC cores that ran nothing else.
No answer was wrong, and every audit passed. Here *withheld* is the mean number of cores that the host withheld.

| | `5ccf073b` | `d9bcced5` | `ada07aa9` |
|---|--:|--:|--:|
| Withheld, cores | 0.01 | 1.99 | 0.04 |
| Failed reads | 0 | **8.87 million** | 0 |
| p99, ms | 2.05 | failed | 0.88 |
| p99 of the worst second, ms | 189 | failed | 187 |
| The server's cores | 9.69 | 11.5 | 9.8 |

The two calm runs show no cost, but one run of each cannot rule out a small one. The failed run
met [a busy host](a-busy-host.md). `5ccf073b` was not run under the same shortage, so the fixes may have made
the server less tolerant of one.
