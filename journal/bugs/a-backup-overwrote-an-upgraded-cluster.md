# Another cluster's backup overwrote an upgraded cluster

## Who found it

It was known from reading, and an independent test of the operator's tools, by a model, reproduced it.

## How it showed

Two clusters from 0.2.0 were upgraded. A backup of one was copied over the other's bucket, and replaced a
durable page.

## The cause

Neither has an era, so both have the same keys, and a backup had the keys of its source.

## The fix

[Every key of a new backup ends in an id](../backups-of-plain-keys.md). A backup that an earlier version began
can still do the harm.

## The test

In the index's `tests/remote/backup/only_copy/eras.rs`:
`a_cluster_with_plain_keys_is_unharmed_by_the_backup_of_another_such_cluster`.
`a_cluster_with_plain_keys_is_unharmed_by_an_earlier_versions_backup` is expected to fail.

## What it cost

To repair such a cluster from a new backup, the operator must leave the id off the key.
