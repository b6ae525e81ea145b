# Where reads queue under overload

This continues [serving-without-collapse.md](serving-without-collapse.md). After that redesign the server still lost a
third of its throughput under overload, floods still hurt their neighbours, and a fault at the peak could still leave it
behind for good. We traced each case by sampling the server's counters and its threads' run and wait times every few
seconds. Each had its own cause.

The figures on this page are single runs unless it says otherwise. The *AMD machine* has 32 EPYC cores and ran nothing
else. The *Intel machine* has 32 Xeon cores, which take about two thirds of the time for the same work, and compilers ran
beside the load tool there. [docs/performance.md](../docs/performance.md) has the repeated runs of the final code.

## 1. Refusing was a third of the work

A connection took every request out of its socket, so that it could order them. The client's send window counts a read as
*reached* once a later one is answered, so with newest-first service the window never closed. At 560,000 reads a second
on two cores, the server queued, expired or refused 400,000 a second, and its answers fell from 211,000 to 151,000.

| Option | Verdict |
|---|---|
| A limit in the client on each tenant's unanswered reads, halved at each refusal | Not built. Refusals begin only when the server's queue is nearly a second long, so the limit would hold it there. |
| Take in at most a quarter more than is answered | Not built. It behaves like the next option, with more waste. |
| **Stop receiving while 256 reads are queued** | Chosen. The window then closes, and the excess waits in the client, which already serves tenants in turn and new reads first. |

The server then refused nothing, and expired 1,000 reads a second. It answered 213,000 and 215,000 at 320,000 and 480,000
offered. Above that the load tool itself ran out of cores, since it now holds the whole excess. With the machine to itself,
the server answered 300,000 of 960,000 and 282,000 of 1,345,000.

A client without a window gets plain TCP back-pressure, and so first-in, first-out service beyond those 256 reads.

## 2. A calm connection waited for every connection of a flood

Connections took turns of 0.5 ms, so a calm one waited for a whole round. Now the connections that have used up a turn queue
for their next, and the thread looks at its sockets between any two of those turns. FQ-CoDel favours sparse flows in the
same way.

## 3. Reads held their buffers while they waited for the disk

Under an overload of the disk, about 10,000 reads had begun and waited in order of arrival. They took 250 MB of a 2,000 MB
server, which came out of the [record cache](one-disk-read.md). A miss then needed 2.2 reads of the disk, and `disk.toml`
still failed 80,000 reads after the overload had ended.

A tenant that already has a backlog in its thread's ring now queues further misses before they begin. They take about 400
bytes each there, expire at their deadline, and are served newest first. Hits and other tenants' misses pass them. We first
meant to refuse such reads, but a scan with a deep pipeline would then have been paced by its retry budget.

A review found two bugs in the first version, and neither has a test in the suite yet. If the disk hung, the queued reads were
never answered, so the wait for a turn now ends after a second. And an expired read used up its tenant's turn.

Changes 1 to 4 were measured together, on two AMD machines:

| The calm tenants' p99, ms | Before (`45e08cc`) | After |
|---|--:|--:|
| Beside a flood of hits | 2.3 | 2.2 |
| Beside a flood of misses | 21.8 | 2.3 |
| Beside a flood of reads of history | 61.8 | 2.6 |
| Beside a scan of twice the disk | 51.9 | 6.0 |

## 4. Reads starved the writes to the disk

Writes went in pieces of 64 KiB, and each piece waited behind up to 240 reads in the device. Flushed layers piled up, their
writes were dropped, and in `real.toml` 10,000 reads a second then needed the store. Pieces now grow with the number of
transfers in progress. That replaces the rule that made pieces large only while nobody read. We did not measure this change
by itself.

## 5. Reads starved the flushes

After a fault in `busy-cores.toml` on the AMD machine, the background threads ran for 3.5 cores' worth and waited for 5.6.
They flushed 130 to 280 MB/s where 295 were needed, so the busiest tenants were throttled and all their reads waited for
log. Eight threads at a third of a contended core were simply too few.

We considered making backlogged readers sleep, which wastes cores, and a second pool with a higher priority, which is
another mechanism. Instead there is now a background thread for every core. The number that are runnable rises with the
backlog, so the share of the flushes does too. They kept up after that, and the failed reads fell from 1.97 million to
413,000. The host withheld 2.5 cores in the first run and none in the second, so that overstates the gain.

## 6. Late reads were still dearer

A tenant keeps flushed memtables for its late reads, but those counted against the limit for unflushed log. After a pause
that limit is nearly reached, so the busiest tenants gave up their memtables first. Their late reads missed, and went to the
store, because a busy tenant's layers are [left off a busy disk](files-nobody-reads.md). Such memtables now have their own
allowance.

A read also applied a page's records from every memtable that was kept, oldest first, even when a later one had a base. The
histogram of records for each read hid this, because it restarted its count at a base. A read now searches from the newest
memtable down, and stops at the first base.

| `stall.toml` on the Intel machine, 3 to 6 s after the pause | Before | After |
|---|--:|--:|
| Reads of the disk a second | 69,000 | 32,000 |
| Reads that needed the store, a second | 5,400 | Under 50 |
| Cores of the read threads | 8.5 | 4.5 |

The allowance was then compared with none on one AMD machine, with the pauses of the next section switched off. With it,
`stall.toml` failed no read and had a p99 of 0.59 ms afterwards. Without it, 53,000 reads failed and the p99 was 65 ms.

It has a price. If the server has no spare processor time, the backlog never drains, and the memtables that are kept for it
take up to 2.7 GB from the cache. The misses then rise by half. `real.toml` shows this, and so does any run on a starved host.

## 7. Ingest waited for the cache to shrink

After a pause the log grows by over a gigabyte in two seconds, and [bulk work pauses](charging-memory.md) while the reclaimer
is behind. Every chunk that the cache gave up went back to the kernel, which interrupts every core, and the log then
faulted in a new one. The pool now keeps up to 1/128 of the budget ready even while the process is above its aim, so chunks
pass straight from the cache to the log. The margin also grew from 1/64 to 1/32 of the budget.

| `stall.toml` on AMD machines | Reads failed | p99 afterwards, ms | Memory, MB (8,000) | Cores that the host withheld |
|---|--:|--:|--:|--:|
| Before | 0 | 3.6 | 7,832 | 0 |
| Before, again | 25,301 | 901 | 7,877 | Up to 2 |
| No pauses at all | 0 | 0.59 | **8,393** | 0 |
| **After** | 0 | 0.84 | 7,809 | 0 |
| After, again | 2.1 million | Over 1% failed | 7,803 | Up to 10 |
| After, and waiting flushes evict pages themselves | 0 | 0.69 | 7,754 | 0 |

The last variant is the kernel's *direct reclaim*. It was four lines, was never committed, and is within the noise.

## What is left

- A refusal can be up to a second late while the disk hangs, and that includes `moved`.
- Nothing stops a tenant from keeping memtables for a backlog that cannot be drained. On a starved host that probably explains why
  `peak.toml` failed more reads than it did at `ccf4777`. We have not tested that. `busy-disk.toml` points the same way: on AMD
  machines it failed no read in one run before that allowance, and 1.3 million in one run with it.

## Wrong guesses

- We expected the busiest tenant's serial ingest to be the limit, and had designed a pipeline for it. One tenant takes
  about 200 MB/s of rows on one slow core, against the 110 that it needs. The trace showed starved flushes instead.
- We had concluded that more memory for log only prolongs a backlog. That holds for unflushed log. A memtable that is kept for
  late reads spares more misses than the pages that it displaces.
