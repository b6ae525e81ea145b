# Read threads fill whatever time they are given

## The problem

On AMD EPYC Zen 3, the read threads took 6.8 of the soak's 12 cores for 200,000 requests a second,
and 7.5 in `real-steady.toml`, which collapsed for want of cores. The plan was to shorten the path
of a read until they took half of that. **It failed: in a healthy soak they take as much as before.**

All figures are from Zen 3, with 16 cores for the server. Commit `68cec094` has the variants. They
were switched within a run, every 150 ms and in random order, and compared with their neighbours.

## Where the time goes

This is one profile of the soak's first 40 s, after the first change below.

| Stage | Cores | Paid for each |
|---|--:|---|
| Sending, of which copying the bytes is 0.15 | 1.7 | round |
| Receiving | 0.36 | round |
| `epoll_wait` | 0.29 | round |
| Prefetching | 0.98 | round and page |
| Hits, of which building pages is 0.2 | 0.80 | page |
| Framing, its CRC, and leaving zeros out of built pages | 0.28 | page |
| Misses, with waking the submitter | 1.05 | miss |
| Everything else | 1.4 | |

A *round* is one poll, one receive and one send. There were 128,000 a second, with 1.6 requests each.
By the table, a round and a request each cost about 20 µs. A thread begins its next round as soon as
one request is waiting, so **what a request saves is spent on more and smaller rounds.** Even with no
prefetching at all, the threads took the same time.

A quarter of the pages could not be sent packed. For 17% the base had been replaced below the
horizon, and 4% were too long. With pages of rows, those figures were 5% and 16%.

## Shorter paths

**Kept:** a hit copies its base once, straight into the answer, and not at all for the 18% of pages
that have a later base in a memtable. It visits a memtable's records where they lie. A miss caches
its base from the answer, which saves two copies and an allocation. This was not timed by itself, and
the read threads took 6.7 to 6.9 cores with it, as they had without.

None of the following was kept. The standard errors are 0.02 to 0.09 cores.

| Variant | Change in the read threads' cores | The same with sleeps of 100 µs, as below |
|---|--:|--:|
| The submitter polls, so that nobody has to wake it. It takes 0.1 cores more itself. | −0.05 | +0.09 |
| A table of each tenant's addresses, to prefetch seven dependent pointers at once | +0.05 | +0.03 |
| Built pages are sent with their zeros | −0.05 | +0.05 |
| Only the first line of each cell is prefetched | −0.02 | +0.02 |
| Bases are prefetched as non-temporal | | +0.03 |
| A miss does not look for its base among the cached blocks | +0.01 | +0.07 |
| Prefetching stops as soon as no chain is left | 0.00 | +0.02 |
| No prefetching | +0.02 | +0.39 |

I had also guessed that the kernel's `rep movsb` was slow for unaligned answers. It copied 5,000
bytes in 60 to 120 ns, except when the target lay 15 bytes further into its page than the source,
which took 1,840 ns. That is rare for a socket.

## Larger rounds

A thread that is over 57% busy sleeps once it has answered all that it has (`duty_cycle.rs`). The
first four rows were switched every 2 s in one run, in which the host withheld 0.9 cores.

| Sleep | Pages that a client queues on one connection | Read threads, cores | Median, ms |
|---|--:|--:|--:|
| None | 16 | 6.8 | 0.11 to 0.16 |
| 40 µs | 16 | 6.1 | 0.35 to 0.51 |
| 100 µs | 16 | 5.6 | 0.51 to 0.66 |
| 100 µs | 32 | 5.4 | 0.50 to 0.61 |
| 200 µs, in another run | 32 | 5.1 | |

On a calmer host, the median with 100 µs was 0.37 ms. A p99 of 1 ms has no room for that, as
[earlier trials](tail-of-reads.md) had found. But a server that is short of cores has lost that p99
anyway. So only the read threads that have had to give up their reserved cores sleep. Each background
worker is tied to one core meanwhile, since the kernel [leaves cores idle](what-the-soak-waits-for.md)
while they queue for others.

These are single runs of `real-steady.toml`, cut to 39 s. The two changes were not timed apart.

| | Cores are only given up | With sleeps and tied workers |
|---|--:|--:|
| Failed reads | 46,700 | 0 |
| p99 of the run, ms | 7,390 | 87 |
| p99 of the ingest lag, ms | 1,310 | 120 |
| Cores of the read threads; of background work | 7.3; 2.45 | 6.8; 2.54 |
| p99 of the load tool's lateness, ms | 43 | 0.3 |

The second run still used 15 cores and was getting worse at its end, so this does not make the workload pass.

## Telling a shortage

Reservations used to end when the other cores were under 6% idle, which missed collapses in which a
dozen threads were queued. The measure is now the time that the server's threads wait in run queues,
for each core. It was 0.04 to 0.33 in the healthy soak, and 0.55 to 1.0 in collapses.

The runs above gave up cores from 0.33 on, or from 0.2 while flushes were behind. One healthy soak on a
busy host lost six reserved cores to that. The thresholds are now 0.65, and 0.4 while flushes or
compaction are behind. Those values have not been compared with the others. With them, one run of
`real-steady.toml` held for 20 s and then collapsed.

## Not tried

Fat LTO; combining the CRC of a base with that of its frame, which would save an estimated 0.05 to 0.1
cores; and merging a miss's lookups of its table, its file and its descriptor, an estimated 0.1.
