# An interrupted backup could not be adopted in a labelled prefix

## How it showed

An independent test of backups, by a model, found it. A backup whose last run had been killed was copied
to a prefix that `init` had labelled. The adoption refused it as a mixture.

## The cause

Under a cluster's label, every head beyond the manifest was taken for a server's.

## The fix

If `init` wrote the label, and for another cluster than the backup's, a head counts as a server's only
if an attachment that began after the copy has committed and has its attach index in the bucket.

## The test

In the index's `tests/remote/backup/only_copy/provenance.rs`:
`an_interrupted_backup_is_adopted_in_a_prefix_that_was_labelled_and_never_used`.

## What it cost

A few GETs for each head beyond the manifest.
