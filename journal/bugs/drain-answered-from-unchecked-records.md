# A drain was answered from records that nobody had checked

## How it showed

Just after the records were restored from a backup, a drain was answered with 0 tenants while the server was serving
one.

## The cause

The drain counted the tenants on record. The server had not yet told the new leader what it held.

## The fix

A server that is in touch is drained only once it has registered with this leader. One that is out of touch was still
not waited for.

## The test

`a_server_is_not_called_drained_before_it_has_told_this_leader_what_it_holds`, in `placement::tests::rebuild`.

## What it cost

Just after a change of leader, a drain or a removal waits for the server's registration, or for the 3 s after which it
counts as silent.

## Attempts to break it

An independent review read the fix, and ran the original case again together with the later changes. It found no gap.

## A second case, which was fixed later

A server that is only cut off passes for a dead one. The 30-minute history check met that once: the records had been set back, the server could not reach the leader, and its drain was answered just before it registered with two tenants.
The leader then began to move them, and a route still named that server 6 s later. No answer of a read was wrong and no durable log was lost, but to stop the server then would have cost a failover.

A server that is out of touch now counts as drained only once the leader knows every tenant's owner.
The test is `a_server_that_is_cut_off_is_not_called_drained_from_old_records`.
