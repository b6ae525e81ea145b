# A replaced owner went on answering for ever

## How it showed

After a forced move, or a failover from a server that was cut off from the controller, a client with a cached route still got pages
from the old owner 30 s later: below the new owner's horizon, and of a tenant that had been deleted. The old owner also took log, and gave
it to another client at a position that was durable with other bytes. That broke promises 4 and 5, and the forced move needed no fault at all.

## The cause

A forced move recorded no former owner, so none was told. A server looked at its indexes only while heartbeats failed, and then only for
tenants with undurable log. And nothing stopped an owner that could reach neither the controller nor the store.

## The fix

A forced move tells the old owner once the new one has attached. And an owner answers only under a [serving lease](../serving-lease.md), which
its successor waits out unless the old owner confirms that it has ended.

## The test

`promises/replaced_owners.rs`, `tenant/tests/tenant/leases.rs`, `controller/tests/scripted/leases.rs`, `nobody_leads_beside_a_leader…` in
`controller/tests/etcd.rs`, and the rule *Leases* of the simulation and the history check.

`a_forced_move_says_nothing_to_the_old_owner` demanded the fault. Its replacement, `a_forced_move_asks_nothing_of_the_old_owner…`, demands that the old owner is asked nothing before the
attach, is told afterwards, and is not waited for. The tests that used a forced move to get a stale owner now keep the detach from that
server, and have it ignore its lease.

## What the fix cost

A failover, a restart and the reuse of a name take 2.1 s longer. Reads stop if a server reaches neither the store nor the leader that it has
registered with. There are two new internal calls, and no format changes. [The design's page](../serving-lease.md#what-it-costs) has the whole list.

## Attempts to break it

An independent review asked every server directly, over HTTP, through pauses, restarts, cut links, a second process on a copied directory, and lost and
restored records, with a lone controller and with etcd. No lower generation answered, though thousands of such answers came with the lease turned off. Rolling
restarts, also from a build before leases, an outage of the store and the loss of the controller failed no read.

It found one answer outside the lease. A server whose attach had found the index damaged went on answering `corrupt`, which is final, for up to
30 s after the index had been repaired and another server had the tenant. That refusal now needs a read of the index, sent at most 2 s before, that
shows no later generation (`an_attach_that_found_damage…` in `tenant/tests/tenant/leases.rs`). It costs a GET every 2 s while such a tenant is asked for, and
the refusal is `unavailable` while the store is out. The review also found that [an index which is set back](set-back-index-gave-a-lease.md) could give a
replaced owner a lease. And `an_idle_writer_resends…` had come to be helped by the detach, so its old owner is now untold again.

The history check counted a move only if it was answered within a second, and a move now waits for the detach and for the lease. On an overloaded
machine, the cluster with leases ran for 483 s and had counted only one planned move, which is its quota. The check still begins its next move after a second, and now counts one
that is answered up to 2.1 s later. In one such run, that made 53 count instead of 17.

A later review read the lease together with the other fixes of the controller, and ran 3,000 fresh seeds of a variant of the simulation that had removals, forced deletions, crash loops and
indexes that were unreadable for a while. No replaced owner answered. It found that [a fill just after a restart](fill-moved-tenants-to-an-ended-run.md) made tenants wait out a lease.
