# A replaced PostgreSQL went on answering

## How it showed

An independent test of PostgreSQL, by a model, cut a primary off and started another. The first gave the
old balance for 60 s after the second's commit. A model that tried the product as a new user got the same
without end, by suspending the command with Ctrl-Z.

## The cause

Nothing but `--patience` limited a primary that could not look for a successor, and only the command looked.

## The fix

The primary has [a lease](../postgres-lease.md), which its successor waits out. A watchdog in a process of
its own suspends PostgreSQL when it lapses.

## The tests

In `tidewell`'s `tests/postgres/lease.rs`: `a_replaced_primary_does_not_answer_although_its_command_is_suspended`,
`a_lapse_of_the_lease_costs_no_connection_and_a_kill_during_one_leaves_nothing` and
`a_start_waits_only_if_an_earlier_primary_of_that_name_may_still_answer`.

## What it cost

A start takes 3 s longer unless the last primary stopped cleanly. Cached reads pause while the primary is
out of touch. A machine that resumes from a pause [can still answer for a moment](../postgres-lease.md#what-stays-open).
