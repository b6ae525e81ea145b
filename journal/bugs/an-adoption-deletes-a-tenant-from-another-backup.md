# An adoption deletes a tenant that came from another backup

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

A tenant was restored to a point in time, purged, and restored from a second, newer backup. The
first backup then failed to copy it, and its adoption gave `no_such_tenant`. This began with
`67d71686`.

## The cause

`has_successor` took any origin whose incarnation was above the copy's generation for another
tenant. It likewise disowned an origin below the copy's namespace, although the copy itself may have
been restored from there.

## The fix

The run traces both the head and the copy back through the name's attach indexes, in
`backup/lineage.rs`. It marks the copy as deleted only if the two go back to different creations.
A source that cannot be traced, such as another cluster's backup, counts as the same tenant unless it
is older than the copy's creation.

## The test

In the index's `tests/remote/backup/only_copy/runs.rs`:
`a_purged_tenant_that_was_restored_from_a_newer_backup_is_adopted_with_its_earlier_copy`, and the same
for an older backup.

## What it cost

One GET for each attachment of a name whose tenant fails to be copied and has a new namespace. If such
a tenant came from another cluster's backup, an adoption may serve the name's earlier copy.
