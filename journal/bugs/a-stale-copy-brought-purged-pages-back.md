# A stale copy brought a purged tenant's pages back for good

## Who found it

An independent check of recorded runs under faults, by a model.

## How it showed

A tenant was purged, and after both sweeps an older copy of the bucket was laid over it. The tenant
stayed deleted, but its layer stayed in the bucket.

## The cause

Nothing swept a tombstone after its second sweep, unless it had kept states or borrowers.

## The fix

The leader's daily scan has a server make a dry run of each tombstone's sweep. If that finds garbage,
the name is attached and purged again. See [the design](../exact-purges.md).

## The test

`a_purged_tenants_layer_is_removed_however_often_it_is_put_back` (`promises`), and
`a_tombstone_needs_a_purge_only_while_a_purged_tenants_pages_are_back` (`remote`).
`testing/regressions/purged_pages_come_back.py` is the script that found it, with a short `--scan-seconds`.

## What it cost

Each deleted name costs five more listings and a GET a day, and a GET for each kept state. A leader
first does this an hour into its term. If the name has a new tenant, the pages wait for that tenant's
next sweep, which follows a write or an attach.
