# The read path, after the baseline collapsed

## The problem

[The baseline](baseline.md) answered a sixth to a quarter of the peak's reads, and about 600,000 of a
million a second with everything in memory. Even at a tenth of the peak its p99 was 5 ms.

## What was wrong, in the order found

1. **Reads shut out their own log.** Reads that waited for log and appends shared one allowance for
   waiting requests. Once ingest fell a little behind, the reads filled it, and the appends that they
   waited for were refused. Log now has its own.
2. **Compaction emptied the cache.** It held blocks of files. A busy tenant gets new images every few
   seconds, and all its blocks went with the old files. The cache now holds finished pages too, which
   are brought forward as each open layer retires and know nothing of files.
3. **A disk read woke two more threads.** A connection that reads now lives on one thread, with its own
   `io_uring`.
4. **Cache misses, one at a time.** In a profile at a quarter of the peak's reads, the top entries were
   waits on memory: one for each record, and a decompression and a compression for each kept page that
   a flush touched. Records are now touched together before they are applied, and a few are noted on a
   kept page without rebuilding it. That profile's workload went from 5.4 cores to 4.2 (one run each,
   on a busy machine).
5. **Refused reads started work and dropped it,** and turns at the disk passed through threads that
   were busy refusing. `restart.toml` went from never recovering to no failed read.
6. **Reads left flushes no room on the disk.** With thousands queued in the device, flushes fell to
   200 MB/s. Each thread now keeps 32 in flight. In one run each on a busy machine, the log taken from
   the peak was 14,383 MB afterwards; it had been 9,615 on a quiet one before changes 4 to 6.

These were made together to get the server standing, and were **not** each timed against their
alternative. The work-stealing runtime with blocks alone is the tag `baseline`; the change is `2203063`.

## Wrong guesses

- That a block cache would do to begin with, since computes cache their own hot pages.
- That cache and log could share memory freely ([memory.md](memory.md)).
- That the audit of `restart.toml` was slow because of cold reads. It was the erasing of 230,000 files.

## Where it stood

[peak.md](peak.md) goes on from here.

On the baseline's kind of machine, idle, with fresh seeds. No answer was wrong. These runs did not
alternate with the baseline's.

| Workload | Commit | Runs | Baseline |
|---|---|---|---|
| `peak.toml` | `18215dc` | **Overwhelmed.** 2.7 million of the peak's 9 million reads answered, 13,673 MB of log taken, 9,644 MB of memory. | 1.4 to 2.3 million; 9,100 to 10,400 MB |
| The same at 0.5 | `18215dc` | **Overwhelmed.** 3.5 million of 4.5, with 8,972 MB of memory. | not run |
| The same at 0.1 | `18215dc` | p99 0.98 ms, cold p99 131 ms, 2.4 cores. | 5.3 ms, 133 ms, 3.1 |
| `ceiling.toml` | `18215dc` | **Missed.** 18.1, 19.5 and 18.2 million of 20 million answered, with a p50 of 19 to 29 ms. | 7.5 to 11.9 million |
| The same at 0.3 | `18215dc` | 300,000 reads/s at a p99 of 0.59 ms, on 4.4 cores. | 15.9 ms, 4.8 |
| `stampede.toml` | `18215dc` | 12 requests and 254.5 MB each time, served in 0.34 to 0.35 s. The neighbours' p99 was **2.04**, 1.57 and 1.75 ms against 2. | |
| `outage.toml` | `18215dc` | Every bound but the local p99, which was **3.4, 3.4 and 5.3 ms** against 2. | |
| `thrash.toml` | `00c2ad1` | Passed: 17.6% remote, 616 MB fetched, 500 MB of memory. | |
| `restart.toml` | `00c2ad1` | **Missed.** No read failed, but every tenant was served after 6.3 s against 3, and the p99 afterwards was 3.3 ms. | |

A row with one figure is one run.

## What bound then

- **The disk, in `peak.toml`.** Its pages are 7.4 GB compressed, and the cache gets 3.1 GB of the 8. In
  the ramp, at half the reads, the server already reads 330 to 440 MB/s, about 45,000 I/Os a second of
  the disk's 108,000. At the peak the misses and the flushes do not both fit. The next step is one I/O
  for a miss, and more of the memory for pages.
- **The disk, in `restart.toml`.** A tenant's first read opens about twenty of its 56 tiny files, and
  the run needs nearly all 230,000. At the disk's rate that alone is over 2 s. Keeping a tenant's tiny
  layers together in one local file would make it one read. [That was tried](restart.md), and the disk was not the limit.
- **Overload feeds itself.** Once reads are refused, their retries take the cores that would have
  cleared the backlog.
