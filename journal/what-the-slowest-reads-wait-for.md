# What the slowest reads wait for

## The problem

On calm AMD EPYC hosts, the soak's worst second had a p99 of 177, 97, 2.6, 189 and 187 ms in five runs, where 10 is allowed. `real-steady` had a p99 of
11 to 60 ms. The suspects were upkeep that holds a bucket's lock, and `MADV_COLLAPSE`.

## How it was traced

A preloaded library logged every wait of over 2 ms on a futex, with the stacks of the waiter and of the waker. It also logged each `madvise` of over 2 ms, and each
gap of over 3 ms between a read thread's polls. A sampler watched the device's counters every 3 ms, and one run had the block layer's tracepoints.

The workloads and the machine are those of [sharing the cores](sharing-the-cores.md): about half of the full size, on 12 Ice Lake cores, beside compilers. Each figure is from one run.
**Nothing was traced at the full size.**

## The soak's worst seconds are the disk's

In 77 s of the soak, four seconds after the first had a p99 of over 2.4 ms: 5, 45, 60 and 130. In each, the device completed no read for 16 to 33 ms, three to seven times in a row. In no other second
did it do so. Read threads waited for locks for at most 8 ms in each of those seconds.

In the run with tracepoints, the two longest such gaps were behind the kernel's writeback of buffered files, in requests of up to 4 MB. Those files were not the server's, which writes with `O_DIRECT`, in 128 KiB.
These guests set `vm.dirty_expire_centisecs` to ten minutes. So the output of a build reaches the disk long afterwards, in the middle of whichever run is going on.
That would explain why the first runs on a machine had the worst seconds, but it has not been shown on those machines.

A further soak began with `sync`, and then had another file written and removed.

| | Gaps of the device of over 15 ms | The worst second's p99, ms |
|---|--:|--:|
| The first 89 s | 0 | 7.9, in which the load tool was late |
| While 670 MB of that file were written back | 11 | 360 |
| While it was removed, on a mount with `discard` | 5 | 53 |

**Run `sync` before a measurement,** and give a server's cache a device that nothing else writes to.

## On rows, read threads slept on the page table's locks

With the log's cores full, read threads slept on a bucket's lock 618 times in 75 s, for 2.2 s in all and up to 17 ms. With all its connections waiting, that is enough to set a p99.

| Who woke the read thread | Seconds |
|---|--:|
| Ingest, which holds 16 locks at a time | 0.96 |
| Another read thread, which had waited first | 0.62 |
| A flush | 0.39 |
| An image job | 0.05 |
| Eviction | 0.01 |

The guess that upkeep was to blame was half wrong. Ingest has the highest priority, but upkeep still gets a fifth of its core, a tick at a time. So raising the holder's priority, or shortening what a flush does under the lock, would have cured under half.

**A read now looks at the lock first.** If that stays held for 10 to 25 µs, the read tries again after a millisecond, and its thread goes on. In the next run of 75 s no hit slept on a
bucket for 2 ms. A miss that puts its base in the table still can, which was 4% of those waits. So can the check for a hit that is made while the disk is overloaded.

The next heaviest wait, 0.2 to 0.8 s in a run, was for the lock of a tenant's marks. An append woke the reads that it let in while it held that lock, and those reads take it first. They are now woken afterwards, which was not timed.

## What is left on rows is late WAL

The median second then had a p99 of 1.2 to 1.7 ms, and a whole run 2.1 to 2.2. The bad seconds are those in which the busiest tenants' WAL is 50 to 150 ms late. A tenant has one append in flight,
and the busiest has a quarter of the WAL, which takes about two thirds of a core.

| Variant, for 18 s each in one run | p99 of the median second, ms |
|---|--:|
| As it is | 1.55 |
| Without `MADV_COLLAPSE` | 1.62 |
| Workers for large appends preempt the threads for small ones. That halved their wait for a core. | 1.57 |

None was kept. Nor did it help to let those workers float, or to give upkeep a niceness of 13.

## Open causes

- **The first second after a step in the load.** On rows, that second has had a p99 of 1 s on EPYC. `memory_waits` jumps in it and never again, so appends pause for the reclaimer. By the code, a full cache cannot
  give memory to the growing heap quickly. Eviction frees slots, and their slabs become empty only near the end of a defragmenting revolution of the hand. The runs here stepped to 0.55 of that WAL. Three of six had
  22 to 121 such waits, at times that were not recorded. The step's second had a p99 of 0.6 to 28 ms, and the 28 were in a run without any. So they neither show nor refute this cause.
  More free memory before a step would cost cache all the time, and evicting whole slabs would need a map from slots to entries. Neither was built.
- **Appends still sleep on the buckets' locks,** for 1.3 s in 94 s of rows and up to 38 ms. Three quarters of that was behind a flush that had lost its core.
- **A miss can sleep on the lock of the disk cache's table,** for 0.1 s in such a run.

## Wrong guesses

- **`MADV_COLLAPSE`.** Many calls take 2 to 23 ms here, far more than the 0.3 that was assumed, and the calls add up to 0.2 s in some seconds. Before the reads stepped aside, the p99 of rows was 3.6 ms with it and 2.5 without.
  Probably ingest waited for a page that was being copied, while it held its buckets. No difference is left, so it stays.
- **A timer of TCP,** because 177, 187 and 189 ms are so near to 200. The device's stalls left nothing for it to explain.
- **The server, when it was the load tool.** Three runs of rows had WAL that was 100 to 400 ms late, whatever the variant. The tool's writers and the store had filled their four cores. With five, and a quarter fewer reads, the p99 of the lag fell from 196 ms to 57.
- **The reclaimer,** which may run on a read thread's core. Keeping it on the log's cores halved the read threads' wait, and left the p99 as it was.
