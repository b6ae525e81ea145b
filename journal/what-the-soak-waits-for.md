# What the soak's slowest reads wait for

## The problem

The same build gave the soak a p99 of anything from 1 ms to a collapse. [We suspected](tail-of-reads.md) the
device in the good runs and [the reserved cores](late-images.md) in the bad ones, but had traced neither.

All runs here are 120 s of `soak.toml`, one run each, on AMD EPYC. The server has 16 Zen 3 cores unless a
table says otherwise.

## A calm host and a busy one

Both runs are of `4813d768`. The device's figures come from the kernel's block tracepoints, over 6 s late in the run.

| | Calm | Busy |
|---|--:|--:|
| Withheld by the host, s | 2 | 113 |
| p99, ms | 1.01 | Collapsed |
| Failed reads | 0 | 2.2 million |
| The server's cores | 11.8 | 12.6 |
| Small reads of the disk a second | 31,000 | 44,000 |
| Their time in the device, ms: median; p99 | 0.17; 1.5 | 1.4; 3.6 |
| Discards a second, and the share of time with one in flight | 24; 3% | 223; 33% |
| Ingest: cores, and its wait for a core in s a second | 2.0; 0.8 | 1.8; 2.7 |

**On a calm host the p99 is the device's.** 5.2% of its reads took over 0.7 ms. Of those, 2.0 points began during a
discard, 1.7 during a large write and 0.6 during a small one.

**On a busy host the device is slower too,** since the host's threads serve it. The first failures were of one tenant,
though. Up to 47,000 reads a second waited for log, which is exactly the share of the busiest tenant. Its log is one
serial stream that needs about 0.4 cores, and a runnable ingest thread got only 40% of a core.

## Where the threads run

A script changed the threads' affinities and priorities every 4 s within one run, in random order. Each figure is the
mean of four to six stretches. Both runs collapsed midway, so they show the scheduler under a shortage, and say nothing
of the p99. Each cell has the cores that the threads got, and then their wait for a core in seconds a second.

| Variant | Ingest, Zen 3 | Background | Ingest, 11 Zen 5 cores | Background |
|---|---|---|---|---|
| Ingest floats on the log's cores | 1.9; 2.0 | 2.1; 5.5 | 1.4; 1.6 | 1.6; 4.9 |
| **Each ingest thread has one core** | 2.1; 1.2 | 2.0; 7.8 | 1.6; 0.65 | 1.7; 4.9 |
| And each background thread has one of the unreserved cores | 2.3; 1.0 | 2.6; 6.4 | 1.6; 0.95 | 1.8; 6.1 |
| Or the background has a niceness of 13 | 2.3; 0.65 | 1.8; 7.4 | 1.6; 0.45 | 1.3; 6.2 |
| Or it has one thread on every core, in the idle class | 2.3; 0.56 | 2.1; 9.0 | 1.6; 0.38 | 1.6; 6.5 |
| Or one on every core, at its usual priority | | | 1.6; 0.61 | 2.0; 4.2 |

In the first variant, two to three cores were idle while a dozen threads were queued. This guest's kernel wakes threads
on cores that are already running. That also explains why no reservation was given up: the rule looked at idle time,
and there was enough of it.

Tying the ingest threads was kept. A lower priority for the background helps ingest further, but takes the time from
compaction, which is short of it too.

## What lost

**Freeing a removed file in steps of 512 KiB** is commit `18d20f6f`. On Zen 5, with nothing else on the disk, such a step
took 0.17 ms and a whole extent 1.4 to 2.3. But under the soak on Zen 3, each step took 1.4 ms. A discard seems to wait until
the device has drained, whatever its size. Discards were then in flight for 21% of the time, and 36% of the reads were slow.
That run also lost 28 s to the host. What is left is to discard less often, which needs an allocator within large files, or to
mount the cache without `discard`.

**Flushing memtables at a quarter of `--max-undurable-mb`,** and not at half, gave the cache 350 MB and saved about 3,000 of
33,000 reads of the disk a second. It wrote no more bytes. But tenants that trickle, as in `cost.toml`, would by arithmetic
make 1.8 times as many PUTs, and those cost far more than the memory does.
