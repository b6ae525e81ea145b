# A failover carried a deletion past its flush

## How it showed

It was found by an independent test of deletions and restores, by a model. An unforced deletion
succeeded while the owner was paused, and the undelete lacked ten committed rows.

## The cause

Any end of the owner turned `Stopping` into an attach for the same job. A server also confirmed a
stop for an attachment that had ended without one.

## The fix

Only a confirmed stop takes an unforced job on, and any other end fails it as `unavailable`. Clients
repeat such a request, so it also waits until 3 s after an unplanned attach has opened, while
writers resend. A writer that is itself away for longer loses that WAL, as it does in any failover
if another writes first. See [the design](../planned-changes.md).

## The test

`only_a_forced_deletion_outlasts_an_owner_that_fails_before_its_flush` and
`a_deletion_behind_a_crash_gives_writers_time_to_resend` (controller), and
`a_stop_is_confirmed_again_but_never_for_an_attachment_that_ended_otherwise` (engine).

## What it cost

A deletion or restore just after a failover or restart takes up to 3 s longer. A heartbeat says
whether a stop ended an attachment.
