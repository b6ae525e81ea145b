# A delayed deletion deleted the same tenant again after it had been restored

## How it showed

An independent tester suspected it from reading [another fix](a-late-forced-deletion-deleted-a-restored-tenant.md), and it was then reproduced on real processes.
A tenant was deleted by `DELETE /v1/tenants/t?incarnation=1`, and purged. The operator put its index and layers back and ran `accept-rollback`, and the tenant took new durable log.
Then a duplicate of the deletion arrived. It deleted the tenant, with log that no backup had.

## The cause

Only the incarnation told a delayed deletion from a new one, and a restored tenant keeps its incarnation.

## The fix

Every deletion that would delete something needs the ticket that some forced deletions already needed. A request without a good one deletes nothing and is redirected, which only a waiting sender follows.
The leader checks the ticket in the step that gives or shares the request's first order. So a request that waits for a move or an attach is redirected after that wait, and a slow store cannot outlast the ticket:
between the redirect and the order lies only the sender's round trip. A request that ends in `conflict` or `no_such_tenant` is answered as before.

A first fix demanded the ticket only for a tenant that the leader knew to be restored, by a tombstone above its incarnation or by a floor in a later era.
With lost or old records neither may be there, and a delayed deletion still deleted the tenant. The leader now needs no such evidence.

## The tests

`a_late_deletion_spares_a_tenant_that_has_been_brought_back`, `a_late_deletion_spares_a_restored_tenant_whose_records…` and `a_deletion_that_waits_longer_than_a_ticket_lasts…` in
`controller/src/placement/tests/deletion.rs`, and `a_tenant_is_deleted_only_by…` and `a_deletion_with_an_old_ticket…` in `controller/tests/scripted/lifecycle.rs`.

The added round trip changes the course of every seed of the simulation that deletes a tenant. Of seeds 0 to 660, seed 567 then failed, in its last stage and with no wrong answer.
Its deletions had succeeded long before. A wiped server had drawn one connection to the store, 1 MB of disk and 4 MB of memory, and had to read 1,994 pages of a tenant that was never deleted.
Each such read took from 2 s to more than the auditor's 10 s, and three in a row never succeeded in the 120 s allowed. That has not been mended, and the limits are unchanged.

## What it cost

The protocol has changed: a deletion that names its incarnation is answered with a redirect, so it takes one more round trip to the leader, and another if its ticket ends on the way.
The command line, the library, their earlier versions and `curl -L` follow it. A caller that follows no redirect can no longer delete a tenant, nor can one that takes over 10 s to follow each.
The scripted tests and the fuzzer were such callers, and now follow it. No format has changed.

## What remains

A request that [arrives within its ticket's 10 s](a-late-forced-deletion-deleted-a-restored-tenant.md#what-remains) is carried out even if its sender has given up.

## The attack on the fix

An independent tester attacked its first form, which demanded a ticket only for a tenant that was known to be restored. A deletion that could not proceed was redirected without end and never told why, and a forced one that waited
could outlive its ticket. Both went when the ticket came to be checked just before the order. A further tester reran those cases and nine others, also with tokens, TLS, etcd and the earlier command line, and found no loop or hang.
Behind a proxy that adds TLS to a plain controller a deletion now fails, as a creation already did, because the redirect says `http://`.
