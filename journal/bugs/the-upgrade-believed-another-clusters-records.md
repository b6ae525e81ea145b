# The upgrade believed another cluster's records

## Who found it

It came with [an earlier fix](the-upgrade-forgot-a-rollback.md), and a test of the upgrade, by a model,
showed it.

## How it showed

`init --upgrade` with another cluster's `--dir` marked sound tenants as damaged, and a run with the right
directory did not clear them.

## The cause

Floors that the bucket cannot explain are exactly what a rollback looks like. We had wrongly concluded that
nothing in old records identifies their bucket.

## The fix

Old records have each name's *origin*, a random number that is also a key in the bucket. If the records have
origins and the bucket has none of them, the upgrade refuses before it converts anything. Records from
before origins existed are still believed.

## The test

`cli/upgrade::an_upgrade_with_another_clusters_records_condemns_no_sound_tenant`.

## What it cost

Up to 128 GETs for the right records, and one for each name for the wrong ones.
