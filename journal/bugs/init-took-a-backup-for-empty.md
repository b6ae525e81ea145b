# `init` took a backup without its label for an empty bucket

## How it showed

An independent test of the operator's tools, by a model, found it. With the backup's label deleted,
`init --adopt` advised plain `init`, which labelled it as a new cluster. No tenant could be restored
from it any more.

## The cause

A prefix counted as empty if it had no name keys, and a backup has none.

## The fix

A prefix with a manifest, an index or an object is not empty. A backup without its label can be
adopted, and the next run labels it again. The manifest now names its cluster, so another cluster's
run is refused.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_backup_that_has_lost_its_label_is_still_a_backup_of_its_own_cluster`.

## What it cost

Three listings when a prefix has no label.
