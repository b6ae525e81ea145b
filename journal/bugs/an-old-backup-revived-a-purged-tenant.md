# An old backup revived a purged tenant in a restored cluster

## How it showed

An independent test of backups, by a model, found it. A tenant was purged between January's destination
and February's. February's was adopted, and January's was copied over it. The tenant was served again,
also to a new owner of its name.

## The cause

An adoption wrote tombstones only for the names that its backup had copied. Any other name began at
index 1 again.

## The fix

A manifest lists every name of the source, with its generation, and the adoption starts them all above
the former cluster. A manifest of an earlier version lists none until the next run.

## The test

In the index's `tests/remote/backup/only_copy/generations.rs`:
`an_old_backup_revives_no_purged_tenant_in_a_restored_cluster`.

## What it cost

For each purged name, one line in the manifest, and about five requests in an adoption.
