# Images on demand

## The problem

With [bases and tails](bases-and-tails.md), a read at the tip no longer depends on the number of deltas. The planner still made images after six, and held
a tenant's log at 60. In `soak.toml` that asks for 243 MB/s of images. Jobs delivered 25 to 170, one tenant was slowed after 35 s, and the server collapsed.

## The design

Images are made when something needs them ([the rules](../docs/architecture.md#compaction)).

- **Room.** The host ranks tenants by `bytes that images would free × time since the last ÷ cost`, and asks as many as bring memory or the disk under a target.
  So the rate of images follows the rate of log, and small tenants come due one by one. With rates `r` and costs `c`, a mean of `B` bytes above the images
  costs `(Σ √(c·r))² ÷ 2B` bytes a second. For the soak that is 240 MB/s at 3.7 GB, 190 at 4.7 and 150 at 5.7, of which four fifths are the large tenants' images.
- **Readers.** Each file beyond the first that a miss reads counts as 16 KiB. Once those add up to the cost of a job, the job is urgent. That is the way back
  for a tenant that has no tails.
- **Depth** matters only to cold reads. Each tenant draws its limit from 12 to 20.

## Results

The workload is `soak.toml` in three phases of 25 s, on an AMD EPYC (Zen 5) machine of which the server has 16 cores. **Each column is one run, and each
also has other changes,** to the disk's queue in the second and to reads, the memtable and the allocator in the third. So only the rows about compaction show this design's gain.

| | Six deltas | Images for memory | And for the disk |
|---|--:|--:|--:|
| Deltas above images at the end, GB | 12.8 | 8.7 | 5.0 |
| Jobs waiting at the end | 78 | 35 | 0 |
| Tails at the end, GB | 1.1 | 0.94 | 0.6 |
| Output of compaction in the last 24 s, MB/s | 53 | 137 | 220 |
| Ranged reads of the store in the last 6 s, a second | 1,085 | 98 | 9 |
| Appends slowed by compaction | 2,575 | 0 | 0 |
| Failed reads | 2.4 million | 0 | 0 |
| Cores | 12.2 | 10.8 | 8.1 |

In the last run compaction took 0.49 cores, and retirement 0.28. A job for 139 MB of images took 1.0 to 2.0 s. Typically 0.5 s of that was the upload, 0.35 computing,
0.1 to 0.3 the disk, 0.1 yielding and 0.05 the missing bases. Seconds in which the load tool was on time had a p99 of about 0.65 ms while up to 330 MB/s were
written, and 1.15 to 1.6 ms at 500 to 700. The disk's target was therefore raised from three quarters to thirteen sixteenths. In two runs of 75 s on Zen 3 the backlog then overshot to 9 GB while the middling tenants came due together, and
reads at the tip went to the store. The target is three quarters again.

The planner alone, on sixty days of sizes (`cargo test -p tidewell-engine --lib stays_cheap -- --nocapture`), at a depth of 16 and with no demand for room:

| Bytes written for each byte flushed; most deltas on top | Before | Now |
|---|--:|--:|
| 8 MB, trickles | 10.7; 15 | 9.6; 15 |
| 50 GB, trickles | 8.9; 22 | 7.7; 20 |
| 8 MB, mean rate | 5.1; 5 | 3.6; 15 |
| 1 GB, mean rate | 7.4; 14 | 6.7; 15 |
| 1 TB, 3 MB/s | 9.8; 17 | 8.7; 17 |

With the final targets for the disk, `chains.toml` and `hot-restart.toml` passed, with a p99 of 112 records for a read. `cost.toml`, cut to three minutes, cost $1,554 a month of the $4,600 allowed.
That is too short for any job to come due. Its p99 was 1.6 ms and missed its bound, on eight cores that it shared with the load tool.

## Pages of rows

`records.toml` collapsed after 29 s, when tails were shed, and failed 245,000 reads. Two changes followed. One run is before and one after, with other changes between them.

- A cached base was packed anew for each 2 KiB of its tail, whether or not anybody read it. Now it must have been read four times. That work fell from 1.31 cores to 0.28.
- Tails are shed at half of the memory for caches, and not at a third. None were shed, and no read failed.

**Compaction still falls behind there.** Flushes write 700 MB/s, and jobs deliver 60 to 210 MB/s beside them. After 45 s the deltas took 14.7 GB and the tails 1.9, and 185 jobs waited.
The p99 was 0.1 to 0.4 ms in most of the first 24 seconds, and 58 ms for the run. Which wait limits the jobs was not measured. Each counts for 88 MB of memory although its images have 25, so only five run at once.

## Wrong guesses

- **That the tails' memory would be what limits the deltas.** One gigabyte of tails stood for over 8 GB of deltas. Those filled the disk, which then evicted
  bases, and jobs had to fetch them from the store. A delta is mostly dead on the disk, but nearly each of its extents has some page's newest base.
- **That looking 32 pages ahead reads 32 bases at once.** Only one page in thirty lacks its base, so the reads were nearly serial, and took 30 ms each from
  the store. The missing bases are now listed first.
- **That merges beside a job could begin at the usual depth.** They were abandoned for the next images, and left their uploads to a sweep. They now wait for four times that depth.
- **That every long chain should be cut in its memtable.** Chains are now counted exactly across flushes. Above 3,000 unmerged inline layers, the cuts of a
  page that trickled left 3 MB of reads waiting for a slow disk. A chain that is spread over more than 32 layers is left to the merge, which is due by then.

## Not built

| Alternative | Why not |
|---|---|
| Images that stay local | They would save 150 MB/s of uploads, about 0.1 cores, and need their own rules for restarts. |
| Images of one page range at a time | An image stratum has one position, so that is a new format. A job of a second or two is small enough here. A tenant of many gigabytes still rewrites each layer in which a page has changed. |
| Carrying short tails into the image | Readers would have to cache a base with its records. Packing took under 0.1 cores on these pages. On rows it is an estimated 0.65, so it may pay there. |
| Loading a cold tenant's tails from its deltas | It reads about a third of what an image job does, and writes nothing. But it lowers the page cache's floor, which readers of an older view rely on. It is the next step for large tenants. |
