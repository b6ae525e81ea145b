# An adoption deletes a tenant that came from another backup

## Who found it

An independent test of the fixes to adoptions, tokens and SQLite, by a model.

## How it showed

A tenant was restored to a point in time, purged, and restored from a second, newer backup. The
first backup then failed to copy it, and its adoption gave `no_such_tenant`. This began with
`67d71686`.

## The cause

`has_successor` takes any origin whose incarnation is above the copy's generation for another
tenant. This comes from reading.

## The fix

None has been tried yet. It could compare the namespace of that incarnation's attach index with the
copy's. Undoing the commit would bring four losses back.

## The test

`adoption_deletes_a_tenant_restored_from_another_backup.py`, expected to fail.

## What it cost

Nothing yet.
