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

## The fix

[Reads borrow their memory](bug-cold-reads-passed-the-memory-budget.md), [a merge keeps its tables](bug-depth-grew-without-bound.md), and the
budget for arriving frames is cut with the others. A waiting compaction now keeps the futures of its steps only while it runs them.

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

## A further attempt, which was undone

A log of each turn of compaction showed two kinds of waste. After 20 s in the queue, a job still merged the 6 deltas of its plan, although its
tenant had over 60 by then. And a merge beside an image job cut chains by reading through the deltas that those images were about to cover.
Commit baef35e mended both. It was undone, because no run showed that it helps, and it can leave chains uncut if the image job is abandoned.

Most of these runs of `stays_collapsed.py`'s workload ran two at a time, on six cores each. In the one pair that compared the builds, they gave 20% and 29%.

| Load average of the machine | Last reads that failed, without that commit | With it |
|---|---|---|
| About 20 to 50 | 3%, and none | None, in one run |
| Up to 120 | 20% | 18%, 43% and 29% |

`memory-500.toml` failed 33% of its last reads with either build, in one run each. Its backlog of log alone takes until the last phase to ingest.
`scripts/check-recovery memory-500@1.0` cannot tell a lack of capacity from a lasting state, since that load takes 2.4 of the 4 cores
beforehand. At `@0.5`, one run with that commit recovered. The light load of `stays_collapsed.py` takes 0.5 cores, so its failures are a lasting state.
While that lasts, readers take about 1.5 cores, and the eight large tenants' image jobs take turns, so that none commits early.
Letting a job that has begun finish first has not been tried.

## The tests

`the_jobs_of_4000_tenants_take_little_memory_while_they_wait`, in `tenant/src/compact/job.rs`. The pages that are linked above name the others.
`stays_collapsed.py` and `slow_recovery.py`, in `known-issues/load`, show what is left.

## What it cost

A few allocations for each compaction.
