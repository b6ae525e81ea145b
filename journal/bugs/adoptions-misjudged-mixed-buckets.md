# Adoptions misjudged four more kinds of bucket

## How it showed

An independent test of the fixes to backups, by a model, found them. In a bucket that had been refilled
from a backup, a purged parent was served again. A cluster that had only read in a labelled prefix was
adopted while it ran. Those two came from the fixes. A repaired cluster without name keys was set back
when its damaged label was replaced. And a purged tenant was adopted in place of an undeleted successor
that could not be copied.

## The cause

A head without an entry in the manifest passed as a live tenant's. Only a commit counted as the sign of
a server. A damaged label was taken for a backup's. And any restored tenant was taken for a possible
continuation of the name's earlier copy.

## The fix

A copied head needs a live entry. A generation that no run has announced is a server's. An unreadable
label above the backup's own counts as a cluster's. A tenant continues the earlier copy only if it was
restored from an incarnation that is no younger than that copy.

## The test

The last three in the index's `tests/remote/backup/only_copy/provenance.rs`, and
`a_purged_tenant_is_not_adopted_in_place_of_an_undeleted_successor` in `runs.rs` beside it.

## What it cost

One listing of the announcements.
