# The tail of reads

## The problem

At the soak's load on Zen 3, the p99 was 2 to 7 ms, and the read threads took 7 cores. The p99 followed the time that
threads waited for a core: 0.2 to 1 s a second for the read threads, and 1 to 1.6 for the rings' workers.

- [Reservations](reads-in-rounds.md) were given up after any 100 ms in which the other cores were busy. That is every burst of compaction, and so exactly when they were needed.
- Each read of the disk woke a worker of the kernel, on a core that ingest or compaction was using.
- Locks were no cause. In a trace of `futex` calls on Zen 5, all read threads together waited 2.5 ms a second for the cache's shards, and 2 for the allocator.

All processors are AMD EPYC, in guests of 32 cores. The server has 16 unless a table says otherwise.

## What changed

1. One thread submits the reads of all rings, on the core of a spare read thread. A second takes over only while the first has a long queue.
2. Cores stay reserved until the others have been full for seconds.
3. Read threads write fewer shared cache lines, and fetch those that they do write with `prefetchw`.
4. The server tells glibc not to copy with `rep movsb`. `memmove` had taken 1.05 of the read threads' 6 cores on Zen 3, and 0.37 of 4.5 on Zen 5.

These are 39 s of the soak on Zen 3, three times each and in turns.

| | Without the four | With them |
|---|---|---|
| p99, ms | 3.65; 1,813; 5.28 | 1.87; 2.29; 0.75 |
| Median, ms | 0.17; 0.29; 0.20 | 0.12; 0.12; 0.11 |
| The server's cores | 12.3; 12.3; 12.5 | 11.8; 11.5; 11.3 |
| The read threads' cores, after 10 s | 7.2 to 7.6 | 6.8 to 7.1 |
| Their wait for a core, s a second | 0.2 to 1.5 | 0.01 to 0.03 |
| That of the workers or the submitters | 0.7 to 2.0 | 0.07 to 0.18 |
| Withheld by the host, s | 13; 79; 25 | 10; 13; 1 |

The host favoured the second column. The fairest pair is the two runs with 13 s, which gave 3.65 and 2.29 ms. **No run met all the soak's limits.**
In the calmest, seconds had a p99 of 0.55 ms while the disk did 25,000 reads and wrote 330 MB/s, and of 1 to 4 ms at 31,000 and 450 MB/s.
The read threads and the submitters waited no longer for a core in those, so I suspect the device. That was not traced.

Only the first change was timed by itself, below. The second explains the read threads' wait. The third and the fourth share at most 0.5 cores.
Three further changes were not timed: built answers leave out zeros 64 at a time, a ring is queued only for new entries, and a submitter's queue is long at 6 rings and not at 4.

## The variants

Commit `14b28033` switches them every 1.5 s within one run, in random order. Each row is the median of three or four seconds, at half of the soak's load on Zen 3.
The host withheld so much that only the cores can be compared. All but the first row keep other threads off the read threads' cores.

| Variant | Read threads, cores | Submitting, cores | Its wait for a core | Median, ms | Best second's p99, ms | Withheld, cores |
|---|--:|--:|--:|--:|--:|--:|
| The kernel's workers | 4.5 | 0.46 | 0.66 | 0.12 | 0.49 | 1.0 |
| One submitter, and six read threads | 4.3 | 0.32 | 0.00 | 0.13 | 0.49 | 2.2 |
| The same with Reno in place of BBR | 4.3 | 0.33 | 0.01 | 0.12 | 0.45 | 0.8 |
| And a round at most every 120 µs | 4.2 | 0.32 | 0.00 | 0.25 | 1.4 | 1.4 |
| Every 200 µs | 3.8 | 0.31 | 0.00 | 0.32 | 0.82 | 1.4 |
| Every 300 µs | 3.5 | 0.28 | 0.00 | 0.45 | 1.1 | 1.7 |
| Every 200 µs, on three threads | 2.8 | 0.30 | 0.00 | 0.40 | 2.0 | 0.5 |

At the full load, with 0.2 cores withheld, rounds of 200 or 300 µs took 6.0 to 6.4 cores, and 5.4 on six threads. No second's p99 was below 1.2 ms.
On 12 Zen 5 cores, four threads without pacing took 3.9 cores in place of 5.6, but they were saturated, and three could not keep up.

**So pacing and packing lost again.** They save up to a third of the read threads' cores, and spend the whole p99 on it.
I had guessed that a round's fixed cost was most of a read's. By the table it is about 13 µs on Zen 3, and a request costs about 30 µs even in a full round.
That has no hot spot beside copying, so halving the cores needs a shorter path through the engine, and not fewer wake-ups.

## Other loads

These ran on 24 Zen 5 cores with one submitter, and only once unless they say otherwise.

- `fast-disk.toml` in memory answered every read on 8.4 cores, with 240,000 misses a second. Its p99 was 4.9 ms, and that of its calm seconds 0.85 to 1.3.
  `tmpfs` leaves every read to the kernel's workers, and with `fio` one submitting thread reached only 230,000 a second. That is why there is a second submitter.
- The first submitter blocked in a channel's `recv`. Senders then wake it under a lock, for which the read threads waited 0.1 s a second. It now parks by itself.
- With TLS and 4,000 connections the load tool's four reading cores were saturated, so the run says nothing of the p99. The read threads took 5.4 cores, of which TLS was about 0.5.
- On the four cores of `neighbour.toml`, the calm tenants' p99 beside a writer rose from 1.4 to 2.0 ms in three runs to 4.6 and 12 in two, on a busy host. The builds
  differed in other changes too, but I suspect the lasting reservations. So a server with fewer than seven cores now reserves none. That has not been timed.
