# An earlier version's backup replaced the live label

## Who found it

An independent test of [an earlier fix](a-backup-replaced-the-live-label.md), by a model.

## How it showed

A backup that had had no run since the upgrade was copied over the bucket. No server started afterwards.

## The cause

Such a backup's label has the number 1, as a cluster's first label has.

## The fix

A new label records the version that made it. A server that finds an earlier version's label 1 in force
creates label 2 with the same contents. The bucket is therefore safe from the first start of an upgraded
server. Having servers accept the backup's label was rejected, since it lists no endpoints.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`an_earlier_versions_backup_leaves_the_live_label_once_a_server_has_been_upgraded`.

## What it cost

In a cluster that an earlier version made, each start of a server reads the label twice. A server whose
policy forbids the one PUT logs a warning, and starts.
