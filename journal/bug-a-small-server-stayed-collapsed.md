# After a burst of log, a small server stayed collapsed

**This is partly fixed, and still a known issue.**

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
5. A job kept the plan with which it had entered the queue. After waiting 20 s it merged 6 deltas of a tenant that had over 60.
   The tenant's next job had to wait for such a merge, even when the job that it ran beside had ended.
6. A merge beside a job that was making images counted the deltas under those images as part of each chain. It cut the chains by
   reading pages through all of those deltas. A merge of 65 MB then did about a third of its pages in a turn of 9 s, and held up the images.

## The fix

[Reads borrow their memory](bug-cold-reads-passed-the-memory-budget.md), [a merge keeps its tables](bug-depth-grew-without-bound.md), and the
budget for arriving frames is cut with the others. A waiting compaction now keeps the futures of its steps only while it runs them.

A job is planned again while it waits for its first turn, and a merge that has not begun is dropped when the job beside it ends.
A merge beside a job that makes images counts only the records above them. These two belong together: with the first alone, the merges
were larger, and 44% of the last reads of the light load failed, in one run.

## What is left

The server now stays within its memory, and compaction goes on. But it catches up slowly. The eight large tenants have dozens of
small deltas each, so the light load still takes over 3 cores, at 14 to 16 layers a read, and compaction gets about one core.

All runs were on 32 cores that were shared with compilers, at a load average of 70 to 200. In these runs, the server had a
higher priority than those.

| Workload | Runs | Reads that failed in the last phase |
|---|--:|---|
| `known-issues/load/stays_collapsed.py` | 2 | None, and 14%. A third run, at the usual priority, had 13%. |
| `memory-500.toml`, which allows none | 4 | 28%, 37%, 38% and 53%, with 446 to 452 MB. In the run that was watched, the backlog of log lasted into that phase. |

Giving small compactions memory of their own was tried once on `memory-500.toml`, and did not
help: 57% failed. Few jobs were small enough for it, and the large tenants seem to cause most of the reads of layers.
A large job also takes about 50 MB and counts as 15, which is the next thing to mend.

Later runs of `stays_collapsed.py`'s workload had the usual priority and cores of their own, most of them two at a time on six cores each.
The result follows the load on the machine's other cores more than the code. **They do not show that the fixes of causes 5 and 6 help,**
and in the one pair that ran side by side, the server with them did worse (29% against 20%).

| Load average | Last reads that failed, without those fixes | With them |
|---|---|---|
| About 20 to 50 | 3%, and none | None, in one run |
| Up to 120 | 20% | 18%, 43% and 29% |

Without them, `memory-500.toml` failed 33% of its last reads, with 445 MB. Its backlog of log alone takes until the last phase to ingest.
`scripts/check-recovery memory-500@1.0` cannot tell a lack of capacity from a lasting state, since that load takes 2.4 of the 4 cores
beforehand. It still failed 17% of its reads at the end. The light load, however, takes 0.5 cores, so its failures are a lasting state.
While that lasts, readers take about 1.5 cores, and the eight large tenants' image jobs take turns, so that none commits early.

## The tests

`the_jobs_of_4000_tenants_take_little_memory_while_they_wait`, in `tenant/src/compact/job.rs`;
`one_job_covers_all_the_flushes_that_arrived_while_it_waited_for_its_turn`, in `tenant/tests/tenant/turns.rs`; and
`a_merge_beside_a_job_that_makes_images_reads_nothing_that_those_will_cover`, in `depth.rs` there. The pages that are linked above name the others.
`stays_collapsed.py` and `slow_recovery.py`, in `known-issues/load`, show what is left.

## What it cost

A few allocations for each compaction, and a plan twice a second for each that waits. If a job that makes images is given up,
the merges beside it have left chains uncut, which stay so until the next images.
