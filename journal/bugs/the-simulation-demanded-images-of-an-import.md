# The simulation demanded images of an import

The simulation found this fault of its own, with seed 171, once a change to revocations had shifted its timing.

## How it showed

The run waited in vain for compaction to catch up. Its tenant had one delta of 13.6 MB, and five small ones above it.

## The cause

The check demanded that a tenant without images have fewer than six deltas. But since `dc319594` an import counts as a tenant's first images, so that it is not
copied for the sake of a few commits. Five small deltas are too few for a merge, so compaction rightly did nothing.

## The fix

A tenant with such an import gets the bound of a tenant with images. Every other tenant's bound is the same as before.

## The test

`the_promises_hold_while_whole_zones_fail`, which has that seed.
