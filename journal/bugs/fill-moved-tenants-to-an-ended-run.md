# A fill just after a restart moved tenants to the run that had ended

## How it showed

The loop for a rolling restart in `docs/operations.md` fills a server as soon as `systemctl restart` returns, which is before the new run has registered. With
two servers, four tenants and reads that may wait 1 s, that failed 8 reads with "waits for its former owner's lease to run out". The build from before
serving leases failed none. The suite's rolling restart waits until the server is ready, and so did not show it.

## The cause

The run that had just ended counted as `well` for 3 s, and a move ignored that its calls to the target failed. So the record changed, and clients were sent to a
server that was still starting. Its registration then raised the generation a second time. The former owner's end cuts the wait short only for the very next
generation, so each tenant also paused for 2.1 s.

## The fix

A planned move first probes its target, and ends as `unavailable` unless that very run answers. The balancer chooses the move again, so a fill waits for
the new run. The same loop then failed no read, and the slowest took 0.09 s.

## The test

`a_tenant_is_not_moved_to_a_run_that_has_ended`, in `controller/tests/scripted/refusals.rs`.

## What it cost

One more request for each planned move, while the owner still serves. A forced move is not held up.
