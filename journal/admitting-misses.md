# Reads that wait for the store have a budget of their own

All figures are from an Ice Lake Xeon, with the server on four cores and other work on the rest of the machine and on the same disk. The host withheld under
0.01 cores. Each is from one run unless it says otherwise.

## The problem

A review of the design, by a model, named four faults on the path of a miss, all from reading: only memory limits the reads of the store, no deadline ends
work, retries are bounded only for each client, and the disk's demand is averaged over calls. Also, `memory-500.toml` answered 8% of its flood, and a store that
throttled cold tenants had delayed warm ones by seconds. We measured each before we changed it.

## A slow store

[`throttled-store.toml`](../bench/workloads/throttled-store.toml) has warm tenants that need only the disk, beside 1,000 cold reads a second.
Reads of the disk and of the store shared one budget. Once the cold reads had filled it, every warm miss was refused, and its retry then queued in the client
behind the cold ones.

A read now begins in the disk's budget, and moves to the store's before anything is fetched for it. The cache asks for that at the moment when it finds the bytes
missing, so a read of the disk pays nothing but one allocation. The store's budget is lent by the disk's, so the server's bound on memory is unchanged.

| The warm tenants' p99, ms | Before | Asking before each fetch | Also before a wait for a loan |
|---|--:|--:|--:|
| The store allows 300 requests a second | 1.6 | 1.4 | 3.0 |
| The 8 s after that | 2.2 | 497 | 2.6 |
| The store hangs a third of its requests | 4,440 | 4,904 | **2.1** |
| A storm of 20,000 cold reads a second: warm reads that failed | 23% | 23% | 29% |

**The first version gained nothing.** Cold reads filled the pool from which pages borrow the memory for their blocks. Later ones then waited for a loan, and never got as far
as a fetch, so they stayed in the disk's budget. We did not trace its 497 ms, which lay in one second in which the disk was slow for all.

Throttling alone did not fill the budget at this rate, since a throttled GET fails within a fraction of a second.

### What it costs

- A read that is refused for the store has already searched the block indexes, and may have read some blocks. In the storm the read threads are full, and that work may be why
  more warm reads failed. Tenants take equal turns there, and not equal time, so the dear reads of cold tenants win.
- At first the store had three quarters of the budget, so one caller had three eighths where it had had half. The test of 5,000 readers of one layer then had reads refused.
  The store now has the whole budget and no reserve, which leaves the disk a fifth. That test needs 98% of a caller's half. With the smaller share, on six cores and with a third of its other reads,
  `stampede.toml` had no retry either way. Its 5,000 reads were served in 0.44, 0.43 and 0.56 s before, and in 0.65, 0.45 and 0.44 s after, run in turns.

### What was not built

- **A limit on GETs for the sake of flushes.** The storm made 3,500 GETs a second, which took about one of the WAL's two cores. But 40 MB/s of WAL kept its lag of 13 to 18 ms, and was durable within about 3 s.
  We did not try a stalled disk on a large server, where the budget and the store's 896 connections for readers are the only limits.
- **A retry budget for GETs.** The throttled store got 4,100 requests a second for the 300 that it allowed, which took 0.8 cores. Most of them would remain as first attempts and as the client's retries.

## The flood of `memory-500.toml`

The flood offers 600,000 pages a second. These runs offered the same mix at other rates, in steps of 6 s, before any change:

| Offered, pages a second | 24,000 | 32,000 | 40,000 | 50,000 | 600,000, for 12 s |
|---|--:|--:|--:|--:|--:|
| Answered | 23,700 | 18,200 | 19,800 | 24,800 | 28,400 |
| Reads of the disk a second | 38,000 | 53,000 | 48,000 | 47,000 | 49,000 |

**So the flood is not a collapse of admission. It is 25 times the capacity.** Both read cores are full at about 50,000 reads of the disk a second, and the profile is flat: no function has over 6% of them.
The cache has about 110 MB for 1.6 GB of pages, and one read in ten is a hit. The answers fall as deltas pile up, since tails do not fit either, and a page goes from 1.3 to about 3 reads of the disk.
They rise again with the load only because tenants take turns, which favours the small tenants' cheaper pages.

With the changes on this page the flood was answered at 32,300 pages a second, and the same build without them answered 23,800. That spread is probably the machine's, since
none of the changes should matter there. The first table is from a build with link-time optimisation, and these are not. At `104d9571`, which also shares the cores, the flood was answered at 25,700.
Offered 22,000 for the same 12 s, beside another load on the disk, that build answered 20,000.

**The slow recovery is the WAL's, and is not fixed.** The reads that fail after the burst wait for the large tenants' WAL, which is 18 s late or more. Their appends are held for memory, while 214 to 256 MB of the 500 are neither
WAL nor cache. Eviction took 0.6 of the WAL's two cores meanwhile. Of the last phase's 100,000 reads, 19,100 failed before these changes and 8,100 with them, and none in the run with link-time optimisation.

**Hits do wait for misses when the processor is the limit,** and not the disk. A full read thread stops taking requests, and hits then expire in the client with the rest. We worked out, and did not build, refusing two misses for each hit
served. With one hit in five, 85 µs for a miss and 4 µs for a hit or a refusal, it answers 14% more, all of it at the cost of the tenants that miss.

## One deadline

We expected much work for reads that their client had given up, and were wrong. In the whole run of `memory-500.toml` the server built 1,167,021 pages, and 1,162,799 were used by the warm-up or reached the load tool in time.
So a deadline could have saved 0.5% of the load's pages. The client's send window keeps the backlog away from the server.

The server also cannot know the deadline. `wait_ms` is at most 2 s and half of the client's time, and the protocol promises a cold read 10 s whatever it says. So the limits stay as they were.

## The floor of retries

A client could retry 100 times a second with no success. That floor now halves after every 25 vain retries, down to 12 a second, and returns with the first retry that succeeds.
Against a model of a server that refuses everything, 5,000 reads made 289 retries in 11 s, where they had made 1,193. A client with only refused reads notices a recovery up to 70 ms later.
We did not run thousands of clients.

## The disk's demand

It was a mean of 16 samples, taken from 1 ms to 2 s apart. It is now the time that reads have waited, which fades with a time constant of 320 ms, and by Little's law that is the mean number of readers. Nothing samples it. It costs two readings of the
clock for each read of the disk. We did not count how often write-around flipped before.

The stall stays a signal of its own, since it is the absence of any finished read, which a mean of finished waits cannot see.
