# A link that was slow for all servers had the busy one failed over

## Who found it

An independent test of the controller's verdicts and moves, by a model.

## How it showed

Every server had 0.2 or 0.5 MB/s to the store, and twenty tenants of one server flushed 245 kB each.
That server was failed over after 46 s.

## The cause

[Idle servers were asked to try such a write](../verdicts-end-with-their-evidence.md) once the stall was
old enough for all open writes to have been sent. That assumed progress. But writes that share a link can
all time out, again and again, while a lone one succeeds.

## The fix

A timeout also counts as explained while the server's other open writes could not be sent within one
attempt, at 250 kB/s.

## The test

`writes_that_crowd_each_other_out_explain_their_timeouts_at_any_age` (store).

## What it cost

If a path swallows large writes without an error while many are open, its server is compared only with
other servers' real writes. In an otherwise idle cluster it is not failed over, as before there were trials.
