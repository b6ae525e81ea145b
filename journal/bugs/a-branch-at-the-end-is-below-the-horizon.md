# A branch at the end of the log was refused as below the horizon

## Who found it

An independent test of [the tickets](../tickets.md), by a model.

## How it showed

A branch named no position, and the parent's writer kept raising its horizon to the log's end. The
branch got a final `below_horizon`.

## The cause

The leader chooses the branch point before the parent lends, and the horizon can pass it in between.
A redirect that carries `parent_lsn` made that window longer.

## The fix

If the horizon passes the point during the flush, the redirect or the job, the leader chooses it
again, until the deadline of the request. Each new job needs the present ticket, as a repeated
request would.

## The test

`a_branch_at_the_end_is_made_although_the_horizon_rises_during_its_redirect` and
`so_it_is_if_the_horizon_rises_before_the_parent_lends` (`promises`).

## What it cost

A writer whose horizon wins every time makes the request end as `unavailable`.
