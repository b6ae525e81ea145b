# A restarted server took in the tenants that were waiting for room, and held every append

## How it showed

A failover had filled a server's memory for indexes as far as newcomers may, and more tenants were waiting for room on it. Its own tenants could still write. After a restart, every append there was held.
An independent review of [the fix that leaves room to write](a-failover-held-every-append.md) found it.

## The cause

A server lets the tenants that it is given as it registers fill the whole limit, so that whatever it had fits again. The controller also gave it those that it had refused before.

## The fix

The controller remembers which tenants have been refused for want of room, until they are attached (`controller/src/placement/room.rs`). It leaves them out of a restarted server's registration,
and orders none of them to that server for 30 s. They then come as newcomers, which may fill only 31/32.

To leave them out would not be enough. They could take their room before the server's own tenants did, which would then fill the rest.
Nor can the server decide by itself. It could add up what it is given, and keep to 31/32 if that does not all fit, but one large waiting tenant would then keep out tenants that it had.

## The test

`a_restarted_server_takes_its_own_tenants_back_before…`, in `controller/src/placement/tests/room.rs`. With real processes, 105 empty tenants were failed over to a server with a limit of 1,600,000 bytes, where 94 found room.
Before the fix, a restart brought the indexes to 1,589,248 bytes, and appends were held. With it, they came back to the same 1,540,096 bytes, and none was held, also after the 30 s.

## What it cost

Availability: a tenant that has been refused for want of room waits up to 30 s longer if its next server has just restarted with other tenants. That is also so when the restart was to give the server more memory.
Such a tenant can no longer get the last thirty-second of a server's room by a restart, even if it was once that server's own. No format or message has changed.

## The attack on the fix

An independent tester attacked the fix. Full servers took back all their own tenants in 6 restarts. The tester found [one needless delay](waiting-tenants-ignored-an-empty-server.md), which has been fixed since.

## A restart together with the leader

The controller at first kept the refusals in memory alone, so a new leader gave a starting server the waiting tenants too.
A tenant's record now has the optional field `refused_by`. The test is `a_new_leader_knows_which_tenants_were_waiting_for_room`.

## What remains

In these cases appends are held until [rebalancing](full-indexes-moved-no-tenant.md) finds room on another server. `a_restart_beside_tenants_that_fit_nowhere…` gives a server such tenants, and is expected to fail.

- The records may be lost at the time of the restart.
- A tenant that has not been refused yet, and is created on the server or failed over to it in the first seconds of its run, can still take room before the server's own tenants do. So can a waiting tenant if those need over 30 s.
