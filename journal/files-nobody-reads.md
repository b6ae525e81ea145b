# A busy disk is spared the files that nobody will read

## The problem

At the peak the disk takes 31,000 to 45,000 small reads and 300 MB of writes a second. The AMD machines' disk cannot keep that up: reads wait longer, flushes fall behind, the log
takes the cache's memory, and more reads miss. More memory would help little. With 6.1 GB of cache, half the peak still missed 13,000 times a second.

But the tenants that write the most are read the most, so all their pages are kept, and their files are written for nobody.

## The rule

A flush, or images from a snapshot, go to the store alone if all of this holds:

- readers need the disk over 20,000 times a second;
- the stratum is large;
- a sample of its pages is kept, and the tenant's pages are worth five times what the cache is evicting;
- next to none of the tenant's reads have waited for a file lately.

Until it is uploaded, such a layer stays in memory, as one does that finds the disk full. If uploads lag, it goes to the disk after all.

## What it gave

One run each of `peak.toml` without its last phase, in this order, on one machine with 32 AMD EPYC cores. The switches were not committed; `285815f` is the last commit that writes everything.

| | Written, MB/s | p99, ms | Reads failed | Memory, MB |
|---|---|---|---|---|
| **Spared** | 180 to 260 | **1.47** | 0 | 7,841 |
| Not spared | 290 to 370 | Collapsed after 24 s | 156,762 | 9,070 |
| Spared at three times the worth, fuller connections, background always confined | 170 to 250 | 1.99 | 0 | 7,840 |
| Spared at three times the worth, background at a reader's priority | 170 to 250 | 1.74 | 0 | 7,840 |

The lower threshold spared no more strata, so the tenants' own misses are what limits it.

## The price

After a crash at the peak, the busiest tenants' newest files are not on the disk, and come from the store as after a failover. So does their recent history, and we have timed neither. The first images
that are made on a calm disk end that.

It also deepens a collapse. In one run a reader fell behind, its late reads needed those files, and the downloads took the disk. A way to answer late reads from memory should come next.

## What failed

The first version wrote as much as before. Some 35 reads a second of the busiest tenants needed files, and four requests pay for a download of 8 MB, so 2.3 GB came back.
We first made a spared extent wait for 64 more requests, which saved 0.5 GB and stays. The cause was elsewhere: cutting a long chain read the page at the very tip and kept the result,
which readers 100 ms behind could not use. A cut now leaves kept pages alone.

## Beside it

- **Snapshots take turns** while the disk is busy. Tenants reach their depth together, and several at once took 500 MB from the cache and the process to 7,984 MB.
- **Spare files shrink by 256 KB,** not 1 MB. Each discard stops the device, for about 0.4 ms in place of 0.8. Reads over 1 ms fell from
  about 70,000 to 19,000 in one run each on the Intel machine, but the second also had queues of 4 pages on a connection, not 6. Those cost the AMD machine 0.6 cores for no gain, and were not kept.
- While flushes are behind, writes go in large pieces, and memory goes back to the system faster. The one collapse since
  stayed within its memory, at 7,966 MB, and did not recover while the load lasted.
