# Who gets the memory

**Each figure is from one run,** on AMD EPYC. The Zen 5 machine was shared with compilers, and the Zen 3 machine was not.

## The soak has no spare gigabyte

About 0.85 GB of the soak's 8 are neither cache nor log. I had guessed that one large user was hiding there. We sampled
every 256 KiB that was allocated, 45 s into the load on Zen 5:

| Live on the heap | MB | Counted as |
|---|--:|---|
| Tails | 530 | Tails |
| Small memtables and directories | 380 | Log |
| The cache's hash tables and remainders | 320 | Cache, for about 205 of them |
| Extents of flushes | 90 | Partly log |
| Tables | 30 | Cache |
| All the rest, of which no part has 20 MB | 140 | Other |

That explains about 0.3 GB. One trim of the heap freed about 0.35 GB more, which lie ready for the next burst: a retirement
copies all of a tenant's tails, and jobs fill extents of 8 MiB. The remaining 0.2 GB are probably the allocator's rounding and tables.

Over a whole soak, 100 MB of cache spared about 800 of 30,000 misses a second. These options were only estimated, and not built:

| Option | Gains, MB | Costs |
|---|--:|---|
| A quarter less for memtables | 290 | A quarter more flushes, and a third more copying of tails, which is about the processor time that it saves |
| Tails and extents in the pool's chunks | 300 | A new allocator for each |
| Hash tables that shrink sooner | 45 | More copies under a shard's lock |
| A smaller margin | 40 | Appends pause sooner |

## An outage

`outage.toml` collects 1,925 MB of log, which take about 1,280 MB. The log could have 1,360 MB, of which the last eighth is
for modest tenants. So appends were held for the last 2 s, and reads waited for them, while the cache still had 420 MB.
The log may now have 1,550 MB of 2,000. If the process then runs short, the reclaimer cuts that limit as before.

| Limit | Machine | Appends held | p99 of local reads |
|---|---|---|--:|
| 1,360 MB | Zen 5 | For 2.2 s | 465 ms |
| 1,550 MB | Zen 5, starved of cores | None | |
| 1,550 MB | Zen 3, with later changes to compaction | None | Under 2 ms; all reads had 0.49 |

At first the limit also rose from 480 to 616 MB on a server of 1,000. `memory-1000.toml` then reached 1,003 MB in one of four
runs, just after its restart, and 942 to 945 MB in three shortened ones. Three such runs of the earlier code reached 925 to 938 MB.
The limit there is now 550 MB, with which two runs reached 938 and 943 MB.

A server of 8,000 MB had one limit of 2,340 MB for memtables and for layers that wait for the store. That limit now holds only
for memtables. With the old limit, `store-down.toml` failed 1.0 million reads on Zen 3. It cannot avoid holds even now:
1.5 GB of log are not durable when the outage begins, 2.5 GB follow, and `--max-undurable-mb` is 3,900.

## After a restart

We wiped a server of 1,000 MB 18 times under the load of `memory-1000.toml`, and sampled its metrics about 20 times a second. The highest peak
was 962 MB. The backlog fills the memory at up to 1.6 GB a second, while the cache is empty and has nothing to give. About 470 MB are then neither
log nor cache, of which waiting requests count for 80 to 130.

The last rise comes when the budgets are already cut by 70%, and appends are held. In the worst trace the log grew from 399 to 491 MB in 150 ms, and
waiting requests by 2 MB, so their reserve is not the cause. We infer that flushes were copying large memtables of pages that do not compress.
Nothing reserved those copies, and work does not wait for an exhausted reclaimer.

The cut also began late, at up to 74%, since the reclaimer sleeps for 0.5 s unless the margin is reached. Measuring sooner (`a9a86fe8`)
began it at 1 to 17%. But one of ten restarts then reached 971 MB, which is the trace above, so that was not enough by itself.
It is now combined with [a bound on the copies](bugs/flushes-passed-the-memory-budget.md).

## A small server after a burst

After the burst of `memory-500.toml`, 250 to 300 MB are neither cache nor log. Compaction has about 75, waiting requests
and arriving frames 50, tenants 36 and the program 32. The cache sat at its floor of 14 MB, while tails kept 25 to 40. The eight large
tenants' tables need 35 MB, so reads kept loading them again.

| Variant | Machine | Tables loaded a second, at most | Reads failed in the last phase |
|---|---|--:|--:|
| Before | Zen 5 | 30,000 | 6,784 |
| Tables come before tails | Zen 5 | 14,400 | 10,051 |
| Also: the tails' limit follows the recent peak of other needs; no cold cuts while appends lack memory | Zen 5 | 4,200 | 15,087 |
| The same, with later changes to compaction | Zen 3 | 4,300 | 9,463 |

**So the tables thrash less, but the workload still fails, and no gain in failed reads was shown.** The runs on Zen 5 lost
different amounts of processor time to other work. The steadier limit is also meant to keep tails from being loaded and shed in turn, which happened up to 100 times a second.

Leaving cold cuts to a merge (`ded5e76e`) was meant to free memtables sooner. Ingest still fell to about 20 MB/s, and it lets
chains grow, so it was not kept.

What remains is the processor. Without tails, a read of a large tenant and each of 400 cuts a second walk through 20 to 30 deltas.
That is 55,000 reads of the disk a second, all four cores are busy, and the images that would end it share 0.9 cores with
the cuts and the flushes.

We then made no cuts through six or more deltas for a tenant whose images were due (`48f049ad`). These two runs were on Zen 5, and the
host withheld up to 0.4 cores from the second. The first three columns are for the 10 to 20 s after the burst.

| Deep cuts | Reads of the disk a second | The disk threads' cores | Ingest, MB/s | Reads failed in the last phase |
|---|--:|--:|--:|--:|
| Made | 41,000 to 45,000 | 0.8 | 23 to 26 | 5,248 |
| Left to the images | 24,000 to 29,000 | 0.2 to 0.4 | 28 to 36 | 10,771 |

**That saved work but no reads, and it leaves the chains of past positions long, so it was not kept.** My guess that flushes were held up by
their cuts was wrong. The large tenants' log stayed 18 to 20 s late either way, because they are held for memory: the log may have 90 MB, of which the small
tenants keep about 35. Compaction also made little progress, with 0.06 cores for images in the first run, and the background threads waited for a core
three times as long as they ran. Passing seems to need both the burst and the images to go about three times as fast.
