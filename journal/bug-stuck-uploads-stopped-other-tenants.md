# Two tenants with stuck uploads stopped every tenant's durability

## How it showed

The store held back the layers of two tenants, 41 MB each. A third tenant's flush of one page had not finished after 20 s.

## The cause

Each upload borrowed from a pool of memory, through all its retries, and a tenant could have half of the pool. The connections for uploads were
shared by the same rule.

## The fix

The pool is gone: a flush is [uploaded from memory](bug-uploads-were-read-from-the-disk.md) that is charged already. A tenant may have as many
connections for uploads as are still free. A quarter of them is kept for tenants that have none, and a request that has timed out cannot use
that quarter. So any number of stuck tenants delay the others only until each of their requests has timed out once.

## The test

`however_many_layers_a_few_tenants_have_stuck_another_saves_its_log_at_once` (`tenant`) and
`uploads_that_keep_timing_out_leave_connections_to_the_others` (`remote`).

## What it cost

A few bulk writers together use about three quarters of the connections for uploads, and no longer all.
