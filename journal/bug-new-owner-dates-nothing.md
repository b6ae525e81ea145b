# A new owner dates nothing after a clock was briefly ahead

This is still open. Only its silence has been fixed.

## How it showed

The store's clock was 10 minutes ahead for two commits, and was then right. After a move, `lsn-at` found none of the new owner's
commits, and `tidewell_store_undated_commits_total` stayed 0. The answer is too early and never too late, and no history is lost.

## The cause

A commit is dated by the later clock, and a new owner dates nothing earlier than a stamp that it inherited. Up to 15 minutes
of that were excused as skew, and not counted.

## Why it is open

The index does not say what each clock showed. So the new owner sees the same as if the stamp were true and its own two clocks
were 10 minutes behind. If it dated its commits in that case, `lsn-at` would give positions that were not durable by then, which is
worse. Storing the earlier clock's time beside the last stamp would tell most such cases apart, but changes the index's format, and has not been tried.

## What was fixed

A commit that is more than a minute before an inherited stamp is logged and counted, which raises the alert.
`--drop-future-stamps` ends the wait.

## The tests

`a_commit_that_an_inherited_stamp_keeps_undated_for_minutes_is_counted`, and
`a_new_owners_commits_are_found_by_time_once_a_clock_that_was_minutes_ahead_is_right`, which is expected to fail (both in `remote`).

## What it cost

A move away from a server whose clock is more than a minute ahead can now raise the alert.
