# Where the time goes

One server of 16 cores ran the whole of `bench/workloads/soak.toml`: 90 million reads beside 500 MB/s of WAL, for 300 s. The
machine was a guest with 32 AMD EPYC cores, 128 GB and one virtual disk. `9807fc11` and 0.2.0 (`4db144c2`) ran in turns, both
under the newer load tool. *Withheld* is the mean number of cores that the host kept from the guest. Bold misses a bound.

| Seed | Build | Failed reads | p50, ms | p99, ms | Worst second's p99, ms | Cores | Withheld |
|---|---|--:|--:|--:|--:|--:|--:|
| 64414 | 0.2.0 | **22,900,000** | 64 | **Failed** | **Failed** | 13.9 | 0.55 |
| 64414 | `9807fc11` | 0 | 0.14 | **2.70** | **228** | 10.3 | 0.41 |
| 25914 | 0.2.0 | **47,000,000** | Failed | **Failed** | **Failed** | 12.4 | 3.30 |
| 25914 | `9807fc11` | 0 | 0.13 | 0.79 | 2.0 | 9.5 | 0.01 |
| 62895 | 0.2.0 | **1,300,000** | 0.26 | **Failed** | **Failed** | 12.5 | 0.01 |
| 62895 | `9807fc11` | **50,900,000** | Failed | **Failed** | **Failed** | 7.8 | 7.88 |

The run with seed 25914 is the first to meet every bound. **It took 9.5 cores, which is three times the floor of 3.2, and 0.76 of what 0.2.0 took on an
equally calm host.** The aim of half is not met, and the [last changes](hints-in-bursts.md) did not measurably lower the whole. In the last run the host
withheld 12 cores for most of the time, and [the server collapsed](a-busy-host.md).

| Cores | Read threads | Submitters | Ingest | Flushes, compaction and uploads | Disk and memory |
|---|--:|--:|--:|--:|--:|
| `9807fc11`, seed 25914 | 4.65 | 0.52 | 2.09 | 1.68 | 0.49 |
| `9807fc11`, seed 64414 | 5.02 | 0.53 | 2.27 | 1.80 | 0.56 |
| 0.2.0, seed 62895 | 6.94 | 0.51 | 2.00 | 2.20 | 0.76 |

With seed 64414, the two worst seconds had 4 to 5 cores withheld. The third had none, a p99 of 119 ms, and writes of 14 ms on the disk.

## Earlier builds

These ran on two other machines of the same kind, with each version under its own tool.

| Seed | Build | Failed reads | p50, ms | p99, ms | Worst second's p99, ms | Cores | Withheld |
|---|---|--:|--:|--:|--:|--:|--:|
| The file's | `5d50e4d0` | 0 | 0.14 | **2.38** | **631** | 11.0 | 0.11 |
| 8915 | `5d50e4d0` | 0 | 0.13 | 0.82 | **107** | 9.5 | 0.01 |
| 8987 | `5d50e4d0` | 0 | 0.13 | 0.81 | **16** | 9.5 | 0.01 |
| The file's | 0.2.0 | **8,500,000** | 1.1 | **Failed** | **Failed** | 13.0 | About 0.15 |
| 8915 | 0.2.0 | **34,000,000** | 760 | **Failed** | **Failed** | 13.0 | About 1.5 |
| The file's | `d55384f6` | 0 | 0.12 | **1.24** | **15** | 11.3 | 0.03 |
| 2 | `d55384f6` | 0 | 0.12 | 0.83 | 8.1 | 10.1 | 0.02 |
| 3 | `d55384f6` | 0 | 0.12 | 0.99 | 7.1 | 10.4 | 0.09 |

No answer was wrong.

| The runs above, in order | `5d50e4d0` | `d55384f6` |
|---|---|---|
| Cores of the read threads | 5.5, 4.7, 4.6 | 5.6, 4.8, 4.9 |
| Of the submitters | 0.6, 0.5, 0.5 | 0.6, 0.5, 0.5 |
| Of ingest | 2.5, 2.1, 2.1 | 2.6, 2.4, 2.5 |
| Of flushes, compaction and uploads | 1.8, 1.6, 1.7 | 1.8, 1.7, 1.8 |
| Of the disk threads and the upkeep of memory | 0.6, 0.5, 0.5 | 0.6, 0.6, 0.6 |
| Disk reads a second | 35,000, 32,000, 32,000 | 36,000, 33,000, 33,000 |
| Written to the disk, MB/s | 107, 109, 105 | 113, 110, 113 |
| Uploaded, GB | 144, 145, 145 | 144, 145, 147 |
| The WAL's lag at the p99, ms | 19, 17, 16 | 16, 14, 14 |
| The p99 of the calm seconds, ms, and their share | 2.43 (86%), 0.82 (100%), 0.81 (100%) | 1.22 (99%), 0.81 (98%), 0.86 (91%) |

We first blamed three changes to the server for the worst seconds of `5d50e4d0`. [Stalls of the disk and the first touch of
memory](a-busy-host.md#the-worst-second) now look likelier. The profile and the slow seconds below are
those of `d55384f6`.

## Computing, sending, disk and waiting

`perf record -g -e cpu-clock -F 499` sampled the server's cores for 8 s, from about the 90th second of seed 3. The kernel's
samples are classed by their call stacks. That stretch was the run's busiest, at 12.2 cores against a mean of 10.4, and it
includes the cost of sampling. So do that run's figures above.

| Cores | Computing | Sockets | Disk path | Wake-ups and the rest of the kernel |
|---|--:|--:|--:|--:|
| Read threads | 3.36 | 2.01 | | 0.58 |
| The submitter | 0.01 | | 0.45 | 0.04 |
| Ingest | 1.84 | 0.56 | 0.10 | 0.25 |
| Flushes, compaction and uploads | 1.63 | 0.20 | 0.03 | 0.28 |
| Others | 0.41 | 0.01 | 0.25 | 0.16 |
| **All** | **7.25** | **2.77** | **0.83** | **1.31** |
| Share of the 16 cores | 45% | 17% | 5% | 8% |

The other 24% were idle. The largest single costs are CRC-32C with 1.0 core, which runs its 128-bit variant here, prefetching
with 0.6, and copies with 0.6 in the program and 0.4 in the kernel.

## Why the slowest reads were slowest

The disk makes about one read for every nine that the server answers, so the slowest 1% are probably the slowest tenth of the
misses. Under ten reads in a run waited for the object store. No single read was traced. The table sorts each run's seconds by
their p99, and gives medians for the three seeds.

| Seconds with a p99 of | How many | Disk reads a second | A disk read, ms | Written, MB/s | Withheld |
|---|---|---|---|---|---|
| Up to 1 ms | 168, 254, 217 | 35,000, 33,000, 34,000 | 0.15, 0.13, 0.15 | 75, 81, 78 | 0.02, 0.01, 0.01 |
| 1 to 2 ms | 71, 41, 70 | 38,000, 39,000, 35,000 | 0.22, 0.25, 0.24 | 157, 204, 170 | 0.03, 0.02, 0.06 |
| 2 to 10 ms | 60, 5, 13 | 38,000, 37,000, 33,000 | 0.23, 0.22, 0.34 | 148, 219, 144 | 0.04, 0.01, 0.82 |

**The slow seconds are those in which the server writes twice as much,** and a disk read then takes half as long again or more.
That is a correlation, since the jobs that write also take cores. In seed 3 the slowest seconds were the host's. Nothing here
explains why the file's seed had 60 seconds over 2 ms, and one of 15 ms. The load tool's lateness was 0.06 ms at the p99.

## The floor, and how it was counted

The soak offers its load on a schedule, so it always lasts 300 s, and its cost is counted in cores. There is one server, so
there is no tail of slow machines. The floor is an estimate, made for `4db144c2` on an Ice Lake Xeon and not repeated for
this processor. It assumes four pages in a `send`, three batched loads from memory and one copy for a hit, and one copy
in each stage of the WAL.

| Work | Least cost | Rate, a second | Cores |
|---|---|--:|--:|
| A read's sockets | 2.7 µs to send, 0.5 to receive | 300,000 | 0.96 |
| Finding and copying its page | 1.2 µs of loads, 0.5 to copy, 0.6 for the frame and admission | 300,000 | 0.69 |
| A miss | 5 µs in the program, 12 in the kernel | 26,000 | 0.44 |
| An append | 2 µs | 30,000 | 0.06 |
| A megabyte of WAL | 2,000 µs: sockets 300, parsing 200, packing 150, memtable 450, flush 300, tails 150, compaction 150, upload 200, disk 100 | 500 | 1.00 |
| **All** | | | **3.2** |

## What the disk gives

`fio` made direct reads of 4,608 bytes through io_uring, at Poisson times, over a file of 16 GB. Paced threads overwrote that
file in pieces of 256 KiB. The device is virtio with one queue, under ext4 mounted with `discard`. Each cell is one run of 5 s,
and gives the p50 and the p99 in µs. At most 0.01 cores were withheld.

| Reads a second | No writes | 100 MB/s | 200 MB/s | 400 MB/s |
|--:|--:|--:|--:|--:|
| 10,000 | 116; 325 | 125; 329 | 117; 309 | 130; 370 |
| 20,000 | 146; 378 | 138; 366 | 123; 342 | 148; 444 |
| 30,000 | 146; 415 | 152; 432 | 168; 522 | 199; 602 |
| 45,000 | 207; 684 | 214; 757 | 230; 733 | 234; 749 |

- **The ceiling is 78,000 reads a second,** with no writes.
- **Short runs flatter it.** Over 90 s of 45,000 reads beside 400 MB/s, the p99 was 11 to 15 ms in four stretches of 10 s in a
  row. It then recovered under the same load, so the first guess, a token bucket, was wrong. Shorter episodes of 3 to 9 ms came
  at 20,000 beside 400 MB/s and at 30,000 beside 200 MB/s, the latter with 0.15 cores withheld. Their cause is not known.
- **Removing files hurts.** At 30,000 beside 200 MB/s, it raised the p99 from 0.5 ms to 1.4 and 2.1 ms.
- Appending was as good as overwriting, and `mq-deadline` as good as no scheduler. Pieces of 64 KiB added 30 µs to the median.

## How the limit moved

Each row is one run of the soak, shortened, on the same kind of machine.

| Build | Seconds | Failed reads | p99, ms | Cores | Withheld | What limited it |
|---|--:|--:|--:|--:|--:|---|
| `7df73c89` | 100 | 430,000 | Failed | 13.0 | 0.11 | The disk, beside 382 MB/s of writes and 102 discards a second |
| The first build with [write-around](write-around.md) | 120 | 6,500,000 | Failed | 12.9 | 0.44 | Image jobs fell behind, tails grew, and the disk's reads reached 66,000 a second. |
| The same | 120 | 0 | 1.46 | 12.4 | 0.23 | They reached 53,000. |
| `2bf8aed5` | 150 | 3,300,000 | Failed | 12.0 | 1.67 | They reached 60,000. |
| The same | 150 | 0 | 1.56 | 11.4 | 0.09 | They reached 56,000. |
| The same, with half the share for tails | 150 | 7,100,000 | Failed | 11.3 | 3.76 | They reached 57,000. |
| The same | 150 | 0 | 4.14 | 11.1 | 0.04 | They reached 65,000. |

With `76ec0f7b` the image jobs keep up. The disk's reads reach 37,000 to 39,000 a second at the end of the whole soak, and in
two runs of three they were still rising by up to 1,300 in each 30 s. Nothing longer has run.

## What stands in the way

- **The read threads** take 4.6 to 5.5 cores against a floor of 1.7 for hits. Their sockets alone take 2.0, and
  [each miss about 40 µs](resting-between-rounds.md).
- **The WAL** takes about four cores in ingest, flushes and compaction, against a floor of 1.1.
- **A busy host.** Builds since `d55384f6` failed no read with up to 1.5 cores withheld, and millions with 2.8 or more.
- **`real-steady`** [takes 13.4 cores](cost-of-rows.md), and has a p99 of 11 ms.

## Runs of `peak` and of rows, before the cores were shared

`peak` ran in turns with the baseline `03190997`, each under its own load tool. The baseline failed 14.4, 12.6 and 11.7 of 16.5 million
reads, and its tool ran seconds late. `9807fc11` failed none, and its worst second was always the first at the peak's rates:

| Seed | The peak's p99, ms | Worst second's p99, ms | Cores over the whole run | Withheld |
|---|--:|--:|--:|--:|
| 94499 | **62** | **302** | 8.0 | 0.54 |
| 81907 | 0.97 | **43** | 7.9 | 0.06 |
| 92832 | 0.84 | **59** | 7.3 | 0.01 |

These ran once each on calm hosts, with at most 0.05 cores withheld. The load tool had not touched its store's memory before the first, which
[probably slowed the store](a-busy-host.md#the-first-touch-of-memory).

| Workload | Build | Failed reads | p99, ms | Cores |
|---|---|--:|--:|--:|
| `real-steady` | `5ccf073b` | **18,500,000** | **Failed** | 12.5 |
| `real-steady` | `80279253` | 0 | **11** | 13.4 |
| `records` | Shortly before `b966bfcc` | 0 | **2.2** | 9.4 |

At half of its tenants and rates, `half-the-cores` failed reads only during its fault, in one run of `0c3e2f98` on a Xeon.
