# The upgrade reported a former cluster's name as lost

## Who found it

An independent test of [an earlier fix](a-later-backup-brings-tenants-into-a-restored-cluster.md), by a
model. That fix caused it.

## How it showed

A later backup of the former cluster was copied over a restored cluster. The scrub passed, but
`init --upgrade` said that a name which this cluster had never used had lost all its indexes.

## The cause

`list_all_names` sees a name's folder of indexes, whatever their numbers. Those below the cluster's first
number are no heads, and the upgrade took a folder without a head for a loss.

## The fix

For a name without a head that was never converted, the upgrade asks `Indexes::examine`, as servers and
the scrub do. Treating the name as one without indexes was rejected, because the upgrade would then
convert it, and write a name key, markers and a tombstone for it.

## The test

`an_upgrade_reports_a_former_clusters_name_only_if_the_restored_one_has_lost_it`.

## What it cost

A few more requests for each such name.
