# A repaired cluster without name keys could not be moved

## How it showed

An independent test of the fixes to backups, by a model, found it. A bucket lost its indexes and name
keys, and was repaired from its backup. The adoption of a complete copy was refused as a mixture.

## The cause

It demanded each name's key, which no backup has.

## The fix

It tests such a head like any other that may be a copy, and then writes the missing keys.

## The test

In the index's `tests/remote/backup/only_copy.rs`:
`a_restored_cluster_that_loses_its_name_keys_is_not_set_back`. It used to expect the refusal, and now
expects the same head and a name key.

## What it cost

Two requests for each missing key.
