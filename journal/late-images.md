# Late images

## The problem

In [every collapse of the soak](holding-the-soak.md#what-sustains-the-collapse), images came at under half of the 150 MB/s that it needs.
Nobody had measured what the jobs wait for.

## What a job waits for

A temporary patch wrapped each job's future, and booked each of its waits to the call that was pending. These are the means in seconds for
image jobs of about 135 MB, in two runs of `soak.toml` on 16 Zen 3 EPYC cores. *On a thread* includes that thread's waits for a core.

| Run and time | Jobs | On a thread | Reads | The runtime's queue | Upload | Writes to the disk | Commit |
|---|---|--:|--:|--:|--:|--:|--:|
| A, first 100 s | 60 that the host asked for | 1.95 | 0.29 | 0.51 | 0.21 | 0.14 | 0.03 |
| | 22 of the busiest tenants | 3.00 | 1.44 | 0.48 | 0.25 | 0.18 | 0.03 |
| A, second 100 s | 61 that the host asked for | 1.87 | 1.32 | 0.74 | 0.25 | 0.40 | 0.03 |
| | 8 of the busiest tenants | 3.94 | 6.63 | 1.07 | 0.36 | 0.23 | 0.02 |
| C, second 100 s | 69 that the host asked for | 3.75 | 4.30 | 0.72 | 0.68 | 0.81 | 0.03 |

So jobs wait for cores and for reads. Memory, uploads and commits hardly matter. The wait for a job's first turn was not recorded.

## Causes and changes

Several mechanisms made a late tenant later still. Most were found by reading the code. **They were not timed one by one.**
The first four have deterministic tests, in the engine's `tests/tenant/catching_up.rs`.

| Cause | Change |
|---|---|
| A tenant that was behind by more than twice its retention got images at its horizon after each job at its tip. Those scanned the whole backlog, and no other images could run meanwhile. This probably explains the backlog that grew from 6 to 24 GB. | Images run beside a job on the past. Images at the horizon first wait for as long as they would take, and are abandoned once the horizon has passed newer ones. |
| A merge that had begun kept out the images that would cover it. | It gets one more second. |
| Above 128 deltas, images were planned below the tip, where tails are of no use. | A tenant with tails gets them at its tip, over up to 512 deltas. |
| Newer bases replace a job's own in the cache, and it read those one at a time. The slower the job, the more there were. | It takes bases 512 pages ahead, with 64 reads at once. One pass over all pages is gone, and two became samples. |
| A job underestimated its progress, so it gave way, and then dropped its tails at once if memory was short. | Progress goes by pages, and a job keeps its tails for 12 s of waiting. |
| A job's writes queued behind its own tenant's flushes, and removals that make room queued behind all large writes. | Compaction's writes have their own class, and removals go with the small changes. |
| A job yields its core after each 0.2 ms, and may then wait 5 ms. That fits the 0.2 cores that five jobs got. | Late compaction yields an eighth as often, and has its whole share of the disk. |
| All jobs that were asked for had one rank, so hundreds of small ones could precede one that frees gigabytes. | They go by their payoff. |
| Deltas of up to 8 MB were merged under the newest images, shortly before they expired. | In a short history that is expiring, only those under 1 MiB are. Counting strata alone left a tenant that trickles for a month with 44 files, so a history that spans 16 times its newest interval is not short (34 files). |
| Shedding took the largest tails, which are the dearest to get back. | It takes those with the fewest bytes of deltas for each byte of tails. |

## Results

Each row is one whole soak on Zen 3. They differ in what the host withheld, and run C also has changes to the read threads.

| Run | Design | Withheld, s | Failed reads | Backlog, GB |
|---|---|--:|--:|---|
| A | Without the readahead of bases; a target of 13/16 of the disk; late compaction never yields a core | 100 | 17 million | 6 to 7 for 140 s, and 38 at the end |
| B | The same | 5 | 0 | 6 to 7, and 8.3 at the end |
| C | With the readahead, and ten jobs at once | 271 | 29 million | 9 to 11 from 60 to 200 s, and 36 at the end |

Run B took 13.3 of its 16 cores and had a p99 of 7.4 ms. With C's design, `busy-cores` and `surge` failed no read in their last phase, but missed their p99 with 7 and 143 ms,
and `busy-cores` failed 70,000 reads before that.

**The design that was kept has not been timed.** It is that of run C without the three things that follow.

## What lost

These judgements rest on runs A to C alone.

- **Ten jobs at once,** with 48 MB each instead of 88. Each took twice as long or more, and its upload three times as long.
- **Giving late compaction the read threads' cores.** The read threads then waited 2 cores' time for a core, and compaction still wrote only 130 MB/s.
- **A target of 13/16 of the disk,** for the second time. The healthy backlog was 6.3 GB, and reads go to the store from 8.

## Wrong guesses

- **That serial reads were all of the time for reads.** In run C they were concurrent, and still took 4 s. About 2,000 reads a second went to the store by then, and each
  512 pages wait for their slowest base.
- **That a share for upkeep is enough.** In run C the backlog stood still for 140 s, but reads failed all that time.

## With the readers' changes

These runs take the changes above together with [those to the read threads](tail-of-reads.md), so they isolate neither.
They are 75 s of the soak on Zen 3, three times in turns.

| | `b3f39324` | `23568f0e` |
|---|---|---|
| Withheld by the host, s | 57; 27; 2 | 64; 20; 10 |
| Failed reads, thousands | 1,613; 1,054; 0 | 1,814; 0; 0 |
| p99, ms | Collapsed; collapsed; 2.9 | Collapsed; 3.5; 1.6 |
| Cores | 13.3; 13.2; 12.4 | 12.5; 12.0; 11.9 |
| Backlog at the end, GB | 16; 13; 5.6 | 7.6; 4.6; 4.7 |

**The new code's collapse is of a new kind.** Its backlog stayed flat and its readers never waited for a core, but the
threads for log waited 2.8 s a second for one, ingest fell 4.7 s behind, and reads presumably failed while they waited for log. So
the lasting reservations and late compaction together seem to leave ingest too little. A reservation should yield to late log.

**The second stable state is confirmed.** In one whole soak at `21ccf092` the host withheld 4.3 cores during the first 40 s, and
next to nothing afterwards. The server never recovered: 42 million reads failed, and the backlog reached 48 GB. The background
threads took up to 4.4 cores and yet wrote only 25 to 49 MB/s of images, while GETs rose to 14,000 a second. What those threads
did was not profiled; cold cuts, deep reads and loads of tails are the suspects. A pause of the server should reproduce it.

A whole soak at `449e6e66` lost about one core for its first 80 s, and 102 s in all. Ingest starved as above, and 1.5 million reads
failed. But the backlog never passed 8.5 GB, and the server had recovered by 180 s. It ended with 5.8 GB, and its last minute had a p99 of 4.8 ms.
Compaction then wrote 275 MB/s, against the 150 that the soak was thought to need, and the disk served 41,000 reads a second.

75 s of `real-steady` collapsed within 10 s of the peak's start on a quiet host, before any image job had run. Readers took
7.5 cores, ingest 3.3 and the background threads 3.3, so that workload is short of cores, whatever the planner does.

A wrong guess was that TCP's BBR causes the stalls of 200 to 500 ms, by cutting its window every 10 s. In one run each on Zen 5,
BBR gave a p99 of 0.40 ms on 7.0 cores, and Reno 0.52 ms on 7.2.

## What remains

- **A server without spare cores still has a second stable state.** Once reads queue, memtables are kept for them and buffers grow, so the cache falls from 5.0 to 3.7 GB.
  Reads of the disk rise from 30,000 to 47,000 a second, which costs the cores that catching up would need. In run C, thousands of small tenants
  then needed jobs without tails, apparently after shedding, and images of the large ones all but stopped.
- A job without tails still scans all its deltas. It could skip the blocks that the tables show to be history.
- Bases that are still in a memtable are read from the disk.
- No tenant is slowed for the size of its backlog, only for its depth. Its reads wait for its log, so slowing it would fail those too.
- Images are still made for a whole tenant. Those of one page range need a format in which a stratum has several positions.
