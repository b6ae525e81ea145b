# A delayed forced deletion deleted a tenant that had been restored

## How it showed

An independent tester found it, while trying to break [another fix](force-ignored-a-restored-tenant.md). A tenant was deleted and purged. `tenant delete --force` was run again,
and the request that carried its ticket was held in a proxy. The command timed out, was repeated, and got `no_such_tenant`. Then the operator put the tenant's index and layers back.

1. The held request arrived before `accept-rollback` was run. It deleted the tenant, and the restored layers were purged.
2. The held request arrived after the tenant had been accepted, had taken new durable log, and had become `corrupt` for a reason that could be mended. It deleted the tenant, with layers that no backup had.

## The cause

A ticket changed only with the leader, and with each creation and tombstone of the name. A restore and its acceptance are none of those, so the ticket stayed valid without limit.
The first case also needed 992fe65, which had a forced deletion look up a name that this leader had already deleted.

## The fix

992fe65 is undone, so a leader that has deleted a name refuses every deletion of it until something else has found the tenant.

A ticket now includes a serial number that the leader keeps for the name. The number is replaced after 10 s, when `accept-rollback` starts and again when it takes effect,
when a lookup finds a tenant, when an attach succeeds, and when the route is confirmed. A request with an old ticket is redirected before it deletes anything.
A sender that is still waiting follows the redirect, and one that has given up does not.

Every other deletion now [needs the ticket too](a-late-deletion-deleted-a-restored-tenant.md), with or without force.

## The tests

In `controller/src/placement/tests/deletion.rs`: `a_late_forced_deletion_of_a_deleted_name…`, `a_ticket_outlives_no_step…`, `a_ticket_lasts_while_the_index_is_damaged…`,
`a_ticket_does_not_outlive_the_confirmation…` and `a_ticket_to_force_expires…`. In `controller/tests/scripted/lifecycle.rs`: `a_deletion_with_an_old_ticket…`.

## What it cost

A forced deletion whose ticket ends on the way follows one more redirect, and one that takes over 10 s to follow each redirect never succeeds. The bug that 992fe65 fixed is open again. No format has changed.

## What remains

A request that arrives within its ticket's 10 s, and before any of the events that end a ticket, is carried out even if its sender has given up. If an operator has put a backup in the place of
a damaged index in those seconds, and has not yet run `accept-rollback`, a forced deletion deletes that backup's copy.

This is given up. The leader is not told of a restore, nor that a sender has given up, so it receives the same bytes at the same time as from a sender that is still waiting and means the deletion.
One more round trip would only move the delay to the last request, and a shorter life only shortens the time. Wait 10 s after an unanswered deletion before you restore the tenant.
`a_late_deletion_within_its_tickets_life…` shows it, and is expected to fail.

## The attack on the fix

An independent tester attacked it together with [the next fix](a-late-deletion-deleted-a-restored-tenant.md#the-attack-on-the-fix).
