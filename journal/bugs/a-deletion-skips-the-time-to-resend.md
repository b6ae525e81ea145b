# A deletion skipped the time to resend

## How it showed

It was found by an independent test of the fixes to planned changes, by a model. A deletion right
after the removal of a dead server, a forced move, or a failover with a change of leader kept none
of ten committed rows.

## The cause

Those moves counted as planned, and a new leader forgot the wait.

## The fix

Every move without a flush starts the wait, and so does a new term. See [the
design](../planned-changes.md).

## The test

`writers_also_get_time_to_resend_after_a_forced_move_and_under_a_new_leader` (controller).

## What it cost

A deletion or restore also waits up to 3 s after a change of leader.
