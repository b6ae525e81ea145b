# Compactions took more memory than they counted for

## How it showed

On a server of 500 MB, two running jobs took about 80 MB and were counted as 30 MB. The cache gave up the difference, if it still had it.

## The cause

Two jobs can always run, so that a stuck one stops no other. For that, no job was counted for more than half of the budget, but its buffers
had the same size on every server. The upload of one layer also went on beside that of the next, each with four parts of 8 MiB in flight.
With a slow store, one job could hold over 100 MB.

## The fix

A job now fits its buffers into its half (`tenant/compact/buffers.rs`): its windows, its parts in flight, and how far it gets with one layer
while the last is still being uploaded. A job cannot work well with much less than 50 MB, since an upload begins with three extents. So the
budget of a small server was raised to what two jobs take: a fifth of the memory, up to the 185 MB of two jobs of full size.

## The test

`the_jobs_of_a_small_server…`, `a_job_goes_no_further_beside_the_upload…` and `two_large_jobs_fit…` (`tenant`).

## What it cost

Below 925 MB, a large job has smaller buffers. At 500 MB it has three parts in flight instead of four, and half of the readahead.
Below 420 MB, for which nothing is promised, it has one part in flight.
On any server, a job now waits for the upload of its last layer once the next has 24 MiB.
From 420 to 3,100 MB the budget is larger than it was, so more jobs of middling size run at once, and the cache gives way to them.

## What followed

A job also [held the table of each input](a-compaction-held-every-table.md).

## Attempts to break it

An independent review had one writer flush deltas of 131,000 scattered pages for two minutes, beside a flood of connections. The server of 500 MB peaked at 372 MB, and no more than 39 MB of tables were seen.
