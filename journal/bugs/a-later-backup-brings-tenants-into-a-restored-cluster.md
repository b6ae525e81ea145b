# A later backup brings its younger tenants into a restored cluster

## How it showed

An independent test of backups, by a model, found it. January's backup is adopted, and
February's is copied over it. Tenants that were created in between appear. If the restored cluster has
used such a name itself, its indexes are overwritten.

## The cause

The adoption cannot know those names, so they begin at index 1 in both clusters.

## The fix

It is open. Every reader of a head would have to ignore those below the label's floor, and a name's
first index would have to lie above it. A moved cluster has a floor too, with sound heads below it, and
servers of two versions would choose different keys for a first index. So this needs a new field in the
label and a change of the protocol. Neither has been tried.

## The test

In the index's `tests/remote/backup/only_copy/open_bugs.rs`:
`a_later_backup_of_the_former_cluster_brings_no_tenant_into_a_restored_one`. It is expected to fail.

## What it cost

Nothing yet.
