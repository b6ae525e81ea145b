# An adoption deleted the earlier copy of an undeleted tenant

## How it showed

An independent test of backups, by a model, found it. One run fell between a deletion and its undelete,
and the next could not copy the tenant. An adoption then deleted the earlier copy. In the opposite case,
it served a purged tenant in place of a successor that could not be copied.

## The cause

A failed copy left the manifest's entry as it was, including its mark of deletion.

## The fix

After a failure the run reads the name's newest undamaged index. If that is a live tenant's, the entry
is marked by whether it is the same tenant, or was restored from it.

## The test

In the index's `tests/remote/backup/only_copy/runs.rs`:
`an_undeleted_tenant_that_cannot_be_copied_is_adopted_with_its_earlier_copy` and
`a_purged_tenant_is_not_adopted_in_place_of_a_successor_that_cannot_be_copied`.

## What it cost

About four requests for each tenant that fails.
