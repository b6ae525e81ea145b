# A delayed deletion deleted the same tenant again after it had been restored

## How it showed

An independent tester suspected it from reading [another fix](bug-a-late-forced-deletion-deleted-a-restored-tenant.md), and it was then reproduced on real processes.
A tenant was deleted by `DELETE /v1/tenants/t?incarnation=1`, and purged. The operator put its index and layers back and ran `accept-rollback`, and the tenant took new durable log.
Then a duplicate of the deletion arrived. It deleted the tenant, with log that no backup had.

## The cause

Only the incarnation told a delayed deletion from a new one, and a restored tenant keeps its incarnation.

## The fix

A deletion of a restored tenant needs the ticket that some forced deletions already needed. A request without a good one deletes nothing and is redirected, which only a waiting sender follows.
The leader takes a tenant for restored if its record has seen a tombstone above the tenant's incarnation, or if one of the tenant's floors is in a later era than the first.
The tombstone is on record before the restore begins. The era is reported by the owner, so it also shows to a leader that has lost its records.
The leader checks before every step up to the order, since the tenant may come back while a request waits.

## The tests

`a_late_deletion_spares_a_tenant_that_has_been_brought_back` and `a_later_era_calls_for_a_ticket…` in `controller/src/placement/tests/deletion.rs`, and
`a_restored_tenant_is_deleted_only_by…` and `a_deletion_with_an_old_ticket…` in `controller/tests/scripted/lifecycle.rs`.

## What it cost

Deleting a tenant that has been brought back, or has had any rollback accepted, takes one more redirect. The command line, the library, their earlier versions and `curl -L` follow it.
Other deletions are as they were. No format has changed.

## What remains

If the controller's records have been lost, or set back to before the deletion, only the era shows the restore. A delayed deletion that is carried out before a server has reported
the tenant's floor to the new leader still deletes the tenant. So does one for a tenant whose restore began no era, because no floor had survived or an earlier server accepted it.
A ticket for every deletion would close that, but would change every deletion for callers that follow no redirect.
`a_late_deletion_spares_a_restored_tenant_whose_records…` shows it, and is expected to fail.

A request that [arrives within its ticket's 10 s](bug-a-late-forced-deletion-deleted-a-restored-tenant.md#what-remains) is carried out too.
