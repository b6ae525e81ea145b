# The upgrade believed another cluster's oldest records

## Who found it

It was known from reading, and an independent test of the operator's tools, by a model, reproduced it.

## How it showed

`init --upgrade` with another cluster's records from the first version made a sound tenant `corrupt`, and a
repeat with the right ones did not help.

## The cause

Those records have no [origins](the-upgrade-believed-another-clusters-records.md), so nothing in them names
their bucket.

## The fix

No record is ever removed, so a cluster's own records know every name in its bucket. If floors without origins
would condemn a name, and the records lack one of the bucket's names, the upgrade refuses before it writes
anything. Letting a repeat lift the verdict was rejected: a right run followed by a wrong one would then hide
a real rollback. The records of a cluster with the very same names are still believed.

## The test

`cli/upgrade::an_upgrade_refuses_the_first_versions_records_of_another_cluster`.

## What it cost

One more listing of the names, and only with such records.
