# A backup that was copied over the live bucket replaced its label

## How it showed

An independent test of the operator's tools, by a model, found it. After the copy no server started.
Every refusal advised `init --adopt`, which then set each tenant back to the backup, and had newer
tenants purged.

## The cause

A backup's label and a cluster's first label had the same key. The adoption trusted the label, and
applied the manifest over newer heads.

## The fix

A backup's label has the number 0, below every label of a cluster. An adoption applies a manifest
only if no server has written to the bucket, which it tells from the name keys and heads.

A backup that an earlier version began has its label moved to 0 by the next run, which an
independent test of this fix, by a model, showed to be needed. Servers
[protect the label](an-earlier-versions-backup-replaced-the-label.md) against one that has had no run.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_backup_that_is_copied_over_the_bucket_leaves_its_label` and
`an_adoption_keeps_all_data_of_a_bucket_whose_label_an_old_backup_has_replaced`.

## What it cost

A first backup and an `init` of the same empty prefix no longer compete for one key. Each now looks
for the other's label after writing its own, which costs `init` one GET.
