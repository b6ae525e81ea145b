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

No later version can fix the rest. With its own root back, that binary has every input that it had before
the conversion. It was able to delete the tenant then, so it is now. Its purge deletes the keys under
`objects/TENANT/`, and it has the credentials to do so. The only defence in the bucket would be to copy
every layer to a prefix that it does not know, and the conversion promises to copy none. The deletion also
takes three acts of an operator: to put the root back, to start the old cluster, and to order it. Revoking
the old binary's keys prevents it.

## Why the fix was removed

The object cost a PUT for each name, and stopped only one of the ways in which that binary deletes. Version
0.3.0 has no code against old programs, and its upgrade steps say to remove them.
