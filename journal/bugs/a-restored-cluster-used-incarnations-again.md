# A restored cluster used incarnations again

## How it showed

An independent test of the client library, by a model, found it. A tenant was created after the last
backup, the cluster was restored, and the name was used again. An old handle read the new tenant's
bytes, and an old writer appended to it. Both tenants had incarnation 1.

## The cause

The adoption raised the generations only of the names in the backup.

## The fix

Every adoption, also of a plain copy, writes the time into the label as a floor. Servers report it
as they register, and the leader orders every attach above it. A name's first version is its
generation, so versions start above the floor too. Handles are also [bound to their
cluster](another-cluster-answered-for-a-tenant.md).

## The test

`promises/restore::a_restored_cluster_uses_no_incarnation_again_that_came_after_the_backup`.

## What it cost

A line in the label and a field in the registration. A cluster that an earlier version adopted has
no floor.
