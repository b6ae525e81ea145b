# A delayed forced deletion deleted a tenant that had been restored

## How it showed

An independent tester found it, while trying to break [another fix](bug-force-ignored-a-restored-tenant.md). A tenant was deleted and purged. `tenant delete --force` was run again,
and the request that carried its ticket was held in a proxy. The command timed out, was repeated, and got `no_such_tenant`. Then the operator put the tenant's index and layers back.

1. The held request arrived before `accept-rollback` was run. It deleted the tenant, and the restored layers were purged.
2. The held request arrived after the tenant had been accepted, had taken new durable log, and had become `corrupt` for a reason that could be mended. It deleted the tenant, with layers that no backup had.

## The cause

A ticket changed only with the leader, and with each creation and tombstone of the name. A restore and its acceptance are none of those, so the ticket stayed valid without limit.
The first case also needed 992fe65, which had a forced deletion look up a name that this leader had already deleted.

## The fix

992fe65 is undone, so a leader that has deleted a name refuses every deletion of it until something else has found the tenant.

A ticket now includes a serial number that the leader keeps for the name. The number is replaced after 10 s, when `accept-rollback` starts and again when it takes effect,
when a lookup finds a tenant, when an attach succeeds, and when the route is confirmed. A request with an old ticket is redirected, even if it would need no ticket by now.
A sender that is still waiting follows the redirect, and one that has given up does not.

A request that arrives within those 10 s and before any of those events is taken for one whose sender is waiting. A deletion that names the incarnation of a tenant with a confirmed route
gets no ticket, with or without force. It means that incarnation however late it comes, and a restored tenant keeps its incarnation.

## The tests

In `controller/src/placement/tests/deletion.rs`: `a_late_forced_deletion_of_a_deleted_name…`, `a_ticket_outlives_no_step…`, `a_ticket_lasts_while_the_index_is_damaged…`,
`a_ticket_does_not_outlive_the_confirmation…` and `a_ticket_to_force_expires…`.

## What it cost

A forced deletion whose ticket ends on the way follows one more redirect, and one that takes over 10 s to follow each redirect never succeeds. The bug that 992fe65 fixed is open again. No format has changed.
