# An adoption deleted the copy of a tenant that was restored twice

## How it showed

An independent test of the fixes to backups, by a model, found it. A purged tenant was restored from its
backup, and then to a point in time. The next run could not copy it, and an adoption dropped its earlier
copy.

## The cause

The run judged by the head's `restored_from`, which shows only the last step.

## The fix

It reads that field in the tenant's oldest attach index, which is never deleted.

## The test

In the index's `tests/remote/backup/only_copy/runs.rs`:
`a_purged_tenant_that_was_restored_twice_is_adopted_with_its_earlier_copy`.

## What it cost

A few GETs for a tenant that fails.
