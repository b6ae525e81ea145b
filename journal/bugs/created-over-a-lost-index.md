# A tenant was created over the layers of one whose index was lost

## How it showed

A tenant's index was removed from the bucket, and the controller's records were lost. Creating the name again began at incarnation 1, and the new
tenant's first layer overwrote the old one's. Putting the index back no longer helped.

## The cause

An attach that was allowed to create took a missing index for a name that had never been used. The same held for an old tombstone that had been put
back over a later tenant's index.

## The fix

Before it creates a tenant, an attach lists the name's objects (`check_name_is_free` in `remote/src/attach.rs`). If there are any and no index, or any of
an incarnation above the tombstone, it refuses as `corrupt`. It first reads the index again, since the objects may be those of a rival's creation.
`tenant delete --force` frees the name.

## The test

`a_name_whose_index_and_records_are_lost_is_not_created_over_its_layers` in `promises/rollback.rs`, and the last two tests of `remote/tests/remote/rollback.rs`.

## What it cost

Each creation lists the name's objects. That is one request, or a few while an earlier tenant's objects have yet to be purged.

## Attempts to break it

An independent review found no way to create over the layers, but a lookup [still denied the tenant](lost-index-denied-its-tenant.md).
