# A branch at the end of the log is refused as below the horizon

## Who found it

An independent test of [the tickets](../tickets.md), by a model.

## How it shows

A branch names no position, and the parent's writer keeps raising its horizon to the log's end. The
branch gets a final `below_horizon`. Nothing is lost, and a new request can succeed.

## The cause

The leader chooses the branch point before the parent lends, and the horizon can pass it in between.
A redirect that carries `parent_lsn` made that window longer.

## The fix

If the horizon passes the point during the redirect, the leader chooses it again. If it passes the point
between that choice and the loan, the branch takes the durable end of the index that was lent. That index
cannot change, so there is no race left to lose. A fix that repeated the refused job (`0d4179c7`) was undone.
In an independent test, by a model, it lost the race for 40 s beside a parent that kept no history, and
one request left over 100 indexes.

## The test

`a_branch_at_the_end_is_made_although_the_horizon_rises_during_its_redirect` (`promises`) covers the
redirect, and `so_it_is_if_the_horizon_rises_before_the_parent_lends` the rest.
