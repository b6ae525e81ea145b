# An adoption served a purged tenant in place of an imported one

## Who found it

It was known from reading, and an independent test of the operator's tools, by a model, reproduced it.

## How it showed

A tenant was purged, and its name was restored from another cluster's backup. The next run failed to copy it,
and the adoption served the purged tenant.

## The cause

The run traced both tenants back by incarnations, which mean nothing across clusters, and took doubt for
kinship. It also took a branch that had been reset for another tenant.

## The fix

It compares ids, which [the earlier fix](an-adoption-deletes-a-tenant-from-another-backup.md) did not have
yet. The tracing is deleted.

## The test

`a_purged_tenant_is_not_adopted_in_place_of_one_from_another_clusters_backup`, in the index's
`tests/remote/backup/only_copy/runs.rs`.

A later independent test showed the mistake with a reset, by which the adoption deleted the branch.
`a_branch_that_was_reset_and_cannot_be_copied_is_adopted_with_its_earlier_copy` covers that.

## What it cost

Nothing. It reads the same attach indexes.
