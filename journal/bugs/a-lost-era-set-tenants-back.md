# A lost record of eras set every tenant back

## Who found it

It was known from reading, and an independent test of the operator's tools, by a model, reproduced it.

## How it showed

An adopted cluster lost its labels and its newest key under `eras/`. `init --upgrade` and `scrub` succeeded,
and the tenants were served as they had been before the adoption.

## The cause

Listings hide the keys of unknown eras, and the former era's heads are still in the bucket.

## The fix

`init` and `scrub` list each name's indexes as they are stored (`lost_era.rs`). An unknown id alone proves
nothing, since a backup may have been copied over the bucket, and an interrupted adoption leaves one index for
each name. The proof is the era's first index together with a later one.

A backup has a live first index if it ran before the cluster started. At first a manifest had to excuse such an
index, and an independent test got a sound bucket refused by copying two backups over it. Now that index counts only
if it follows this bucket's head, if the records name its cluster, or if nothing says whose the bucket is.

The commands refuse, and do not rebuild the record. They could guess an era's first generation from its keys,
but not when it was restored, nor the eras between.

## The test

In the index's `tests/remote/backup/only_copy/relabelling.rs`:
`a_bucket_that_loses_its_last_label_and_record_does_not_pass_for_the_cluster_before` and
`neither_a_backup_nor_an_interrupted_adoption_passes_for_a_lost_era`.

## What it cost

One more listing for each name in `init` and `scrub`, 128 at a time. That includes each start of `tidewell
up`. [The timings](../backups-of-plain-keys.md#what-the-tools-pay) include it.
