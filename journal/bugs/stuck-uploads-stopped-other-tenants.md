# Two tenants with stuck uploads stopped every tenant's durability

## How it showed

The store held back the layers of two tenants, 41 MB each. A third tenant's flush of one page had not finished after 20 s.

## The cause

Each upload borrowed from a pool of memory, through all its retries, and a tenant could have half of the pool. The connections for uploads were
shared by the same rule.

## The fix

The pool is gone: a flush is [uploaded from memory](uploads-were-read-from-the-disk.md) that is charged already. A tenant may have as many
connections for uploads as are still free. A quarter of them is kept for tenants that have none, and a request that has timed out cannot use
that quarter. So any number of stuck tenants delay the others only until each of their requests has timed out once.

## The test

`however_many_layers_a_few_tenants_have_stuck_another_saves_its_log_at_once` (`tenant`) and
`uploads_that_keep_timing_out_leave_connections_to_the_others` (`remote`).

## What it cost

A few bulk writers together use about three quarters of the connections for uploads, and no longer all.

## Attempts to break it

An independent review found a gap. Beside 60 tenants whose tiny uploads always timed out, an upload of 8 MiB that had timed out once was still waiting a minute
later, and would have waited for 128 rounds of theirs. The queue counted only bytes, although a stuck request holds its place for up to 32 s. A request now counts for at least
four times as much with each timeout, up to 16 MiB (`a_large_upload_that_has_timed_out_once…`). So a small upload that has timed out several times no longer
passes bulk writers' parts. The review also found that [refused uploads held back the others](refused-uploads-held-back-the-others.md).
