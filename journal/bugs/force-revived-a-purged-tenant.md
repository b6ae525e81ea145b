# Force let a purged tenant be undeleted

## How it showed

An independent test of the fixes for repeated requests, by a model, found it. There were three routes: a forced purge after an undelete, a forced deletion after a purge, and a purge after a forced restore.

## The cause

[The fix that spared earlier tenants](a-forced-deletion-destroyed-an-earlier-tenant.md) also kept the last tenant's states if that seemed deleted, or was being restored. The lost index may have undeleted or purged it, and a forced restore starts a new namespace.

## The fix

Force spares the states of earlier tenants only.

## The test

`force_leaves_nothing_of_a_purged_tenant`, in `crates/tidewell/tests/promises/names/kept_states.rs`, takes all three routes.

## What it cost

If the only unreadable index is the very one that created a newcomer, the deleted tenant before it counts as the last, and is given up. If it is the one that purged an earlier tenant by its incarnation, that tenant is kept again while its objects last.
