# A backup silently omitted a tenant that had vanished from the bucket

## How it showed

An independent test of backups, by a model, found it. A served tenant lost its indexes and its name key.
`backup --url` exited with 0, and had no copy of it.

## The cause

The run took its names from the bucket alone, and compared an owner's answer only with a head that
existed.

## The fix

It adds the names in the controller's list, and treats a missing head as one that is behind its owner's.

## The test

In the index's `tests/remote/backup/only_copy/runs.rs`:
`a_backup_fails_for_a_served_tenant_of_which_the_bucket_has_no_trace`.

## What it cost

One request to the controller. The `Witness` trait has a new method.
