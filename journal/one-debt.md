# One measure of debt

## The problem

[Two rounds](recovering-from-overload.md) of work on [late images](late-images.md) had left three flags for lateness, a weight for image jobs, and a
rule with three timers for yielding a core to readers. Each switched at a threshold of its own. None slowed a writer, so nothing
bounded a backlog but the depth of 240 deltas, which is 15 GB for one tenant. They are in `7df73c89`.

## The design

The host measures by how much the tails or the deltas overdraw their target, and [everything else follows](../docs/resource-control.md#compactions-debt) from that number.

| Was | Is |
|---|---|
| Late compaction had its whole share of the disk, and turns of 60 s. | Both grow with the debt. |
| Late writes of flushes ran four at a time. | A write's own wait already raises its share, up to four. |
| While upkeep was late, one miss in 1,024 could start a download. | None starts while writes wait for the disk. |
| While upkeep was late, a write evicted many files at once. | It does once it has waited. |
| Background work yielded its core, less often when late, and image jobs least. | It does not. Since [the cores are divided](fixed-pools.md), no reader is waiting for that core. |

Two choices still have a threshold, since a merge or a cut is either made or not.

## The options

| Option | Verdict |
|---|---|
| Slowing writers for the tails' memory too | Not built. A tail can be evicted, and its target shrinks in an outage of the store, just when the WAL must catch up. The prototype's brake also fed its own overload, because reads wait for their WAL. |
| Holding writers at the largest debt | Not built, for the same reason. They are delayed by at most 0.5 s an append. |
| Counting each delta as several, so that the limit on depth does it | Written and dropped. A tenant with tiny deltas would be held for the length of a long job, or the debt would start merges that the images make needless. |
| Always evicting many files at once | It thinned out bundles of small files in place of emptying them, which a test caught. |

## What remains

A debug build still failed a fifth of the reads in the last phase of `memory-500.toml`, on a busy host. The debt slowed no append there.
The large tenants' WAL never caught up, since the log's two cores were full, and dividing and reclaiming memory took 0.7 of them.

The gains of the deleted rules were never timed one by one, and nor was their removal. A server with fewer than four cores, or with
shared ones, still runs upkeep beside its readers, and now relies on the kernel's priorities alone.
