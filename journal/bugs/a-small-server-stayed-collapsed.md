# After a burst of log, a small server stayed collapsed

**With these changes the server recovered, but not within the 20 s that `memory-500.toml` allows. That took [a later fix](cuts-kept-a-small-server-behind.md).**

## How it showed

A server with 500 MB and 2,008 tenants answered a light load with 0.4 cores. After 20 s of far too much log and 70 s of its usual
load, half of the reads of that same light load failed. They went on failing until the server had been idle for 20 s.

## The cause

Several things fed each other. A server that is short of memory cuts its budgets. It then flushes smaller layers and runs one large
compaction at a time, so reads get deeper, and deep reads take more memory.

1. Deep reads took far more memory than they were charged, and the tables that they held pushed all others out of the cache.
2. A merge then loaded its tables again for every page, and compaction stood still.
3. Held appends could keep 200 MB of frames, whatever the cut, while the cut kept them held.
4. Each compaction that waited for its turn kept about 27 KB in no budget. A heap profile showed 46 MB for 1,700 of them, which
   by itself kept the budgets cut.

## The fix

[Reads borrow their memory](cold-reads-passed-the-memory-budget.md), [a merge keeps its tables](depth-grew-without-bound.md), and the
budget for arriving frames is cut with the others. A waiting compaction now keeps the futures of its steps only while it runs them.

## Why it still caught up slowly

With those changes the server stayed within its memory, but failed 28 to 53% of the last reads of `memory-500.toml`. We gave it four cores of its own,
logged each flush and each turn of compaction, and found these causes. The eight large tenants do most of the writing.

| Cause | What we saw | Change |
|---|---|---|
| Memtables were flushed by size. Those of 2,000 slow tenants filled the memory, and the large tenants' were always the largest. | Under the usual rate of log, each large tenant was flushed ten times a second, into layers of 14 to 130 KB. | They are flushed by size times age, for what a flush costs. The layers have about 1 MB. |
| Compaction waited and rested while the disk was busy. Reads through the deltas were what kept it busy. | No job began before 24 deltas. | A job is urgent once those reads have cost more than a merge would, as with LevelDB's seek compaction. |
| A job yields every 0.25 ms, and on a busy thread its next poll came 2 ms later. | An image job worked for 1.2 of 11.9 s. | An urgent job yields an eighth as often. |
| Retiring a memtable yielded every 128 pages, even if none of them was cached. | Flushed memtables took up to 137 MB. That held ingest back and pushed the tables out of the cache. | A page that is not cached counts for a sixteenth, and its records are not prefetched. |
| Large jobs took turns with each other, and with the merges beside them. | An image job that was a third done waited 50 s for its next turn. | A job that will be done within 20 s keeps its turn. Merges beside a short job wait as long, unless ingest is about to be slowed. |
| A job kept the plan with which it had joined the queue. | It merged 6 deltas when its tenant had over 16. | It is planned anew until its first turn. |
| A backlog just too small for images was merged, which cut most chains by reading through the deltas. | Such a merge took twice the processor's time of the images. | Images replace a merge of 12 or more deltas that have a third of their size. |

## Results

These are release builds without link-time optimisation, on 10 of 32 cores. The other cores were busy for most runs.

The first workload is that of "How it showed". The light load lasts for 35 s and then for 15 s more.

| Build | Reads that failed in the 35 s, of 87,422 | In the 15 s | Cores in the 15 s | Layers a read |
|---|--:|--:|--:|--:|
| Without these changes, one run | 7,008 | 0 | 3.0 | 10.8 |
| With them, three runs | 192, 64, 0 | 0 | 2.2, 2.0, 0.7 | 2.8, 2.8, 3.0 |

So on cores of its own, the server answered that load in the end even without these changes, but was still deep. Earlier runs on shared cores had failed up to 43% of those last reads.

| Build | Reads that failed in the last phase of `memory-500.toml`, of about 100,000 |
|---|---|
| Without these changes, beside compilers | 49,800 and 22,852 |
| With them, beside compilers | 23,859, 21,745 and 31,580 |
| With them, on a quiet machine | 16,993, 2,225 and 21,083 |

Memory peaked at 446 to 450 MB. In one run that last phase was continued for 80 s, at the same rates. Reads stopped failing 75 s after the burst. Before the first fix, such a run never recovered.

## What is left

`memory-500.toml` still fails, and the four cores are busy throughout. The burst is 1,400 MB of log, and the one thread for ingest takes at most about 75 MB/s of it.
So the backlog lasts for 13 to 25 s after the burst. Images for the eight large tenants then take 16 s of a core, while deep reads take two of the four.
Passing seems to need cheaper ingest and compaction of small records. `known-issues/slow_recovery.py` shows it.

A read that waits for the disk also keeps its tenant's flushed memtables. Under deep reads these still take 30 to 70 MB, which we take to be the reason.

## The tests

`the_jobs_of_4000_tenants_take_little_memory_while_they_wait`, in `tenant/src/compact/job.rs`. The pages that are linked above name the others of the first fix.
`tenant/tests/tenant/recovery.rs` has a test for each row of the table but the last, which is
`a_top_that_has_fallen_behind_gets_images_rather_than_a_merge_of_a_third_of_their_size` in `tenant/src/compact/plan/tests.rs`.

## What it cost

- A few allocations for each compaction.
- A job may wait 20 s behind one that is finishing, where it waited 8 s.
- An urgent job keeps a background thread up to eight times as long at a time, and deep reads can make a job urgent while the disk is busy.
- A slow tenant's memtable may be flushed for memory before its timer, which costs requests to the store.
- A tenant that has fallen behind gets images sooner, which writes more.

We have not measured these on a large server.
