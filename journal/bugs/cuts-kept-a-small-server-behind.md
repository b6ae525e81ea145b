# Cuts kept a small server behind after a burst of log

The project's own `memory-500.toml` found this. The page continues [an earlier one](a-small-server-stayed-collapsed.md).

## How it showed

A server with 500 MB and four cores still failed over half of its large tenants' reads 20 to 30 s after a burst of log.

## The cause

We sampled the server's metrics and its threads' run times, and logged each turn of each job. Eight jobs of under 2 s of a core each
would have ended the backlog, but at one point no job committed for 8 s.

1. **Compaction was late only by the memory of tails and the room on the disk.** The burst had shed the tails, and the disk had room.
   So jobs gave way to the very reads that they would have relieved. One took 5.4 s, in 5,225 polls, for 1.35 s of work.
2. **Cuts took the background's threads.** The burst brought most pages to 112 records at about the same time. Without tails, each cut read a
   block of most of 20 to 30 deltas. At 400 cuts a second the disk's threads took 0.65 cores, as much as all background threads did.
   Each flush made cuts dearer and jobs slower.

## The fix

Compaction is also late once the reads of a tenant with eight deltas or more have cost more than its images would. While it is late, the
existing rule that leaves a trickling page's cut to compaction applies from 8 layers that the tails do not cover, and not only from 32.
Downloads are still held back only when room is short, since a cold server needs them.

These are all the runs, in release builds on a machine with a load of 20 to 70 on 32 cores. About 100,000 reads are due in the last phase.

| Build | Reads that failed in the last phase |
|---|---|
| Before | 37,378 (an older commit, beside a compiler); 11,440 |
| The new meaning of late alone | 2,896; 5,024 |
| With nearly all cuts that need a file left out while late | 1,008; 0 |
| The same, and deep reads refused, no loads of tails, and more memory for writes to the disk | 0 |
| **The fix** | 0; 0 |

The fourth row gained nothing that one run could show, and its refusals could fail reads after a restart. The third could leave a busy page uncut.

## The tests

Both are in `engine/tests/tenant/late_compaction.rs`: `compaction_is_late_once_reads_through_the_deltas_have_cost_more_than_images` and
`late_compaction_is_not_slowed_by_cuts_of_pages_that_trickle_through_many_deltas`.

## What it cost

- A page that gets under 14 records a flush can pass 128 records while compaction is late. Its next job ends that at the tip. If that job makes
  images, reads of the past just below them keep the longer chain.
- One deep tenant that is being read makes compaction late for the whole server, so jobs take more of the cores and the disk from other readers.
- `hot-restart.toml`, `stampede.toml` and `thrash.toml` passed once each. We did not run `peak.toml`, `soak.toml` or `restart.toml` with it.

## The large server

`disk.toml` between its light loads, with 7/16 of the cores, data and rates, recovered in one run **without** this fix. So that scale does not
show what `stays_behind.py` does, and we do not know whether the fix helps there.
