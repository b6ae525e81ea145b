# An adoption set back a restored cluster that had lost its labels and name keys

## How it showed

An independent test of backups, by a model, found it. A restored cluster committed, and then lost both
its labels and its name keys. Another adoption applied the old manifest.

## The cause

Only those two kinds of key told a cluster's bucket from a backup with an interrupted run.

## The fix

The ancestry tells too. A run copies only live heads that descend from the earlier copy, and an adoption
begins a new ancestry. So if a head's first index is in the bucket, and has no tenant or lies above the
copy, a server has written the head. The adoption then keeps it. Announcements had looked necessary for
this, but are not, so it also works for the backups of earlier versions.

## The test

In the index's `tests/remote/backup/only_copy/provenance.rs`:
`a_restored_cluster_that_loses_both_its_labels_and_its_name_keys_is_not_set_back`.

## What it cost

One more listing for each name in an adoption.
