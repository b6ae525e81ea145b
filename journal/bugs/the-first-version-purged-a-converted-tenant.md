# The first version purged a converted tenant

## How it showed

A test of the upgrade against old binaries, by a model, found it. After a conversion, `tenant delete
--force` of `b87f49a` took the tenant for damaged, and deleted its layers.

## The cause

That version knows no markers, no labels and no later formats.

## The fix

It does refuse a forced deletion if an object's key shows a later generation. So the upgrade writes
an object with the highest possible generation for each name, which this version ignores. With that
object planted, `b87f49a` left the layers alone, both with its records and without them.

Part of the bug remains. With an old root put back, that version reads no object keys, and it
deleted the layers in the same experiment. Its only other input from the bucket is a probe that it
overwrites itself, so no key can stop it. Names that were created later, or converted by an earlier
version, have no such object.

## The test

`the_object_that_stops_the_first_versions_forced_deletion_outlasts_a_sweep`, in the index's
`tests/upgrade/roots.rs`. It checks the object, and does not run the old binary.

## What it cost

One PUT of one byte for each converted name.
