# Holding the soak

This page puts together the engine's separate changes: [bases and tails](bases-and-tails.md),
[images on demand](images-on-demand.md), [the memtable's segments](memtable-segments.md),
[reads in rounds](reads-in-rounds.md), [the reused heap](reusing-the-heap.md) and the disk's queue.

## The disk has room

These are six runs of `fio` on the Zen 3 machine, with 26,000 random reads of 5 KB a second.

| Beside 490 MB/s of paced writes | p90 of a read, µs | p99, µs |
|---|--:|--:|
| None | 150 to 220 | 220 to 360 |
| Overwrites of 128 KiB, one in flight | 190 to 310 | 260 to 450 |
| Of 1 MiB | 250 to 360 | 440 to 600 |
| Of 256 KiB to a new file | 220 to 330, and once 708 | 320 to 460, and once 3,162 |

Alone, the disk gives 85,000 to 112,000 reads a second. So even pacing leaves room for a p99 of 1 ms.

## The runs

Each is one run on 32 Zen 3 EPYC cores, of which the server has 16. The short soak is `soak.toml` with three phases of
25 s and a deadline of 2 s. The runs differ in several changes and in what the host withheld, so they isolate no gain.

| Commit | What it adds | Workload | Failed reads | p99, ms | Cores | Withheld, s |
|---|---|---|--:|--:|--:|--:|
| `4c390bf2` | Tails, the planner, the queue, segments | Short soak | 2.6 million | | 14.0 | 49 |
| | | `peak` | 0 | 3.9 | 13.6 | 2 |
| `fc0dd3ab` | Reads in rounds, the heap | Short soak | 0 | 2.0 | 12.2 | 1 |
| | | `peak` | 0 | 7.4 | 12.7 | 14 |
| | | `real-steady` | 39 million | | 15.1 | 67 |
| `759b8ac7` | Reserved cores, images for the disk's sake | `soak` | 51 million | | 12.8 | 499 |
| | | `peak` | 0 | 2.2 | 12.5 | 2 |
| `ec6f7a74` | Reservations yield; ingest is preempted | Short soak | 0 | 3.5 | 12.7 | 4 |
| `26ad8c8f` | The disk's target is 3/4, not 13/16 | `soak` | Unfinished after 490 s | | | 193 |
| | | `peak` | 0 | 81 | 12.7 | 10 |

`hot-restart` passed on 2.1 cores, and was served again after 1.2 s. `stampede` and `thrash` passed at `fc0dd3ab`, and `alone` and `stampede` at `759b8ac7`. There `surge` had not recovered
after 15 s, and `neighbour` missed with 3.1 ms for the calm tenant beside a writer. The collapsed `soak` also outgrew the
emulator's bound, after which its audit's reads failed. `crash-at-peak` at `26ad8c8f` says little: the host withheld 333 s,
the load tool ran 7 s late, and 10,697 reads failed.

**The changes after `fc0dd3ab` may have made the p99 worse.** The short soak's seconds went from 0.9 to 1.4 ms to 2 to 4 ms, the
read threads from 6.8 to 7.5 cores, and their wait for a core from 0.04 to 0.3 to 0.7. Those changes need timing in turns.

## What sustains the collapse

The soak needs about 150 MB/s of images. In every collapse they came at under half of that.

1. The cores run short, and image jobs get 0.2 cores where they need 0.5.
2. Images and the deltas above them outgrow the disk at a backlog of about 7 GB. Misses and jobs then go to the store.
3. Tails and late reads' memtables take the cache, so misses rise from 28,000 to 45,000 a second, and cost still more cores.
4. Tails are shed, those of the busiest tenants first. Their jobs must now scan gigabytes of deltas.

A short soak with `cores = 12` on Zen 3, or 8 on Zen 5, shows steps 1 to 3 within a minute.

One full soak at `2d821c8f` on Zen 5 showed a slower way to fall behind. It failed 118,000 of 90 million reads, and the host withheld
0.1 to 1.5 cores. It recovered from a stall at 80 s, in which the load tool ran 1.1 s late, and most seconds then had a p99 of 1 to 5 ms.
But its backlog grew from 6 to 24 GB, although compaction wrote 120 to 150 MB/s, and its last 20 s had a p99 of seconds. The growth
is about the busiest tenant's rate of flushes, so my guess is that this tenant got no images after the stall. That was not checked.

## What was tried against it

Commit `6b7ddda9` has the switches. These are 60 s of the soak on 12 Zen 3 cores, which is fewer than it needs.

| Background threads | Failed reads, thousands | Withheld, s |
|---|--:|--:|
| As they are | 2,653 | 46 |
| Never yield the core, and the thread an eighth as often | 109 | 1 |
| The same, with the readers' weight | 178 | 1 |
| The same, with ingest's weight | 1,378 | 35 |

The results follow what the host withheld, and not the switches. On 16 cores the third variant raised the p99 from 3.5 to
10.8 ms, so none was taken. The guess that weight starves the jobs looks wrong: five jobs at their weight should get a whole core.
[Late images](late-images.md) measures what they wait for.

A job that gives way now keeps its tails, where its later turns used to scan the deltas. That gain was not measured.

## Pacing lost on Zen 3 too

These are 39 s of the soak.

| Variant | Read threads, cores | Ingest, cores | p99, ms | Withheld, s |
|---|--:|--:|--:|--:|
| As it is | 6.8 | 1.9 | 1.4 | 1 |
| 32 pages a connection; log in ticks of 1 ms | 7.4 | 2.0 | 6.3 | 51 |
| 32 pages; reads in ticks of 100 µs; three threads for log | 7.5 | 2.0 | 1.8 | 5 |
| Both ticks; three threads for log | 7.7 | 1.9 | 4.8 | 7 |
| No reserved cores, and the ring's workers on the reader's core | 7.1 | 2.2 | 3.3 | 6 |

I had guessed that wake-ups explain why the read threads take 6.8 cores there and 3.8 on Zen 5. They do not. The kernel has 2.6 of
those cores, and the rest is unexplained. The ring's workers also wait about one core's time for a core, even in a healthy run.
