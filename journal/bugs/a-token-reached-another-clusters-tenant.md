# A purged tenant's token reached another cluster's tenant

## Who found it

An independent test of the fixes to backups and restores, by a model.

## How it showed

A tenant was purged, and another cluster's tenant of that name was restored from a backup. The
purged tenant's token read it.

## The cause

Tenants were told apart by the generation that created them, which is 1 for a name's first tenant in
every cluster.

## The fix

The restore also looks for the attachment that wrote the backup's index in the name's ancestry. If
the ancestry reaches back that far without it, the tenant counts as new.

## The test

`another_clusters_tenant_of_the_same_name_takes_no_older_tokens`.

## What it cost

A tenant that was deleted, and restored again from another cluster's backup, needed new tokens. An
adoption or a forced change of a corrupt name ended the ancestry, and left only the generation to
compare. [Tenant ids](../tenant-ids.md) have replaced this fix, and have neither fault.
