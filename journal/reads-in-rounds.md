# Reads in rounds, on cores of their own

[The tail of reads](tail-of-reads.md) has since replaced the ring's workers and the rule for giving up reserved cores.

## The problem

At 300,000 reads a second the read threads took 6.5 cores, and waited for a core for another 1.0 s of each
second. The kernel was only 1.1 of those cores. The rest had no hot spot, and was nearly all cache misses.

All figures are from a guest with 32 AMD EPYC (Zen 5) cores, built without LTO. On it:

| Random loads from 2 GB, ns each | Huge pages | Small pages |
|---|--:|--:|
| Each waits for the one before | 313 | 465 |
| 2; 8; 32 prefetched together | 159; 50; 17 | 246; 64; 33 |
| A cold page of 4 KiB: in one piece; in cells of 512; of 128 | 648; 555; 621 | 806; 914; 1,353 |

A hit follows about 25 pointers, in chains of up to 12. It costs 4 µs or more alone, and could cost under 2 among others.

## Each change's own gain

The workload had the tenants and the reads of `soak.toml`, and 50 or 60% of its log. The changes were switched
every 5 s within one run, so each figure is from 4 s. Other work ran on eight of the cores, and the same setting took 3.1 cores in
one stretch and 4.5 in another. So only neighbouring stretches are compared, and 0.2 cores mean little.

| Change | The read threads' cores | p99, ms |
|---|---|---|
| Up to seven reads are prefetched together, against no hints across or within reads | 5.13 to 4.80 with few reads in a round; 3.62 to 3.12 with more | 0.62 to 0.47; 0.76 to 0.62 |
| A miss is answered with a packed page, and not unpacked, applied and packed | 3.49 to 3.12; 4.80 to 3.94; once no gain | 0.70 to 0.62; 0.47 to 0.39 |
| A client takes its next connection at 32 unreached pages, and not at 6 | 3.94 to 3.32; 5.48 to 4.16 | 0.39 to 0.48; 1.35 to 1.18 |
| Busy read threads' cores are reserved | No clear change | 1.7 and 1.3 to 0.65 and 0.7 |
| The ring's workers leave their read thread's core | Their wait for a core: 0.56 to 0.87 s a second before, 0.02 to 0.27 after | 2.3 to 0.86; once worse, in a stretch when the host withheld 4 cores |

The limit for a connection is 16 pages. At 32 a thread that cannot keep up holds a queue of 0.3 to 0.4 ms, and at 64 the p99 was 2.8 ms.
Since fewer threads now carry a pool, the balancer also moves pools' connections, or two busy ones could share a thread.

These gains were not measured by themselves:

- Hints are noted in a batch and given together. A prefetch seems to retire only after its page walk, and the next atomic operation waits for it.
  With the new memtable and a heap on huge pages, prefetching fell from 1.05 to 0.72 cores.
- A hit that may not be sent packed is looked up once, and not twice.
- A cached item's remainder of up to 256 bytes lies on the heap. A base of 4,115 bytes took nine cells and now takes eight, so by arithmetic the cache holds a tenth more
  of those, and 3% more of arbitrary sizes. A tenth is worth 1.5 points of the soak's hits. Smaller cells would need a longer list of cells than they save.

## The ring's workers

Their cores had been registered as all of the server's, and the call succeeded. But a trace of the scheduler showed that each miss still took 26 µs
of its read thread's core, and that 3% of the misses waited over 0.3 ms behind that thread. A worker inherits its creator's
affinity, and keeps to it if the registered set overlaps it. The set now leaves that core out. Confining the workers further, to idle
read threads' cores or to the log's, made no clear difference.

On other cores a worker meets ingest threads, which asked for turns as short as its own, so it never preempted them. A model had one
core, a thread that computes for 1 ms in every 2, and a worker that wakes 3,300 times a second for 20 µs. Each row has two runs, on a busy machine.

| The other thread | The worker's wait, µs: p90 | p97 |
|---|--:|--:|
| Ingest, with turns of 0.1 ms | 754, 959 | 1,048, 1,227 |
| With 0.5 ms | 106, 243 | 746, 852 |
| With 1.5 ms | 50, 190 | 589, 814 |
| A background thread that computes for 5 ms in every 10 | 51, 66 | 81, 231 |

With one miss in ten, the misses' p90 is the reads' p99. Ingest now asks for turns of 1 ms, which is still shorter than the background's.

## Reserved cores

[An earlier design](serving-without-collapse.md) confined the background, and lost to fixed weights while the server was short of cores. This one reserves only the
cores of threads that are busy, at most half of all, and none while flushes are behind.

That was not enough. In a full soak on Zen 3 cores, of which the host withheld 1.7, ingest waited 1.6 to 2.3 s a second for the unreserved cores, compaction starved and the
server collapsed. Reservations are now given up while the other cores are idle for less than a quarter of their time. The soak has not been timed with that rule.
Keeping the idlest read thread's core for the ring's workers is commit `b474777e`, which has not been timed either.

On 32 Zen 3 cores, in one run each of 39 s of the soak, moving the workers and reserving cores together took the p99 from 3.3 to 1.4 ms. The read threads'
wait for a core fell from 0.8 to 0.04 s a second, and their cores from 7.1 to 6.8. The host withheld some time from the slower run.

## What lost, or was not built

**Pacing** is commit `a712f0d0`. A thread with a busy connection begins a round at most every 100 µs, and stops if that
lowers the connection's rate. It took the read threads from 3.32 to 3.12 cores, the median from 0.07 to 0.20 ms, and the p99 from 0.48 to 0.62.
The guess had been 1.5 cores. But four threads that are 80% busy have little sleep to save. On the Zen 3 machine, pacing and a limit of
32 pages gave no better p99, and the read threads took 7.4 to 7.8 cores against 6.8. The host withheld 0.1 to 2 cores from those runs, and none from the other.

**A better eviction policy** was simulated with the soak's skews and room for 60% of the pages.

| Policy | Misses after four minutes |
|---|--:|
| The present one, in which hits fade by half in 13 s | 8.7% |
| In 50 s | 8.4%, but it is slow to follow a change of the busy tenants |
| A page's own hits fade in 100 s and its tenant's in 13, and evicted pages keep their counts | 8.1% |
| The best fixed set | 7.3% |

The third would spare 1,800 reads of the disk a second, and needs a sketch of counts. It was not built.

**A separate path for misses,** with the base's place in its tail, was not built. A miss now takes about 25 µs in the program, of which finding its block takes about 6.

## What is left

The read threads take 3.4 to 4.1 cores at that load. Sockets and wake-ups are 1.3 of those, prefetching 0.7, copying hits 0.65, and misses 0.8 with their submission.
Some hits cannot be sent packed, and building those takes about 0.25 cores. With a connection for each tenant, a round has one read and gains little from any of this.
