# An earlier version's interrupted adoption could not be repeated

## How it showed

An independent test of backups, by a model, found it. An earlier version's backup was killed in its
second run, and its adoption was killed too. This version refused to finish the adoption, even in an
empty prefix.

## The cause

The plain name key that the old adoption had left was excused only if the head was the manifest's. The
killed run had left a later head.

## The fix

A plain name key is also excused if the head lacks its attach indexes, no attachment has committed in
this bucket, and the bucket is not the backup's source.

## The test

In the index's `tests/remote/backup/only_copy/provenance.rs`:
`an_earlier_versions_interrupted_adoption_of_an_interrupted_backup_can_be_repeated`.

## What it cost

A few GETs.
