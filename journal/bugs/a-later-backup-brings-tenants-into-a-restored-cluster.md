# A later backup brings its younger tenants into a restored cluster

## How it showed

An independent test of backups, by a model, found it. January's backup is adopted, and
February's is copied over it. Tenants that were created in between appear. If the restored cluster has
used such a name itself, its indexes are overwritten.

## The cause

The adoption cannot know those names, so they began at index 1 in both clusters.

## The fix

The adoption of a backup writes the cluster's first generation into the label. New names begin at 1,000
times that number, and lower indexes and objects of lower generations do not count.
[The design](../where-a-restored-cluster-begins.md) has the options, and says which clusters stay exposed.

## The test

In the index's `tests/remote/backup/only_copy/generations.rs`, the two tests whose names start with
`a_later_backup_of_the_former_cluster`.

## What it cost

Earlier versions refuse a bucket that this one has restored. A new name in such a bucket is swept as if
it had had an earlier tenant, at five listings for each sweep.
