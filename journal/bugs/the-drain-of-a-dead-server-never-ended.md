# The drain of a dead server never ended

## Who found it

A review of the manual and the journal, by a model.

## How it showed

If the leader had changed since a server died, `node drain` of that server waited for ever, although
all of its tenants had been failed over. A rolling restart stopped there.

## The cause

The records may be old, so a server counted as drained only once it had told this leader what it held.
A dead server never does.

## The fix

A server that is out of touch is also drained once the leader has scanned the bucket, and has confirmed
every name's owner in its own term. No tenant can then be on a server that the records do not show.
A refused connection would have been a simpler test, but a firewall can refuse for a living server.

## The test

`a_dead_server_that_this_leader_never_heard_is_drained…`, in the controller's `placement/tests/failover.rs`.

## What it cost

Nothing.

## What remains

A drain still waits while a silent server has tenants that are not failed over, as when most servers
are out of sight. It promises to lose no acknowledged WAL, and that server may be alive. `node remove`
gives the WAL up.
