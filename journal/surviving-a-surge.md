# Surviving a surge on pages of rows

## The problem

[`rows-surge.toml`](../bench/workloads/rows-surge.toml) offers half as much again for 10 s. At `5ccf073b`, 17 to 31% of the reads still failed from 15 to
45 s after that. A review of the design had listed ten ways in which falling behind makes later requests dearer, all from reading. We measured their weights first.

Runs *at the full size* had a guest with 32 AMD EPYC (Zen 3) cores to themselves, of which the server had 16. Runs *at half the size* had half the tenants, rates and memory,
on an Ice Lake Xeon whose other cores were compiling. A script read the server's metrics every 5 s. **Each figure is from one run,** and *withheld* is the mean number of cores
that the host kept.

## Where the time went

This is the full size at `b1e58bc1`, before any change, with 0.07 cores withheld before the surge and 0.35 after it.

| Five seconds that end at | 40, before | 50, the surge | 70 | 95 |
|---|--:|--:|--:|--:|
| WAL taken, MB/s; 482 keeps up | 478 | 552 | 448 | 450 |
| Flushed; written by compaction, MB/s | 402; 113 | 487; 0 | 431; 0 | 275; 0 |
| Cores: reads; ingest; upkeep | 6.0; 4.2; 2.6 | 5.6; 4.4; 1.7 | 6.2; 4.2; 2.4 | 5.9; 3.8; 1.6 |
| Memory of the WAL; of flushed tails, MB | 2,589; 1,403 | 3,502; 1,752 | 3,527; 2,526 | 3,583; 3,129 |
| Reads of the disk; of the store, a second | 18,000; 45 | 33,000; 238 | 45,000; 3,384 | 43,000; 849 |
| Failed reads a second | 0 | 224,000 | 78,000 | 84,000 |

**It is mostly a shortage of cores.** The log's eight cores were full before the surge, while one or two of the others were idle. Flushes come before images, so no images were made, and
tails took 30 MB a second from the bases. Each gigabyte that the bases lose costs about 18,000 misses a second, which is nearly a core. So the state feeds itself.

No tail was shed, and pages were materialized all along, so those two of the ten played no part. `real-steady` failed in the same way on that machine from its 80th second on, without any surge.

## What was kept

[Sharing the cores](sharing-the-cores.md) gave the log most of what it gained. [The WAL](cheaper-wal.md) and [reads](cost-of-a-read-of-rows.md) became only 3 to 5% cheaper.

### Eviction knows what late reads need (`d7ddfa08`)

A replaced base counted for 1/32 of its page's reads, as if a miss on it went to the disk. But under write-around it goes to the store, and four such reads of an extent
downloaded it. Meanwhile every base above a running job's LSN counted as current, and was even spilled.

Now the table is told how far back reads have lately gone. A base beneath that goes first, unless it is the job's own. One above it counts four times if only the store may have it.

| In the 30 s before the surge, at the full size | `b1e58bc1` | With this, and the higher price below |
|---|--:|--:|
| Downloaded, MB/s | 3 to 70 | 0 |
| Reads of the store a second | 7 to 80 | 0 to 41 |

At half the size, a prototype of this change alone took the downloads from 5 to 63 MB/s to none.

### Tails go by tenants (`d7ddfa08`)

The first tail that a tenant loses raises its floor, and its next images must then scan its deltas. The hand took the coldest tails of all tenants in one pass. Now no tail of a tenant that
has them all is worth less than that tenant's mean. A unit test shows the effect. No run at the full size shed a tail before its bucket was full, and `memory-500` showed no difference beyond its noise.

A job of the host that sheds whole tenants was not built. It would be slowest just when cores are short, so the hand would need its own rule anyway.

### Memory stays free for the WAL to grow into (`5d45d46b`)

The first second at the full rate had always been the worst. The counter `memory_waits` rose in exactly that second, and by 300 to 650 a second in the surge, while three cores were idle.
Evicting a base frees a slot, and only a whole revolution of the hand empties slabs. The WAL used up the margin sooner, and appends and flushes then paused.

| Kept free, of 12,000 MB | Nothing, in four runs | **290 MB** | 580 MB |
|---|--:|--:|--:|
| The p99 of the 30 s before the surge, ms | 169 to 356 | 0.81 | 1.98 |
| Their worst second's, ms | 932 to 1,480 | 9.0 | 4.3 |
| Waits for memory a second in the surge | 270 to 670, in two runs | 350 | 0 to 200 |
| Reads of the disk a second before it | 17,000 to 18,000 | 20,000 | 25,000 |
| Withheld | 0.01 to 0.18 | 0.04 | 0.58 |

It is half of the WAL's memory at most, so a server that is only read keeps its whole cache.

## What lost

### A budget for memtables that wait for a core (`9ba09e7c`)

The aim was to keep the backlog at the writers. By estimate, 1.3 GB of waiting memtables put off 7 core-seconds of flushes, and cost 1.5 cores of misses for as long as they wait.
The same commit let late images run beside flushes, so that a lasting shortage would slow writers. These are the full size, with the shared cores.

| Budget | Withheld after the surge | Failed from 15 s after it | The WAL's lag then, at the p99 |
|---|--:|--:|--:|
| None, on the first machine | 0.02 | 0 | 18 ms |
| 590 MB, on the same | 0.01 | 0 | 1.4 s |
| 885 MB, on a second | 0.03 | 1.4 million | 14 s |
| The same, and each background thread tied to two cores | 0.21 | 2.0 million | 16 s |
| None, on a third, with 290 MB kept free | 0.02 | 154,000 | 3.1 s |

The machines differ by as much as the variants do, so only the first two rows are a pair. The cache hardly gained, since late reads and growing tails took what the memtables had left.
The busiest tenant caught up more slowly. Once images counted as late, the server took only 360 to 450 MB/s of WAL, and still wrote too few of them. An independent test then found that
[the budget held modest tenants](bugs/two-responses-to-overload-hurt-bystanders.md), and `853df22e` removed both rules.

### A higher price for downloads (`9719c10e`)

Late reads still paid it in a surge, and downloaded 100 to 200 MB/s. It also [slowed every tenant that woke from the store](bugs/two-responses-to-overload-hurt-bystanders.md).

## Wrong guesses

- **That runs at half the size could choose between policies.** Beside compilers, the same program needed from 6.0 to 7.0 of nine cores before the surge. That decided every outcome.
- **That a collapse there was the server's.** With three threads for reading, the load tool was 5 s late, which made every read a read of history.
- **That a backlog is cheaper to take,** because its appends are larger. Ingest took the same 8 to 9 cores for each GB/s.

## The result

**The collapse is smaller, and is not cured.** `rows-surge` ran in turns on one machine, on fresh seeds, with each build under its own load tool. Each cell has the three runs in order.

| | `5ccf073b` | `1794d32f` |
|---|---|---|
| Reads that failed from 15 to 45 s after the surge | 33%; 17%; 30% | 19%; 6%; 16% |
| The WAL's lag then, at the p99, s | 17; 7; never caught up | 14; 6; 11 |
| The p99 before the surge, ms | Failed; 41; failed | 1.2; 2.0; 1.2 |
| Withheld over the run | 0.08; 0.15; 1.06 | 0.42; 0.30; 0.31 |

The following are single runs of `98a646da` at the full size. The other column is from an earlier machine of unknown generation, so the rows are no pairs.

| Workload | `5ccf073b` | `98a646da` | Withheld | The aim |
|---|---|---|--:|---|
| `soak`: the worst second's p99; cores | 2.6 to 177 ms; 9.4 to 10.1 | 12.3 ms; 8.75 | 0.005 | 10 ms; 6.4 |
| `real-steady`: p99; cores | 60 ms; 13.8 | 54 ms; 14.1 | 0.03 | 5 ms; 12 |
| `half-the-cores`: answered in the fault | 20% | 71% | 0.04 | 70% |
| `memory-500`: answered in the flood; failed at the end | 8%; 0 | 7%; 0 | 0.01 | [Its ceiling](admitting-misses.md); 0 |
| `crash-at-peak`: every tenant answers after | 3.8 s | 2.8 s | | No worse |

On Zen 3, `real-steady` had failed 12.6 million reads at `b1e58bc1`, with 0.45 cores withheld. It now wrote 150 MB/s of images to its end, and its tails and misses had nearly stopped growing.
`large`, `stall` and `surge` were not run.

## What stands in the way

**On Zen 3 the server has about a tenth to spare, and a surge needs a third.** This is a sample of 8 s, from 30 s after the surge of the run that kept 290 MB free.
The floor for rows is about 6.5 cores, counted as [for the soak](where-the-time-goes.md#the-floor-and-how-it-was-counted).

| Cores | Computing | In the kernel | The dearest parts |
|---|--:|--:|---|
| Read threads | 4.8 | 1.9 | CRC-32C 0.71, most of it probably the first load of a base; LZ4 0.73; copies 0.74 |
| Ingest | 3.1 | 0.9 | LZ4 0.61; insertion 0.61 |
| Flushes | 1.4 | 0.5 | CRC-32C 0.22. These threads waited for a core for 5.1 s a second. |
| The submitter and the disk's threads | 0.1 | 0.8 | |
| Eviction | 0.5 | 0.1 | |
| **All, of 16** | 9.9 | 4.2 | |

The other two cores were idle in slivers, between the bursts of threads that are tied to them. No function has more than 8% of the whole, and no byte is compressed twice.

- **Images need about a core more.** After a surge they get none while every turn for flushes is taken, so the tails go on growing, and the misses with them. Giving them the flushes' cores made the WAL late instead.
- **Pages that have no images yet are built and packed again at each miss.** That is most of the read threads' LZ4. Caching the old base with its records as a tail would spare it and a read of the disk. That was not built.
- **A third of the answers on rows [must be built](cost-of-a-read-of-rows.md),** mostly because a packed page may not be longer than a page.
- **Fat LTO would save about half a core,** and takes minutes more to link.
- **Late reads go to the store,** 1,000 to 4,000 times a second for 20 s after a surge, because their layers were written around the disk.

The nine signals of being behind became eight. We deleted no mode, and a read still has no single deadline.
