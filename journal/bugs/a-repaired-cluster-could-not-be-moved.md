# A cluster that was repaired from its backup could not be moved

## How it showed

An independent test of backups, by a model, found it. A tenant lost its indexes, was repaired by copying
the backup over the bucket, and committed again. `init --adopt` refused a complete copy of that bucket,
and advised adopting the backup.

## The cause

The adoption demanded each name's last two attach indexes, which no backup has.

## The fix

It accepts a head without them if all its objects are there and the manifest does not mark it as
deleted. It still refuses if no head is newer than the backup, since its advice then loses nothing.

## The test

In the index's `tests/remote/backup/only_copy/provenance.rs`:
`a_cluster_that_was_repaired_from_its_backup_can_be_moved_if_it_is_whole`.

## What it cost

The objects of each repaired tenant are listed.
