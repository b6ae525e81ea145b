# A backup was adopted without its manifest

## How it showed

An independent test of the fixes to backups, by a model, found it. A backup was copied into a prefix
that had a cluster's label, and adopted there. In an unused prefix, a purged tenant was served
again. In a bucket that had lost its indexes, a tenant got the incomplete index of a killed run.

## The cause

Once a backup's label had the number 0, it lay below the cluster's. The adoption took the bucket for
a plain copy.

## The fix

The manifest applies under a cluster's label too, if the prefix has no name keys. If it has some,
the adoption refuses any head whose name key or latest attach indexes are missing, since such a head
has come from the backup. It advises an empty prefix.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_backup_is_adopted_by_its_manifest_in_a_prefix_that_was_labelled_and_never_used` and
`a_bucket_that_has_lost_its_indexes_and_was_refilled_from_a_backup_is_not_adopted`.

## What it cost

Four requests for each name, when a cluster's bucket that has manifests is adopted.
