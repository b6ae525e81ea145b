# The upgrade forgot a rollback that the cluster knew of

## How it showed

An independent test of the operator's tools, by a model, found it. A tenant's keys were restored to
an earlier state, without its newer markers. The old version answered `corrupt`. After the upgrade
the tenant was served without its last durable commit.

## The cause

The upgrade went only by the bucket, and ignored the floors in the old controller's records.

## The fix

The upgrade loads the records under its lock, and writes each floor back as a marker before it tests
the root. A later run then knows the floor too. Each server
[judges its own note](the-upgrade-missed-a-rollback-in-a-servers-note.md).

## The test

`cli/upgrade::a_rollback_that_only_the_old_controller_knows_of_outlasts_the_upgrade`.

## What it cost

One conditional PUT for each name.
